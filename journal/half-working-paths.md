# Paths from an edge that half work

## The problem

An edge that lost 25 to 40% of its packets to the replicas kept its gateways, beside two sound edges. The fleet's p99 stayed at 37 to 54 s. With total loss it was 5.8 s at first, and then 0.03 s.
The edge gave up only when one batch had outlived two links, and a trickle of answers reset that. A second rule, at the replica, made up for idle edges that could not know of lost large packets.
A consumer's commit waited 10 s at an edge that had lost the primary, and an MQTT client 15 s.

## What to measure

| option | |
|---|---|
| How long the oldest batch has waited | A slow disk or an overload looks the same, at every edge. Not built. |
| TCP's count of repeated packets | It sees one direction, on Linux, and nothing behind a proxy. The simulator could not run it. Not built. |
| **A test that travels among the batches, and is answered at once** | Chosen. It times the path without the cluster. One in 16 is padded to 9,000 bytes, so an idle edge knows too. That adds 2.3 kB/s each way to a link. |

A path that has not failed has, by that very rule, delayed nothing by much over a second. So there is no threshold of loss to tune.

A full link delays tests too. An edge that sent its gateways away for that would only move the queue. So a late path is spared while it completes 64 KiB/s, and as much as the busiest sound edge.
**That leaves a gap:** a moderately lossy edge that carries far more than any other keeps its gateways while its rate stays above theirs.

## Who is at fault

An edge cannot tell its own bad link from the primary's, or from a bad day for the whole network. So it is told: each edge says in its tests whether it is sound, and every replica passes that on.
A sound edge sends nobody away, so some edge always keeps its clients. If none is sound, all call the primary unfit, and it gives way.

## Making clients leave

The remedies are all at the edge, so they serve clients that are already in the field. Each row adds to the one above. The figures are single runs.

| change | result |
|---|---|
| Silence to pings, `CutOff` in place of `Held`, and a greeting that is 1.5 s late | The p99 was 1.4 s with 40% loss outward. But one gateway waited 7.4 s, and with loss inward the p99 was 10 s. A client allows an upload of over 8 KiB 6.5 s of silence, and the late greeting probably caught gateways that had dialled for a backlog. |
| Close every connection whose request has waited 0.5 s, and refuse a gateway's first dial | A p99 of 1.2 s with loss inward. A simulated gateway whose datagrams were blocked still waited 8.9 s. |
| Greet, and then close | The same 8.9 s. I had blamed the long pause after a refusal. The gateway in fact came straight back, since blocked datagrams had given the good edge more strikes, and the edge took it for one without a choice. |
| **Close up to five returns at once** | Under 6 s in that story. With two bad edges of three, a gateway still waited 5 s. |
| Count a write that the edge has dropped as waiting too | Under 1 s there, once the first gateways have moved. |

An edge that refused all work would break P10 for a gateway that knows no other edge. So a slower edge still passes requests on, and a client that keeps coming back is left alone for longer each time.

## Measured

Five replicas and three edges in network namespaces, 600 writes/s from 300 gateways, and nftables between one edge and the replicas. The machine was shared and busy. Each row is one run.

| loss | worst p99 of writes in the first 8 s | in the next 12 s | the consumer's longest gap |
|---|---|---|---|
| all, both ways | 1.0 s | 0.01 s | 1.0 s |
| 15% outward, at which the edge kept its clients | 0.2 s | 0.64 s | 0.15 s |
| 40% outward | 2.1 s | 0.02 s | 2.3 s |
| 40% outward, to the primary alone | 1.4 s | 0.01 s | 1.3 s |
| 40% inward | 2.2 s | 0.02 s | at another edge |
| 60% outward | 1.2 s | 0.05 s | 1.7 s |
| large packets outward; 7.4 s before this change | 1.2 s | 0.02 s | at another edge |
| large packets inward | 1.0 s | 0.02 s | at another edge |

Two runs of the second design were slower, with a p99 of 2.9 and 3.3 s at 40% outward. How soon a test meets a stall of a second is a matter of chance.
With 30% loss between every edge and the primary, it gave way, and the p99 was 5.2 s and then 0.18 s. With 20% on every path of every edge it was 17 s, as before this change: no edge is better then.

In two overloads of 25 s no edge dismissed anybody, though writes waited as long: one with disks of 0.5 MB/s, and one with 8 Mbit/s into each replica.

Consumers [needed a rule of their own](bugs/consumer-stayed-at-a-lossy-edge.md) for loss between an edge and its clients. Writers needed no change, since clients judge that by their own answers. With 30 to 60% either way, or large packets lost, the p99 of writes stayed under 1 s in 39 of 42 periods.
**In the others it reached 5.7 s, and one write waited 11 s,** against at most 4.1 s with a clean cut. A client allows a window of over 8 KiB up to 6.5 s of silence, which is the likely cause. The edge cannot tell such loss from a cellular link's.

I then let the client shorten that allowance by the speed of its last upload. With 40% loss both ways, the longest wait was 8.0 s against 13.8 s, in one run each, and the worst p99 about 1 s in both.
It was taken out again: an answer to an early part of a window makes a slow link look quick, and cellular gateways would give up uploads.

### Light loss from every edge to the primary

In the simulator, with six random streams, only the edges' packets to the primary were lost. The rule needs a test that is a second late at every edge at once, which light loss seldom gives.

