# The target on thirty machines, again

[The last runs](where-the-time-goes.md) missed three rows of [the target](the-whole-target.md), and an overload collapsed. The servers have changed since, and several cases have never run on separate machines.

## The questions

They were written down before the machines were started, and are to be taken in this order, for at most an hour.

1. Does every row hold in every run of `ten-million`, `power-cut` and `ordered`? Each runs twice, and the lost site is that of group 0's primary.
2. Does [naming the wait](naming-the-wait.md) end the collapse under `steps.py 1000 1300 1600 1900`? Only a model says so, and its stalls of a full interface are an assumption.
3. Does `bad-day` stay within 500 ms, with its storm of 90,000 and the power cut on the primary? Its 300,000 whole clients alone need 48 cores.
4. Do 21 machines carry `ten-million`, and do 15? If not, is the limit the servers' or the test network's?
5. With one site already lost, do writes go on by themselves within 15 s of the nodes' start after a blackout?

The smallest cluster that answers them is the last one's: thirty machines of 8 cores in three sites, twenty for the gateways and five for the audit. Questions 3 and 4 use some of the same machines.
