# A backup outgrew its budget, filled its disk, and never caught up

**Found by** two independent testers (models).

**How it showed.** A backup with a smaller budget than its peers grew without bound. One whose file system filled waited for space for good, with a disk full of log that the cluster had released.
Two backups that returned after the log had turned over did the same on equal disks, since they fetched the new log before they trimmed the old.

**Cause.** Only the primary looked at its room before it wrote. Trimming waits for the meta record and shares a lane with repair, so it queued behind the very writes that waited for space.

**Fix.** `vsr/room.go`. A backup stops taking and fetching entries before its disk refuses them, so no lane blocks. It goes on if commits need it, or nothing could ever be released.
Since a replica trims only by its own floor, and a release is in the entries that it does not take, it fetches a checkpoint when the primary's floor rises. The source writes a new one for it.
`status` names the cause, and `status --wait --except disk` does not wait for such a replica, or budgets could not be raised one at a time.

**Tests.** `internal/lab/sim/room_test.go`.

**Cost.** A small backup drops out of step, where it used to overrun, and the margin falls. Beats have one more flag, which 0.3.0 ignores.
A backup that commits need, or whose disk another program fills at once, still waits until space is freed.
