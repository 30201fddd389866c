# A named consumer that is away pins the log, even if its prefix is quiet

The floor stops at the lowest named position, whether or not any record under that position's prefix is waiting. So a
consumer of a quiet topic that stays away can fill the disk. This is **not fixed**. Two fixes were thought through, and
neither was built.

1. **Let the floor ignore such a position.** Each topic's last commit number is known, so the test is cheap. But the
   floor is computed at apply and decides answers: opening a position below it is `truncated`. A log written by an
   earlier build would replay to other answers and another digest, and in a rolling upgrade replicas would stop for
   disagreeing. It needs a command in the log that turns the rule on, and a new checkpoint version.
2. **Have the primary advance the position**, with an ordinary position command. Every build applies that alike.

Both fail on the reader's side. A read names no consumer, only the commit number to read after, and is `truncated` if a
record of *any* topic above that has been released. A consumer that was cut off, or that keeps its position beside its
own data and uses the name only to hold the log, comes back with its old number. Today the name guarantees that this read
works. With either fix it would end in a fatal `truncated`, though nothing of its own was lost. A new client could ask for
the position again, but programs that exist do not.

So the replica must also be able to prove that a prefix had no record between an old number and the floor. It could keep,
with each named position, the start of the quiet stretch that was skipped, and let through a read under that prefix from
within it. That is new replicated state, with the switch and checkpoint version of the first option.

Until then, `status` names the consumer that pins the log, and one that is running commits its empty batches.
