# Several groups in one cluster

## The problem

No number of machines took a cluster past one log. Three clusters on the same five machines carried only a fifth more than one, so the way on was more machines, behind the same edges and authority.

## Choices

The options were judged on paper. Only those in bold were built.

| question | options | why |
|---|---|---|
| What decides a gateway's group? | A field in its certificate; a table in the first group; **a hash of its name, or a suffix of it** | A certificate can be issued again with another field, and a table can be changed or be out of reach. Either would let a retry meet a table that has never heard of it, and run twice. |
| How does an edge serve them? | One core that knows of groups; **one core for each** | Every queue, budget and timer in the core assumes one primary. With a core each, a stopped group can fill only its own, and the core did not change. The price is that a connection which reads another group needs a second presence there, as a guest. |
| Which topics are commands? | Whatever any gateway follows; **a list that `init` fixes** | A prefix that became a command later would already have records in other groups, which its listeners would never see. |
| What does a salvage make? | A new cluster; **a new history for one group** | One group's lost disks should not end the other groups' sessions. The gap in the commit numbers already tells a consumer that its cursor is from before. |
| How is it audited? | One observer that merges cursors; **one for each group** | The audit of a log is unchanged, and observers can have machines of their own. It adds one rule: a gateway has records in only one log. |

The simulator and the promise check each take one group of several, since groups share no state. The simulator sends it what belongs to another group, and the promise check reads it through cursors.

## Measured

MEASURED
