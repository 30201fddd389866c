# With an archive, a size limit gave up commands that would have fitted

- **Found by:** reading, when the archive met [the sparing of commands](../sparing-commands.md), and then on real processes. No release had it.
- **How it showed:** None of 40 offline gateways got its command after `--max-size` was set.
- **Cause:** A keeper that finds too many unread records in the archive leaves the store alone for a minute. Spared records waited for the same pause, and are given up after 5 s. A store that hung for that long had the same effect.
- **Fix:** They have a pause of their own. The 5 s do not run while the keeper waits for the store, unless writes are refused.
- **Test:** `TestASizeLimitSparesAGatewaysRecordInAnArchiveThatHangs` in the simulator.

The limit still gave them up once writes were refused, even if all that it would take lay in the archive, so that no disk was freed. It now waits then too. `TestASizeLimitSparesAnArchivedRecordWhileTheStoreIsDownAndTheDisksAreFull` shows it.
