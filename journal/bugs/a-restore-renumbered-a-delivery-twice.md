# After a restore, a new command at QoS 2 ran twice

- **Found by:** an independent test, by a model. No release has it.
- **How it showed:** A gateway's link died silently twice on its first connections after a restore: before a PUBREC, and before the PUBCOMP. The third connection got the command again under a new packet id.
- **Cause:** [Restored deliveries get new ids](a-restored-delivery-ran-a-cancelled-or-another-command.md). The edge did that at every CONNECT of a doubted session, to each delivery marked as repeated. But a session stays doubted until a connection is seen to end, and an ordinary second PUBLISH sets that mark too.
- **Fix:** A restore leaves a session no spare id. From then on, a doubted gateway's session is stored with one whenever it has a newer id. So ids are renewed only while there is none: once for each restore, in any format.
- **Considered:** Telling old ids by their distance from the count, which fails when the count comes round. A new flag, which a cluster cannot store before format 8.
- **Cost:** One more id is drawn for each such session.
- **Test:** `TestARestoreGivesADeliveryANewIDOnlyOnce`.
