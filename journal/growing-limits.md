# Limits that grow with the fleet

## The problem

With the default limits, [a fleet of ten million](ten-million-drill.md) had two thirds of its writes refused for lack of topics. With room for topics, 28% ended as unknown for lack of receipts,
with no fault. Tags, positions and holds stopped at 4,194,304, and no setting could raise them. Nothing warned of any limit but the topics'.

## Options

A table takes memory only for what it holds, so a limit is only a guard against running out of memory. It must be in the log, since it decides outcomes. None of the rejected options was built.

| option | why not, or why |
|---|---|
| Higher defaults | A replica of 2 GiB would be killed by its kernel, where today it refuses topics. All replicas hold the same state, so they would die together, and again at each start. |
| Divide the memory among the tables once | A fleet without tags or listeners could use only a third of it. |
| Double each table by itself while memory lasts | The first table to fill takes room that it never uses, and a later one finds none. |
| **Four times the use, at half full. When memory is short, one factor for all.** | Chosen. `TestDefaultsGrowToTenMillionInTheMemoryThatInitAsksFor` fills the tables together and one after another. |

Half of the default receipts is half a second of new gateways at the highest planned rate, and the command takes one commit.

Other decisions:

- **Who set a limit?** Format 5 records it. A cluster of 0.4.0 has no such record, so a value other than the default is taken for the operator's.
- **A replica that is down** counts with its last report. Waiting for all would stop growth exactly when a site is lost at the peak.
- **Memory that is available** is measured, rather than the machine's size, since several groups' replicas may share a machine. A limit never falls merely because that figure has.

## A wrong guess

The first design let only each credential's first few topics earn growth, so that a faulty one could not take all the memory. But one control room makes a topic for every gateway
that it sends a command. Topics beyond a credential's first four now count up to eight for each gateway, whoever makes them.

## Results

`harrowgate drill ten-million --warm --scale 0.02` at `22598bf2` began with 20,972 receipts for its 200,440 gateways, and about a quarter of the topics that they need.
All 641,428 writes were acknowledged, with none rejected or unknown, and the audit passed. That was one run on four cores of a shared machine. The drill ran 6 s late there, so its latencies say nothing.
