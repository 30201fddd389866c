# Seeds of the simulator that still fail

With a site's fault forced on every seed, one run in 3,273 had no commit for 3.9 s. [Its primary had just been starved of processor time](../paths-between-replicas.md#when-the-fault-moves), so ordinary seeds may meet that too.

Seed 840040749 at `78469861` is an ordinary one that does. Two replicas lost 60% of the packets sent to them, and nothing was committed for 2.38 s, where the oracle allows 2.2.

- One sound replica had been starved 8 s before, so its timeout was still 0.75 s, and its paths seemed steady to it. The other two sound replicas saw stalls, and so left the election to it.
- Its log was the oldest of the five, so it could not win. It stood three times, and the last candidacy lasted 0.66 s.
- Not built: a replica should not count as able to lead while fewer than a quorum of those in reach have logs as old as its own. That changes every election, so it needs the forced runs of that page again.

Seed 840137330 at `aa791f6d` never commits a command of its own set-up. Sites are lost from the start of a run, and that ends only after the set-up, so the trace has faults for all of its two minutes. We take it for a mistake of the harness, which demands progress before it has healed anything. It is not mended.

## A fence that only the candidate has

`harrowgate-sim -focus gateways -replay 1` fails at `4935ae46`: "kept op 18, which has a deadline, though its voters knew that it was never committed". Op 19, which was not committed either, fences replicas 1 and 3. The candidate has that entry, so it does not count those two as witnesses. The oracle means to leave fenced voters out too, but goes only by the rosters in members' votes, and the candidate's own vote is sent to nobody. It was a gap in the oracle, which now also takes the roster of the candidate's last entry, as the candidate does. The seed passes. A voter that this entry fences has no vote that counts, so the promise about what the voters could show is as it was.

## Mended: an operator's start that the oracle overlooked

`-focus fences,salvage -replay 9567` failed at `4935ae46`: "the group commits nothing, though its log excuses the lost site". An operator's start had opened a view, which ends all excuses, and the power failed before that entry was committed. The group rightly waited. The oracle went by the last committed entry, and now follows such a start too. With only that change, the seed passes at the commit where it failed.

## A write that was given up

`-focus fences,any -replay 930858` fails at `7962dddf`: "write 207 was sent without asking first, and was given up though it never ran". The replicas' wall clocks had been set back 0.3 s before. It was the only such seed in 8,000, and is not traced.

## Two that may be the harness's

Both fail at `2ddb314e`, and neither is fully traced or mended.

- `-focus fences,any -replay 940898`: "replica 1 was admitted while a quorum of disks was empty". One of the two empty disks had meanwhile been swapped for an old copy, so only one was empty when the group started, from the newest log. The trace shows the swap when that replica's lost site returns, so two of the harness's faults overlap.
- `-focus healing,any -replay 940245`: a rebuild never ends. The run kills the spare about every 3 s, and each time it is still applying some 3,000 entries since its checkpoint.

`-focus healing,any -replay 940913` fails there too: a gateway's writes are put off 35 times, while every replica is normal. It stores 16 in two minutes, and has 17 left. The run's checkpoints take 11 KiB each of a budget of 48, so its disks are probably always nearly full.

## Others

- `-focus archive,salvage,split -replay 153` failed at `c0b148e3`: a view went without a replica that no entry excused. It passes on later code, perhaps only because its run has shifted, and was not traced.
- `-focus giving-up,salvage -replay 443`: a successor answers `damaged`. The model seems to give up intact objects, and to prune them before a disk copy's hold.
- `-focus full-disk,archive -replay 900130` never commits a command of its set-up, as 840137330 did.
- At `e0860c38`, seed 2023258 has a reader that stands still for 10 s, and seed 2037726 a gateway that does not register in 10 s. Neither is traced.
