# On a full disk, a gateway at QoS 2 had to wait after 34 fleet commands

- **Found by:** `TestAStockClientAtQoS2GetsItsCommandsFromAFullDisk`, once gateways got one delivery at a time. Commands that came singly had always met it.
- **How it showed:** the gateway got 34 commands, 9 more after 2 s, and the rest after ever longer pauses.
- **Cause:** each PUBREL needs a second hand-over, which is paid from the gateway's allowance. An advance should renew that, but found the gateway by the command's key, which a packed advance lacks.
- **Fix:** it goes by the name.
- **Test:** `TestAGatewaysAdvanceRenewsItsAllowanceForHandOvers` in `internal/replica/budget`.
