# A fleet that reports on the minute

## The problem

In `herd`, two thirds of the fleet each send nine saved-up writes within one second. Light gateways waited 3.6 s, and commands 1.9 s, although [fair queues](fair-queues.md) held for backlogs.

Each gateway of a herd is within its allowance when its first datagram comes, and the rest of its window follows its registration. So the whole herd entered as light. An edge called it a crowd only at 8 MiB, and then served
everybody in order of arrival. Commands passed that queue, but not the 4 MiB that light batches may have in the primary's pipeline.

## Options

`herd --scale 0.05` on disks of 10 MB/s, with a herd every 15 s. The builds ran in turn on ten cores of a busy machine. Each figure is the p99, in ms, of the worse of the two windows with a herd.
Between herds, commands had 154-182 and light gateways 121-137.

| | commands | light gateways |
|---|---|---|
| as it was (`17e65ef`) | 999, 999, 958 | 2,556, 2,556, 2,294 |
| a crowd from 512 KiB, served by each gateway's queued bytes (`cd3a8fb`, removed) | 270, 266, 262 | 2,392, 2,556, 1,982 |
| **outsized requests have 128 KiB of the light class** (`aad25ff`) | 266, 248, 242 | 270, 252, 248 |

We had expected the second to be the cure. It freed the commands, which confirms the pipeline as their cause. Light gateways still waited, and we did not trace why. It would also have made a crowd
of every failover, and sent the whole fleet through the bulk window just when a new primary should take everything at once.

The third leaves the usual traffic alone, whatever happens. A request is outsized at twice the last minute's mean. A fixed size, or "has several writes", would be simpler, but would make bulk of a whole fleet
whose meters always report three phases. A herd whose requests are of the usual size cannot be told from anybody else, and is still served in order.

## A first herd waited twice

The first herd took 4.4-4.9 s at p99, and the second 2.3-3.3. A gateway's first registration has no writes. It was granted a session that yields, its writes then queued for seconds, and they were logged only to hear
that the session had ended. That was 13% of the run's log.

An edge could have asked the primary before logging writes that had waited so long. That saves the log, but not the second wait. Instead a client with several writes gives up the empty session at once, and sends them
with a new registration, which cannot lapse in a queue. It costs one commit number in a gateway's life. The first herd then took 3,080, 3,146 and 3,113 ms, where the disks allow about 3,000.
