# The way to 1,000,000 gateways and beyond

An estimate on paper, from figures measured at 300,000. Nothing here has been run.

The same fleet at 1,000,000 gateways makes 500,000 writes/s, and about 1,400,000 commit numbers a second with
their registrations and closes.

| part | measured at 300,000 | at 1,000,000 | what gives |
|---|---|---|---|
| edges | 0.4-0.8 cores, 450 MiB and 42,000 packets/s for 17,000 connections | 60 such machines, and 2.5 million packets/s | Packets, on a tunnelled network. And [one slow edge machine can fill the table](separate-machines.md#947-machines), which is likelier with 60. |
| the primary's links | 36 edges, and 30,000 packets/s | 120 edges | Batches shrink as edges multiply, so [they must rest](separate-machines.md#small-batches), or be fewer and larger. |
| slots | about 12,000 busy at 80 ms round trips | 40,000 busy | Fits 65,536 only while every edge is healthy; use 262,144 or more. Links of 400 ms need 200,000. |
| receipts | 300,000 of 1,048,576 | at the limit | Raise it to twice the fleet, or some outcomes become unknown. |
| apply | 2.1-2.6 million commit numbers/s on one core | 55-65% of that core | The first hard limit, at about 1,500,000 gateways. |
| log | 62 MB/s | 207 MB/s to each replica | Beyond one stream on the machines tried, so every entry is striped and p99 suffers. It needs 10 Gbit/s links. |
| disk | 5 TB a day | 18 TB a day | Consumers must keep up, or retention must be set. |
| a consumer of everything | 45 MB/s | 150 MB/s | Split it by prefix. |

So a million fits one cluster on good hardware, without much room. The steps after that, cheapest first:

1. **End a visit without a close.** A registration could ask to be closed when its writes have applied, with the
   last reply kept in the receipt. That is two messages and one third fewer commit numbers for most writes. We
   left it because a write that falls due during a visit would then wait for a second one, and one write in
   twenty-five does, which lands on the p99.
2. **Split the table's work by credential** across cores, keeping only topic offsets serial. The table is most
   of apply, and it is bound by cache misses.
3. **Several clusters, split by credential.** Every promise is about one credential, so none is lost. What is
   lost is one order across the fleet, and a topic's offsets if two clusters share it. Edges would route by the
   credential's key. This has no limit, and is the answer beyond about two million.
