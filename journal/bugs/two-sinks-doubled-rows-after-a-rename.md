# Two sinks both stored every record after a rename or a drop

- **Found by:** an independent test, by a model.
- **How it showed:** the table was renamed, and the sink started again while its first copy still ran. 1,233 records made 2,366 rows.
- **Cause:** the fence was a counter in the cursor's row. A new table got a new row, whose counter began at the 1 that the first copy had.
- **Fix:** a run is now the server's time followed by random bits, and always above the stored one. It fits the old column, so the table needs no migration. A wholly random token was not used, since a copy could not tell a newer one's from a restored one.
- **Test:** `TestASinkYieldsToTheCopyThatHasMadeItsTableAnew`.
