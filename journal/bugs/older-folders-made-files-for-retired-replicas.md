# Older folders made files for replicas that were gone

- **Found by:** an independent test, by a model. The third was a known issue.
- **How it showed:**
  1. After one group's salvage, `renew` from another operator's folder gave a certificate of the replaced history, with which the replica did not start. After a resize it renewed the retired lineup.
  2. With every replica of a resized group down, `status` named the retired hosts, and `replace` made a folder that never joined, although the edges knew better.
  3. With no node in reach, `replace` named a host that the replica had left.
- **Cause:** A command went by its own folder unless a replica contradicted that. Those that issue certificates asked only if their own file had a resize or a split in it.
- **Fix:** Every command that asks the cluster at all first learns of its groups. While no replica answers, the word of most of the listed edges counts. One edge's does not, since it may be stolen, but it makes `replace` refuse. If nobody confirms the host, `replace` needs `--host`.
- **Tests:** `TestAnOlderFolderRenewsAndReplacesTheReplicasOfThePresentLineup`, `TestAReplacementThatNoNodeAnswersNamesNoHostThatTheReplicaHasLeft`.
- **Cost:** Issuing takes one more round of status requests. If the hosts drop all packets, it waits 4 s in place of 2, or 6 with spares. A cluster of one edge believes that edge while no replica answers.
