# Freeing log with many topics

## The problem

The floor rose only after a pass over all topics. With four million gateways, writes stayed stopped for 14 to 32 s after a quarter of the backlog had been read. With three million, records that had been read filled the disk.

`BenchmarkDrain` times a pass over three million topics on a full disk. On a busy machine it took 1.0 µs a topic for the first pass, which enters them in the ledger, and 0.5 to 0.7 µs for later ones. The ledger's tree was over half of that. So twenty million topics take 10 s, even without round trips between entries.

## The options

| option | outcome |
|---|---|
| Longer steps, and the tree changed on several cores | Longer steps were kept, since they save round trips. The rest was not built: a gain of three or four times would still leave seconds, in proportion to the topics. |
| A short pass over only the topics whose oldest record is in the stretch to free | Not built. A topic knows only a lower bound of its oldest record, and after any pass that is the same for all. |
| Raise the floor by the slowest position, and let the ledger follow | Not built. Until it has followed, no reader could be told exactly what it has missed. A topic with kept records does not show whether it had any in the stretch, so a mistake would drop an unread command. And the floor would stop at the first such command. |
| Take writes on credit, from the reserve | Not built. A wrong guess would use what priority writes need. |
| **Read the stretch, and visit just its topics** | Chosen. A visit out of turn is the sweep's own, and the floor rises by an ordinary keep command. So no rule of release has changed, and each part may be late or lost. |

A visit takes about two bytes of log for each topic.

## Pacing

Clearing reaches only as far as the last whole pass, and a size limit moves only with passes. So those must keep up as well. An entry visited at most 2,048 topics, and entered one for each 384 bytes until the log was half the budget. The primary now logs how much log a pass may take.

The first version paced every filling disk. Behind a stopped consumer that frees nothing, and near a full disk it cost 32 visits for each write. It now paces only where the sweep is what holds the floor.

Behind a size limit the passes must go on. With four million topics in 4 GiB they held a saturated load to about 50,000 writes a second on busy cores, which is twenty times that sizing's peak.

With pacing, a returning consumer at first got 3,000 records a second for 5 s. It was a wrong guess that long steps alone did that, by holding the ledger's lock: in parts it still got only 20,000 to 80,000. An early pass had ended a short way into the backlog, so the keeper's survey saw little that was unread, and copied it. Each kept record is then looked up in the ledger when it is read. The keeper now leaves a run of unread records whose end the sweep has not reached.

## What else held writes up

- A full disk wrote a checkpoint at each rise of the floor, and trimming waited behind it. One of 16 MiB or more is now written only if trimming needs it.
- A full disk took writes again only after a fortieth of its budget was free. That is now at most 128 MiB.