| loss | the primary gave way | longest wait in each 2 s until then |
|---|---|---|
| 10% | never, in 24 s | 0.2 to 1.5 s |
| 25% | in four runs, after 6 to 24 s | 0.2 to 1.9 s |
| 40% | after 4 to 8 s | up to 1.9 s, which is the most that this method shows |
| 60% | after 2 to 8 s | the same |
| all | after 2 to 4 s | the same |

So an edge now also counts the tests that lag by 150 ms, while the path carries too little to account for that. After five, none over 10 s after the last, it calls the path **lossy** if most of its other paths have had none meanwhile.
A busy primary's tests can lag too, and a needless handover at the peak costs more than the loss. So a lossy primary gives way only in a calm. A backup's paths carry fewer packets, so the verdict stands for a minute after the last lag.

| loss | the primary gave way, in six runs |
|---|---|
| 10% | after 6 to 9 s |
| 25% | after 4.5 to 6 s |

On real processes with 10% lost, it gave way after 8.4 s at 600 writes/s, and after 16.8 s at 100, in one run each. Counting from 200 ms, which is when TCP repeats a packet, missed most single losses, and the primary still led after 20 s. With 1, 3 and 10% lost on every path, 0, 1 and 0 primaries gave way in 90 s.

### A whole site's bad links

Writes had been seen to wait 20 s when a site lost 12% of its packets, 10 s at 20%, and almost 6 s at 1.5 Mbit/s a host. These are the longest waits in 40 s, with the cluster and load of "Measured", on a busy machine. Each figure is one run.

| the site's links | it has the primary | it has not |
|---|---|---|
| lose 12% each way | 1.0 s | 0.9 s |
| lose 20% | 1.7 s | 1.5 s |
| carry 1.5 Mbit/s a host | 4.1 s, 1.6 s | 1.5 s |

In the simulator, 16 runs with such losses had at most 2.3 s. The wait of 4.1 s came after the primary had given way, within a second of the fault. It was not traced further.

With 40% lost between one edge and its gateways, the longest wait was 7.5 and 2.9 s by TLS, and under 1 s by datagram. With only small writes it was 2.9 and 1.6 s by TLS. That fits the silence that a client allows an upload: in its core, a write of 20 kB waits 7 s at a silent edge, and a small one 0.5 s.

## Tests

`internal/lab/sim/lossypath_test.go` compares each fault with a clean cut, and slows the disks to show that nobody is sent away. One seed in ten has an edge whose paths half work until every gateway has been served.
`internal/edge/uplink/paths_test.go` and `internal/edge/dismissal_test.go` have the rules one by one.

## The rules as built

### Paths that half work

Four times a second an edge sends each replica a **test**, among its batches. The replica answers at once, so a slow cluster delays no test. One in 16 is padded to 9,000 bytes, and so is its answer.
A replica of 0.6.0 gets none, and is judged by its silence alone.

| a path | when |
|---|---|
| fails | A test is 1 s old, plus a second for each 64 KiB of the oldest batch. |
| is only busy | It has meanwhile completed 64 KiB/s of batches, and as much as the busiest sound edge. |
| is cleared | Its tests, now all padded, have been within 200 ms of the link's quickest for 0.5 s. Each relapse within a minute makes that four times as long, up to 32 s. |
| is sound | It leads to the primary, and has been cleared and that prompt for 1 s. |

Each test says whether its edge is sound, and every replica tells the other edges. **An edge whose path to the primary has failed sends clients away only while another is sound.**
Otherwise it keeps them, and the primary gives way if no edge reaches it, or [under half of them](bugs/one-edge-kept-a-primary.md).

Such an edge is not ready, ignores gateways' pings, says `CutOff` in place of `Held`, leaves the list of Kafka brokers, and dismisses clients that wait. It still passes their requests on, for the sake of those that have no other edge.
Once no padded test has come back for 3 s, it drops datagrams too, as an edge without a primary does.

### Dismissing clients

After 0.5 s of trouble an edge closes these connections with the error `busy`, and counts them in `harrowgate_edge_connections_dismissed_total`. A later request is given 0.5 s.

| the edge | closes |
|---|---|
| knows that another does better | Every connection that reads, and binary and MQTT ones with a request unanswered |
| hears only a minority | Binary connections that await an answer about a position or a fleet command, unless the gateway belongs to another group |

One that has MQTT messages at QoS 0 to store stays, since nobody would send those again. An admin's are closed only for those two. A credential that comes back within a minute is dismissed at its first request, five times. It then may stay for 2 s, and four times as long each time, up to two minutes.

### Links that half work

An edge **reaches** a replica if its link brings pings, and the edge has not called the path unfit. A link ends when no byte has come for 2 s, however long a frame takes.

A path that loses packets, or only large ones, passes handshakes and most pings. So an edge [tests each path](../docs/internals/edges.md#paths-that-half-work), and before each ping calls one that has failed **unfit**.
If every edge does so, the primary gives way to a replica that some edge reaches. An edge that has heard no primary for 2 s calls no other replica unfit.

A replica that announces itself, and lets a link for reads fail in silence, gets no reads from that edge for 20 s while others can take them. Each relapse doubles that, up to five minutes. Nor does one whose path is unfit.
