# A running replica never reread its meta records or its older checkpoint

**Found by** reading the code, by a model.

**How it showed.** With both meta records damaged, a replica called its disk whole, and came back from a restart as damaged. With the older checkpoint damaged, later damage to the newer one cost it its log.

**Cause.** The scrubber read only the newest checkpoint and the log.

**Fix.** It also reads the meta records, the older checkpoint and the log after that one. A damaged record is written again from memory. A missing one is not, since an operator may have emptied the folder. Other damage leads to a new checkpoint.

**Tests.** `TestDamageToBothMetaRecordsIsMended` and `TestDamageToTheOlderCheckpointIsMended` in `internal/lab/sim`.

**Cost.** Two blocks are read every 4 s, and each checkpoint is reread half as often.
