# Dates in backups and seams, under wrong clocks

Tests on real processes, each with its own wall clock, found that one wrong date could outlive its correction in a catalog or a seam.
Only the options marked *built* were run. The others were rejected on paper.

## Which times a backup offers

A time may be offered only if the log is known to have come to it. The catalog took the date of its last entry for that, which is too much after clocks run ahead, and too little after they fall.

| option | outcome |
|---|---|
| Offer every rise up to its own end. | It offers the hour that fast clocks jumped over, and so brings back the restore that silently lacks writes. |
| Count no leap as an occurrence. | A backup that runs nightly has leaps wherever the log was idle, and those times did go by. |
| Match leaps with the log's leads by their sizes. | Leads have commit numbers and no dates, so a long idle stretch and a step can look alike. |
| *Built:* a step is a leap only if the lead changed at that entry. | Idle time is exact. An outage of all nodes also changes the lead, and stays in doubt, rightly: the machines may have started with wrong clocks. |

`Chain.Reached` is the one rule. It has the times up to the last entry, without those that the clocks were lately set forward over, and the times that went by before a fall, without those after a leap into which the date fell back.

Three cases look like right clocks, and remain. Clocks that were fast for longer than their error cannot be told from right clocks that were set back, so `restore` takes the first occurrence and says that there may have been another. And clocks that start fast after an outage of all nodes look like a long outage until they are corrected. Likewise, clocks that go fast a second time, over the dates that they showed before, look like slow clocks being corrected. The times that those two leap over are [now refused too](bugs/fast-clocks-passed-for-an-outage.md).

## The date of a seam

The seam had the time of the machine that ran the command. That served three ends: the skip of commit numbers, the check of revocations' dates, and the start of the first cold skip.

| option | outcome |
|---|---|
| Leave the seam's clock at the survivor's. | The first cold start then skips the survivor's age a second time. The numbers of an unknown earlier successor would lie in that skip, where they count as proof of old disks, or above the new ones. |
| Raise the clock no further than the first waiting command's expiry. | Outboxes hold expiries too, and the catalog would still have the wrong date. |
| Count the raise as skipped, and have the first primary give it back. | It needs new state, so a restore in format 7 would not have it. |
| *Built, and replaced:* keep the survivor's date, and end the seam with a jump of the clock, of the lead and of the skipped time together. The first primary jumps as always. | The date and the expiry clock stand still, and the first cold start skips no more than before. But each successor's clock stayed ahead by its survivor's age, and [a write ran late](bugs/successors-clock-depended-on-its-survivors-age.md). |
| Put the machine's time only in a last entry without a date. | An entry's clock never falls, and the first primary starts from it. |
| *Built:* the same jump, of two days at most, and the first primary makes only the rest of a whole jump. | Every successor has the clock that it had in 0.7.0. It needs no new state: the part that has been made is the remainder of the skipped time. |

Two days leave eight for the primary's part, which is more than any deadline. The seam of an older survivor is dated two days before the machine's time, and no primary begins before that date.
A primary of 0.7.0 would add a whole jump, so a seam in format 7 or earlier has the date of [running replicas](bugs/operators-clock-dated-the-seam.md). Without any, the seam switches to format 8.
