# After a failover, `authority retire` overlooked renewals

- **Found by:** an independent test, by a model.
- **How it showed:** A device renewed after the folder was last copied, and the region was lost. Once its first certificate had ended, the successor's `retire` succeeded and shut it out.
- **Cause:** The successor took its copy of `signed.db` for complete.
- **Fix:** A successor's record is complete only from its making. Earlier credentials and enrolments count for one more lifetime. A later test found the same after `rotate --key-lost`, which now does likewise: `TestRetireWaitsForAnEnrolmentThatWasLostWithTheNewKey`.
- **Still open:** A backup that is put back in the same cluster's folder is still taken for complete. Left to try: the signer logs a counter with its bindings, which `retire` compares with the folder's.
- **Tests:** `TestASuccessorsRetireWaitsForWhatItsParentMayHaveSigned`. `TestRetireWaitsForADeviceThatARestoredFolderLacksOnceItConnects` shows the remedy for a folder that was put back.
- **Cost:** A successor's `retire` also lists credentials that have really ended, and devices that have yet to enrol.
