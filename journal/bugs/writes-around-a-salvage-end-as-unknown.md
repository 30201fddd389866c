# Open: writes that never ran end as unknown around a salvage

- **Found by:** reading the documents, by a model.
- **How it shows:** A gateway's first write of the outage before a salvage, restore or promotion is reported as unknown, though the old cluster had already stopped.
- **Cause:** A lost request and a lost answer look alike, and the lost log may have had the write.
- **Why it is open:** No fix has been tried. The operator could say when the old cluster stopped, but a gateway that had been paused could then [run a write twice](../../docs/reference/vouchers.md#after-a-salvage). Nobody else has checked that argument.
- **Test:** none is expected to fail. `TestWritesFromBeforeARestoreEndAsUnknown` requires the answer for writes of the lost history.
