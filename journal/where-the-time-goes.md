# Where the time goes, on thirty machines

One machine carries 15% of [the target's load](the-whole-target.md), over a network that costs nothing. [The last runs on thirty](thirty-machines.md#the-final-code) missed the rows for commands and alarms, and no two builds ever ran on one set of machines.

## The questions

They were written down before the machines were started.

1. With [paced commands](pacing-commands.md) and [a group for commands alone](a-group-for-commands.md), which rows of the target hold in `ten-million`, `power-cut` and `ordered`? Neither change has met a real network, and the second cannot be measured on one machine.
2. What does release 0.6.0 (`9cc0fc74`) do on the same machines, under the same drill program?
3. In the peak, the alarms, the million commands and the loss of a site, are the machines computing, sending, writing or waiting? Which finish last, and why? How far is that from the hardware's limit?
4. If time is left: what breaks first beyond the target?

The smallest cluster that answers them is the target's own: thirty machines of 8 cores in three sites. The drill needs twenty more for gateways, since fifteen ran late in the power cuts, and one for each group's audit.
