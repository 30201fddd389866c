# The target on thirty machines, without the collapse

[The last runs](thirty-machines-again.md) missed most rows of [the target](the-whole-target.md), because a short queue became a collapse. Edges now [ration their replies](rationing-replies.md), which has run on at most three separate servers.

## The questions

They were written down before the machines were started.

1. Without the collapse, which rows of `ten-million`, `power-cut`, `ordered` and `bad-day` are still missed, and why?
2. What does release 0.7.0 (`4935ae46`) do on the same machines, under the same drill program? How starved are they in each run?
3. After the changes that the first table suggests: what did each gain in the case that it was made for?

One machine carries a tenth of that load, and has no interface to fill. The smallest cluster that answers them is the target's own: thirty machines of 8 cores in three sites, twenty for the gateways and five for the audit. `bad-day` uses some of the same machines.

The third question is asked twice. A short sitting with the first changes, of `ordered` and `ten-million` only, is to show what then limits the commands, while there is time to mend that.
