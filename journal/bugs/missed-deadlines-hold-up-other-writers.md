# Writes that miss their deadlines hold up other writers (open)

**Found by** an independent tester (a model). **Open.**

**How it showed.** Five replicas ran for 20 s on slowed links, with one writer that set no deadlines. Each case was measured once, on a busy machine.

| links | the others' deadlines | changes of view | in 0.3.0 | that writer's longest wait | in 0.3.0 |
|---|---|---|---|---|---|
| 1 MB/s, with 250 kB every 2 s | 200 ms | 9 | 2 | 0.79 s | 0.36 s |
| 100 ms each way | 150 to 300 ms | 3 | 0 | 1.89 s | 0.57 s |

**Cause.** A primary can be rid of [an entry that missed its deadline](write-commits-after-deadline.md) only by opening a new view. It allows for slow entries only after two such views in quick succession,
so delays that come seconds apart cost an election each. On far links, a backup that gets an entry after its deadline also waits a round trip for a sign of the primary, which may be what makes the entry too slow.

**Fix.** None yet. A longer allowance would save the elections by letting commands run later, which is the worse fault. A real fix voids an entry within its view.
Backups would then have to hold back each entry with a deadline until they know its fate, and a new primary would have to learn that too. That changes the rules of the log, and has not been tried.

The simplest such rule was worked out on paper. The primary logs a second entry that voids the late writes, and commits the two only together. Elections need no change: a new primary has both entries, or else neither was committed.
But what an entry does then depends on a later one. A backup, a replay, a checkpoint, a follower, a backup copy and a salvage can each stop between the two today, and each would then run a write that was reported late.
That risk of a wrong answer was judged worse than the delay.

**Tried.** Two smaller changes were built, and run against the test below.

| change | result |
|---|---|
| Every entry gets at least 1 s, in place of 150 ms | The first command ran 104 ms after its deadline, 301 ms after it was ordered. That breaks the bound for quick commits, and the oracle failed the run. |
| The primary cuts the late entry and goes on in the same view | Two entries then have one view and op. A backup committed the first on the word of the second's commit, and stopped. |

**How much it delays.** In the simulator the backups' disks stalled five times, each with one write of another gateway behind the command. This is that write's longest wait:

| stall | a sync takes | with an election each time | with none, under a long deadline |
|---|---|---|---|
| 300 ms | the least | 321 ms | 310 ms |
| 1.5 s | the least | 1,526 ms | 1,508 ms |
| 300 ms | 20 ms | 646 ms | 394 ms |
| 1.5 s | 20 ms | 1,736 ms | 1,592 ms |

The other gateway was served every time.

**Test.** `TestWritesThatMissTheirDeadlinesChangeNoView`, in `internal/lab/sim`, is expected to fail.

**Cost.** Writers wait for an election each time. Nothing is lost or doubled. Deadlines that are longer than the slowest commits avoid it.
