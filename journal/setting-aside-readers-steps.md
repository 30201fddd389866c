# Setting aside readers' steps

This was built, and [undone](#why-it-was-undone). Nothing is set aside.

## The problem

A reader's steps stay in the log until every record before them has been read. If they are larger than the records, reading makes the log grow. An empty command took 55 bytes, and its delivery at QoS 2 took 75.
No fixed reserve is enough for that, since the growth is in proportion to the backlog.

## The options

| option | outcome |
|---|---|
| Drop superseded steps from the middle of the log | Not built. Repair, copies, backups, the archive, opening, the scrub and salvage all read consecutive entries, and would have to trust gaps. |
| Shorten the steps further | Not built. It gains a factor, and several consumers or a smaller record undo that. |
| Copy the backlog past the steps | Not built. A kept record takes 54 bytes more than its original, so this fails for the very records that need it. |
| Count the steps before they are taken | Built, and undone. It changed no format. |

## The rule that was tried

Each replica estimates the most by which the log can grow while it is read. It goes over the log's marks from the oldest record that holds it. Each commit number costs 80 bytes if a gateway holds that record, and 32 for each consumer of its topic that has yet to pass the number.
The log before the mark, less a segment, counts against that, and so does an eighth of the reserve.

The replica allocates that much more reserve, and is full when only that much room is left. Priority writes are measured from there. The steps go by the real use of the disk.

The estimate cannot tell whose records a stretch has. One unread command among small readings would count them all as deliveries. So the keeper begins an eighth of the disk earlier, and keeps such a command, which ends the estimate.

## What failed

- The keeper first judged the backlog when the disk was already full, since the sweep stays `KeepBytes` behind until then.
- Lowering `KeepBytes` in proportion to the estimate let the keeper survey a short stretch, find that it fitted, and copy records in vain. It is now lowered a while before the keeper begins, to leave a whole survey.
- At first only the primary set room aside, once its keeper had given up. That did nothing for backups with less room than the primary.
- Counting the room without allocating it left a stall when another program filled the file system: after 9,838 of 14,000 commands.

## Results

| test in `internal/replica` | before | after |
|---|---|---|
| Empty commands in 30% of the budget, at QoS 2 | stalls after 10,625 of 39,952 | writes go on |
| A whole disk of them, beside other writers | stalls after 11,820 of 35,024 | takes about 19,400, and all are read |
| Four consumers that await a commit for each empty record | passes the budget after 1,735 | stays within it |

These ran in unit tests, and not on real processes.

## The cost

A backlog of very small records has less room, whether or not its readers will take a step for each. A budget that is lowered afterwards, or a consumer that begins later, gets only the room that is left.

## Why it was undone

It [stopped writes in plain use](bugs/lagging-readers-made-a-disk-full.md), which is worse than the rare stalls that it ended. These repairs were weighed, and none was built:

| repair | why not |
|---|---|
| Estimate again whenever a position moves | It ends the stale figure, and not the stop. |
| Cap the consumers' sum at 80 or 128 bytes a record | Smaller records still lose much of the budget to consumers that commit in batches. |
| Charge only readers that were seen to take a step for each record | The state does not record that, and a reader that is away shows nothing. |
| Charge gateways alone | One waiting command has every reading after it counted as a delivery, and the keeper cannot end that while a consumer is behind. It needs a count of each gateway's unread records. |
| Cap the whole at a few percent of the budget | That is a larger fixed reserve, and the growth is in proportion to the backlog. |

## Not for a fleet's first steps

A gateway's first subscription takes several hundred bytes. Setting those aside needs a count of the gateways that have unread records, which the sweep learns late.
It would also be gigabytes after a broadcast to ten million, and gateways that stay offline would keep a nearly empty disk full.
