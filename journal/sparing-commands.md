# A size limit that spares commands

## The problem

In a buyer's trial, by a model, a stopped consumer filled the disks, and the operator set `--max-size`. That also deleted an offline meter's `reconnect`: a few bytes among gigabytes of readings.
The keeper could already copy such a record out of the way. But the limit's cut took every topic alike, and kept records first, since they are the oldest.

## Who says that they do not fit

The cut now stops at the slowest gateway's position in each topic, or at its hold. A limit that could be held up for good would be no remedy, so something must give those records up.

| option | outcome |
|---|---|
| Replicated state gives them up once the log is a quarter over its limit | Not built. A limit that is set on a full disk finds the log far over it, which is the trial's case. |
| The keeper gives them up at each reason for stopping | Not built. It has five: no room, a survey, a crowded file system, a read error and a store that is down. Room may also appear a moment later, by tidying. |
| **The primary logs a command when the floor has not risen, nor the kept bytes fallen, for 5 s** | Chosen. It needs to know no reason. |

That command gives up all that has been stored so far, and not only the stretch in the way. Otherwise a flood of commands would be copied a room's worth at a time, and each copy would push the limit further. So at most one room is copied in vain for each turn of the log.

On real processes, with budgets of 64 MiB, 40 offline gateways each had a command among unread readings. A limit of 16 MiB was set once writers were refused, a replica was killed, and 60 MB more were written. In one run of each, all 40 then got their command, against none with 0.6.0. The log took 16.8 MiB, against 16.7.

## What it costs

- A flood of unread commands keeps the log over its limit for 5 s in each turn, and a later single command that was stored before that moment is lost with it.
- Spared records take up to a quarter of the limit from the others.
- The keeper reads the log from each spared record on, a few mebibytes at a time. The sweep lets it jump between them.

A consumer's unread copy of a command is not spared. Otherwise a stopped auditor would make every delivered command count against the room.

## Giving up the largest holders first

Giving up everything let one large holder [cost every meter its commands](bugs/a-control-rooms-backlog-cost-a-meter-its-command.md). Only the last of these options was built.

| option | verdict |
|---|---|
| Spare only the prefixes for commands | A cluster of one group has no such list, and a bridge that follows `commands/` or one large download would still cost all the others. |
| Give up the largest topics | The reports lie in as many topics as there are meters, each no larger than a command's. |
| Count each holder's unread bytes in the state | Every write would have to find the holders of its topic, to serve a rare event. |
| Sample the held records, and log the holders to give up | Chosen. It costs nothing until the records do not fit, and replicas need not agree on the sample. |

A holder is a prefix or MQTT filter, called an *interest* in the code, since giving up one gateway frees nothing while another follows the same prefix. The primary reads about 8 KiB at 16 places of the held log, and from 16 parcels. It gives up interests in order of their estimated size, until the rest fits. A record stays while any other interest has yet to read it.

An independent test, by a model, lost a few small holders beside the large one in 2 of 24 runs. The likely cause is a place that falls on their commands, which then stand for a sixteenth of the log. So a first round takes nothing that is under an eighth of the largest. Holders of the second rank then cost another 5 s.

A second round waits for the sweep to pass over every topic. Otherwise, with millions of topics, it would find the log still held, see only the small holders, and give those up. That wait is in the state, so a new primary keeps to it. After three rounds without the log moving on, everything is given up as before: the limit must keep writes going whatever holds the log.
