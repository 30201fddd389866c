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

A holder is a prefix or MQTT filter, called an *interest* in the code, since giving up one gateway frees nothing while another follows the same prefix. A record stays while any other interest has yet to read it.

| how the holders are ranked | outcome |
|---|---|
| 8 KiB at each of 16 places; 128 holders a round; after three rounds, all | Built first. A place that fell on a few commands made them a sixteenth of the log, and 16 places see at most 16 holders whose records lie in runs. [Twenty middling holders cost every meter its commands](bugs/middling-holders-cost-every-meter-its-commands.md). |
| The same, with nothing under an eighth of the largest in a first round | Built second. It mended only the first of those causes. |
| Count by buckets of a hash, and log a bitmap | Not built. A small holder that shares a bucket with a large one would be lost with it. |
| **Count every held record, or an even 64 MiB of them** | Chosen. Records are added up by the set of interests that have yet to read them, so the log and the state name interests by a hash of 8 bytes, and a round may give up 262,144. |

There is no last round in which all are given up. All go only if the count finds no record at all, as when they are unreadable. The price is time: a sample sees only some of millions of equal holders, so those take many rounds, and the log stays over its limit meanwhile.

A second round waits for the sweep to pass over every topic. Otherwise, with millions of topics, it would find the log still held, see only the small holders, and give those up. That wait is in the state, so a new primary keeps to it.
