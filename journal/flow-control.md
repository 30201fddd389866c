# Pacing bulk traffic for the backups

This hold was removed: [no write now waits for a backup that the quorum does not need](background-work.md).

## The problem

A commit needs three replicas, so a backlog can run at the pace of the fastest three and leave the other two behind. The cluster is then one failure from a stall.

## Options

| option | why or why not |
|---|---|
| Wait for every backup | One slow machine sets the pace for everybody. Not built. |
| Wait for none | That was the first release: backups fell up to 20 s behind. |
| Hold only bulk traffic, for at most half of the time | Chosen. It needs no estimate of anybody's capacity, and the bound holds however slow a backup is. |

With one backup's network, disk or processor cut to a third, light gateways' p99 was at most 15% above the baseline ([the runs](faults-at-peak.md)). In ramps to 500,000 writes/s no
backup lagged by more than 127 ms. We did not run this build without pacing.

## Whom it should not wait for

Each of these was first waited for, and cost bulk writers their tail for nothing.

| backup | what we saw | now |
|---|---|---|
| One that runs for 7 ms in each 100 | Bulk was held for 42% of the time. The backup lags by its 93 ms at any rate. | It says that it is starved, and is ignored. |
| One that stalls for about 100 ms | At a threshold of 80 ms, each stall held bulk for 120 ms. | The threshold is 160 ms. |
| One that has just come back | At 400,000 writes/s its first slow half second began a hold that lasted until it was in step. Bulk's p99 was 1.5-5.4 s. | It is helped only after failing to gain for 2 s. |

The last change (`9100350`) was tried only in the simulator and [on one machine](catching-up.md#a-link-with-little-to-spare).

## A limit

Holding bulk traffic delays it, and does not remove it. If gateways keep offering more than a backup can take, their backlog grows, and returns when the hold ends.

## A wrong guess about the least grant

The edges together are always [granted](one-controller.md) at least 32 KiB. Some of the simulator's clusters have a smaller pipeline, and we took that for a cause of slow gateways.
Bounding the least grant by the pipeline (`710f34b`) raised the failures to about 15 in 100,000 seeds, from 15 in a million at `3cbdfa0`. It was undone in `071cebb`.

## The rules as built

### How much

Whatever has entered the primary's pipeline (the log, the quorum and the state machine) delays every later write. So the primary keeps that short, and any excess waits at the edges, where it can be put in order.

The primary gives each edge a **grant**: the bytes that it may have unanswered. It aims for trips through the pipeline that take a quarter longer than in an empty one, plus 10 ms. Where an empty one takes over 5 ms, as between sites, trips vary more, and it allows up to 20 ms more.
While trips are quicker it raises the grants of edges that have writes waiting, up to twice in each trip. While they are slower it lowers all grants. Edges with writes waiting come to have equal grants, and any other keeps three times what it uses.
When trips stay slow, when [grants keep being cut](bugs/grants-fell-to-their-floor.md), and now and then in a long overload, it cuts all grants for two trips to measure the empty pipeline again. A new primary goes on from the grants that the edges hold. If its first trip takes over 5 ms, it measures three before it changes any.
