# The sink stored zeros in a column whose type had been changed

- **Found by:** an independent test, by a model.
- **How it showed:** after `ALTER topic_offset TYPE numeric` under a following sink, every new row had 0 there.
- **Cause:** the table was checked once for each connection, and COPY's binary format has no types.
- **Fix:** each transaction locks the table against changes, and then checks it. If the table has new storage, as after TRUNCATE, it must still have the sink's last row.
- **Test:** `TestARunningSinkRefusesATableThatWasChanged`.
- **Cost:** four more round trips in each transaction.
