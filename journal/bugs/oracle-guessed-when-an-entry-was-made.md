# The simulator called a write late that was in time

- **Found by:** seed 962002400, at `b117ad05`.
- **How it showed:** "write 52 was due at 683.08 ms, and took effect in an entry made at 695.60 ms". The primary had sealed that entry at 680.09 ms.
- **Cause:** The oracle dated an entry when it first saw it, on the network or on a disk. Both backups were down, so this one went only to a slow disk.
- **Fix:** `vsr.Config.Proposing` tells the oracle of each entry. The check of the log's clock had allowed for the same guess, and no longer does.
