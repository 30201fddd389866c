# A commander waited for half a minute after the cluster was back

- **Found by:** an independent test, by a model.
- **How it showed:** One site was partly cut off. Writes resumed after 34 s, but a `Commander.Send` waited until the link was mended, at 60 s.
- **Cause, from reading:** A commander doubles its patience at each silent edge, from 2 s. After 30 s of an outage it gives the next edge 32 s, and that one was in the site that was cut off.
- **Fix:** An edge that is cut off [closes a connection](../../docs/internals/edges.md#dismissing-clients) that awaits an answer about a fleet command.
- **Test:** `TestACommanderDoesNotWaitAtAnEdgeThatIsCutOff` in `internal/edge`.
- **Second fix:** A frozen edge could still take that long after an outage of the group. The commander now has two limits: one for an answer, and one for any frame, with pings. Only silent edges raise the second: `TestAfterAnOutageAFrozenEdgeCostsAConsumerOrACommanderOnlySeconds`.
- **Third fix:** After all edges had been silent for long, a frozen one still cost up to a minute. A commander that has grown so patient now adds a dial of the next edge after 4 s without a byte, as a consumer does: `TestAfterAllEdgesWereSilentAFrozenOneCostsACommanderOnlySeconds`.
