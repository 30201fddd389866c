# A sink that was refused ended the running sink's database session

- **Found by:** reading the code, by a model.
- **How it showed:** After a division into shares, each start of the old undivided sink was refused, but first ended the session of share 0. So did a sink of that name with another prefix. Share 0 lost its open transaction, and had to reconnect. No row was lost or doubled.
  The other way round, if share 1 started first, no share ended the session of an undivided sink that was frozen in a `COPY`.
- **Cause:** A sink ends its predecessor's session before it takes any lock, and chose that session by the name and the share's index alone.
- **Fix:** It ends only the sessions of rows that it will take: its own, if the prefix, table and number of shares agree, or all of those that it will divide.
- **Cost:** None.
- **Test:** `TestASinkThatIsRefusedEndsNoSessionOfTheOneThatRuns`, `TestADivisionEndsTheSessionOfASinkThatIsFrozenInACopy`.
