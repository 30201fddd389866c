# Steady gateways wait for seconds beside a surge

**Found by** a drill.

**How it shows.** `bench/target/slow-disks.toml` ran once on real processes, on a busy machine, at scale 0.02 with disks of 4 MB/s. The steady feeders' worst p99 was 10.2 s. The audit passed.
The simulator of speed gives 7.8 s at scale 0.01, with the disks' `rate` at 200 MB/s, and without the listeners, the broadcast and the consumer's reboot.

**Causes**, from that simulator's queues and disks:

- After about 8 s at an edge, a feeder has sent enough for the next class of rate. Its new cohort begins with no share, and earns none while it is kept waiting. One stayed at a usual rate of 2.9 kB/s, where the same cohort at another edge reached 59.
- The cluster carries 36% of what its disks could, which is little more than the steady load, and the surge is given a part of that. Checkpoints wrote three quarters as many bytes as the log. Real replicas make checkpoints yield, which that simulator does not, but the real run also carried only about half of its disks' rate.
  So feeders with 40 s more of history still waited for 6.0 s.

**Wrong guesses.** Without the consumer the feeders waited for 9.2 s, and with four times the grants' slack for 10.1 s.

**Tried.** Four ways for a credential to bring a share into its new cohort. The figures are the worst p99 in seconds, for each seed, without the consumer.

| rule | feeders, 260 MB/s | feeders, 330 MB/s | what went wrong |
|---|---|---|---|
| as it is | 5.3, 4.1, 6.7 | 1.7, 1.7, 0.7 | |
| Its habit's rate moves from the old cohort to the new. | 2.3, 4.7, 2.9 | 0.6, 0.4, 0.5 | Still 8.1 s at 200 MB/s. By reading, gateways with a backlog would take the steady ones' share with them. |
| Only what it has added to its cohort's rate moves, at every change of cohort. | 5.3, 3.4, 6.4 | 1.3, 0.7, 0.5 | `TestALongSurgeEarnsNoRight` fails, with 3.0 s. |
| The new cohort gains that habit's rate, up to the old one's, which loses nothing. | 2.4, 4.0, 4.9 | 0.4, 0.4, 0.5 | Surges gain too. Of 18 mixes at one edge, 10 got worse, one from 0.1 to 3.0 s. |
| The same, only on leaving the lowest class by small steps. | 2.1, 4.7, 5.6 | 0.4, 0.4, 0.5 | Still 7.2 s at 200 MB/s. In the case `bystanders`, telemetry went from 0.5 and 0.6 s to 0.6 and 1.6. |

None ended the wait, and each moved some of it to other steady gateways, or could. So none was kept.

## The fix

There were three causes, so no one rule had helped. A share needed 16 s of history. It stayed with the class of rate that its credentials had left. And credentials changed class in the midst of the surge.

- A speed that has been carried without waiting for about 2 s counts as usual.
- What a fleet usually sends, and its cohorts no longer use, goes to those of them that have grown without waiting.
- Nobody rises to another class while any cohort is kept waiting.
- A part of the 16 s means counts 1.3 times as much as any other claim.

These are p99s at one simulated edge, with one seed, on which the 1.3 was also chosen. The feeders began 3 to 10 s before the surge. The meters have long been steady, at a quarter or half of the capacity, beside a surge that grows over 16 s.

| rules | feeders | meters |
|---|---|---|
| before | 4 to 6 s, from 4 s on | 20 to 75 ms |
| the third alone | up to 4.3 s | |
| the first and third | up to 4.5 s | |
| the first three | up to 42 ms | up to 5.7 s |
| a young fleet's mean is taken over its age, in place of the first | up to 1.9 s | up to 7.4 s |
| the first three, and a cohort that does not wait weighs double | up to 23 ms | up to 7.0 s |
| all but the third | up to 3.9 s | up to 112 ms |
| **all four** | up to 39 ms | up to 224 ms |

The last row was measured with the long means' weights multiplied by 1.3. That let more writes pass the queue, and one seed of `TestAPrimaryStaysWhenAnotherWouldMeetTheSameLimit` changed its primary twice. The other weights are now divided instead, and one case of feeders has 58 ms.
That test is close to its limit: before this change, another seed had its second handover 0.9 s after the test's end.

**Tests.** `TestSteadyGatewaysThatBeganJustBeforeASurgeDoNotWaitForIt` and `TestASurgeThatGrowsSlowlyTakesLittleFromThoseThatHaveLongBeenSteady`.

**Cost.** A newcomer's equal part is a little smaller. A busy gateway that begins during an overload stays in the lowest class until that ends.

**What remains.** The drill with slow disks has not run again, and its second cause stands. The shares of the [ration](../rationing-replies.md) still need 16 s of history.
