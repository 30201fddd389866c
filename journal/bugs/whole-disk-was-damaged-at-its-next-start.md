# A disk was called whole, and was damaged at its next start

- **Found by:** seed 770024267 at `9cc0fc74`.
- **How it showed:** A replica with an unreadable sector fetched a checkpoint, rejoined, and said that its disk was whole. A restart then found it damaged. Nothing was lost, but a rolling restart could have gone on too soon.
- **Cause:** An unreadable end of a segment may hide entries, unless something shows that the log had left that segment. After an append a newer segment shows it. After a checkpoint with no append, nothing did.
- **Fix:** `InstallCheckpoint` records in the meta record that all segments so far have been left. A damaged replica can become whole only through an append or a checkpoint, so both ways are covered.
- **Test:** `TestAnUnreadableEndHidesNothingAfterAnInstalledCheckpoint` in `internal/replica/store`.
