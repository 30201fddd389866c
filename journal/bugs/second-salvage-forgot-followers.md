# A second salvage forgot the gateways that were issued from the first

- **Found by:** an independent tester (a model).
- **How it showed:** Such a gateway's credential still worked, but a command for it was deleted once an auditor had read it.
- **Cause:** A salvage read only its own folder's register.
- **Fix:** `authority/salvages.txt` names each successor's folder, and a later salvage makes the holds of those registers too. It names any folder that it cannot read.
- **Test:** `TestASecondSalvageHoldsCommandsForGatewaysIssuedFromTheFirst` in `test`.
- **Cost:** None. The new folder's own register still lacks those gateways.
