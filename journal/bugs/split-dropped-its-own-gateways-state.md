# A split dropped the state of gateways that the group still owned

**Found by** an independent test, by a model.

**How it showed.** In two ways, both without a fault.

- A name had a gateway's credential and a consumer's, and the consumer had once used MQTT. After a split moved the gateway, its last tag was 0, and a repeated PUT was stored twice.
- A gateway that the split kept, such as a control room, lost every MQTT session but its first. A command that it repeated at QoS 2 was stored twice.

**Cause.** The pruned tables have only keys, which are hashes of names, and pruning guessed the owner from them.
One list of *anchors* had both the names that choose a group and the consumers with MQTT sessions. A child dropped everything under an anchor's key, and so also the state of the consumer's namesake.
A session's key is its credential's with the seat's number mixed in. Pruning undid that to search the anchors, but not to search the split's list of gateways that stay.

**Fix.** From format 8 on (`SplitDropsOnlyOthers`), a group drops an entry only if it knows that the other side owns it.

- An anchor records whether its name chooses a group, and a child believes only those that do. A consumer's session records its role, and needs no anchor.
- A session is judged by its credential's key, which is looked for in the anchors and in every list of those that stay.
- A salvage renumbers sessions, which hid that one was older than the anchors. Such a session now counts as that old. This was found by reading.

Wills, retained messages and expired sessions have their owners' names, and were right.
Letting a child ignore all anchors would have been shorter, but would leave it up to 262,144 gateways' entries that nothing removes.

**Test.** `TestASplitLeavesEveryTableToItsOwner` fills tags, receipts, vouchers, sessions, wills and retained messages for six kinds of name. `TestAnUpgradedAndSalvagedSessionOutlastsASplit` has the third case.

**Cost.** One byte of checkpoint for each anchor. A child keeps the unused entries of a name that chooses its group and has not written since the switch.
A split that is pruned before the switch to format 8 still has the bug, since its log must replay as release 0.7.0 applies it.
