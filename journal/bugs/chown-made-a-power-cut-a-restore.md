# After `chown -R`, the next power cut counted as a restore

- **Found by:** an independent tester (a model).
- **How it showed:** A QoS 2 message was stored twice, and writes were refused once the log had filled, until somebody ran `status`.
- **Cause:** A folder was told from its copy by a file's change time, which `chown`, `chmod`, `touch` and a new link all move.
- **Fix:** `replica/past` uses the file's birth time, which no call sets. Inode numbers were rejected: a copy can be given the freed one, and some file systems change them at a mount.
- **Test:** `TestOnlyACopyOfAUsedFolderIsACopy` in `internal/replica/past`.
- **Cost:** A copy that overwrites the files in place is not noticed, so `data/` must be emptied first, as the manual says. Without birth times, or outside Linux, the change time still serves.
