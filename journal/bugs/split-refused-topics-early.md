# After a split, a group refused new topics early

- **Found by:** reading the code, by a model.
- **How it showed:** In a test of the broker, one credential had made six topics for each gateway, of the eight that it may. After a split it could make none.
- **Cause:** Each side keeps all topics, but measured them against its own half of the gateways.
- **Fix:** In format 6 a group remembers how many topics the fleet explained at its last split, and counts only further ones against its own gateways. After a split in format 5, the remedy is still to set `limits --topics`.
- **Cost:** After a split, a faulty credential can make up to eight more topics for each of its group's gateways.
- **Test:** `TestTopicsThatASplitLeavesToAGroupDoNotCountAgainstItsSmallerFleet`.
