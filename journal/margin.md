# Showing the margin

## The problem

`status` showed five replicas as `normal` while one was 6.8 million commits behind. An operator would have restarted another.

## Choice

| measure of lag | why or why not |
|---|---|
| Commits or bytes behind | The same number is harmless at one rate and a long stall at another. |
| The age of the oldest committed entry that the replica has not synced and applied | Chosen. It means the same at any rate, and is 0 on an idle cluster. |

Each replica notes, on its own clock, when it learned of each commit, so no clocks are compared. The margin counts the replicas within 250 ms, less a quorum. Two backups that cannot hear each other
could not elect a primary together, so one of them does not count. The alert pages at a margin of 0, and names the replica.

A backup whose link or disk was capped was reported within 0.4 s, and a starved one within 1.1 s ([the runs](faults-at-peak.md)).

## What failed

A backup frozen for 30 s was shown as 14 s behind, and as standing still. The record of commit times was thinned by halves, which soon left nothing old. Entries are now
merged by their age, and times between them are interpolated.

A backup with a capped disk is logged as degraded anew every second or two, probably because its disk counts as stalled in between. The margin stays down throughout.
