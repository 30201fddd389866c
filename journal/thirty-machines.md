# The target on separate machines

One machine of 32 cores carries [15% of the target's load](the-whole-target.md), and cannot say what a network, real disks and real power cuts add. This page has every run on separate machines, each after the question that it was to answer.

## 1. What does one machine's network carry, and one edge?

Each of ten edges must take about 100,000 writes/s. Nine machines answer whether one can: first with bare datagrams and streams, and then with two edges, three replicas and a rising load.

## 2. What breaks first at the full size?

An edge machine carried 80,000 writes/s, so fifteen may carry the peak. Only the whole layout can show what ten million gateways' tables, two million listeners and a lost site do together.

## 3. Does the peak survive a lost site once those causes are gone?

Models show each fix alone. The collapse came from packets that real interfaces dropped, which loopback never does.

## 4. What does one group carry, and do four on the same five machines carry as much?

On one machine the replicas share a disk and their cores with the load, so neither figure can be had there. Five replicas, eight edges and seven machines for the drill can offer 900,000 writes/s.

## 5. The target's table, with enough machines for the load

In run 3 the load machines' own tunnels dropped packets, and readers were starved. With those mended, does the table hold? Only real power cuts can show that the last row loses nothing.

## 6. Do listeners recover from a blackout, and do groups of five pass too?

Also: were the slow alarms the load machines' fault? Three of those dropped packets, so this run has 21 in place of 15.

## 7. Does capacity follow splits?

Groups on one machine share its cores, so a split gains nothing there. Replicas of two cores keep the cluster small: four groups of them need no more edges than one group of eight cores did.

## 8. Does the pass repeat?

One run has met the table, and each set of machines differs. A second set, with a later build, shows whether that was luck.

## 9. Does more slack between sites keep the grants up?

In run 14 two groups carried a tenth of their capacity while their replicas were idle. A model shows a cause and its cure, but only such machines have that noise.
