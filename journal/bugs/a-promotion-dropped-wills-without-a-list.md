# A promotion dropped every MQTT will, and did not list them

- **Found by:** an independent test, by a model.
- **How it showed:** A device died with its region. After `promote`, its retained status stayed `online`. No command mentioned wills, and no folder had the list that `salvage` and `restore` write.
- **Cause:** A standby's replicas begin the new history themselves, and only the operator's commands wrote the list.
- **Fix:** Each replica writes the list into its own folder as it adds the seam, and `promote` prints the count and the file's name.
- **Rejected:** Sending the wills to the operator with each replica's answer. They may be a gigabyte, and the promotion would wait for that.
- **Cost:** The operator must fetch the file from a replica. Each replica writes it during the promotion, which was not timed with many wills.
- **Test:** `TestAPromotionListsTheWillsThatItDrops`.
