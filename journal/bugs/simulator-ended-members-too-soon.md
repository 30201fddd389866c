# The simulator ended shared members before their positions had moved

- **Found by:** the simulator, with seed 831003450 at `c2a732bb`, alone among 4,769.
- **How it showed:** On a disk of 48 KiB, a fleet command was never stored.
- **Cause:** The check was wrong. It ended the members of a shared subscription once they had every record. One had taken a share 0.2 s before, and that share's position still held 97 records. An absent subscriber rightly kept the disk full. Left connected, the member moved its position within half a second.
- **Fix:** Members stay connected until the commands have been checked. No limit has changed.
- **Test:** That seed, at that commit.
- **Cost:** None.
