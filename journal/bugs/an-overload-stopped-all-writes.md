# An overload or a failover stopped all writes for good

**Found by** [runs on thirty machines](../thirty-machines-again.md#the-overload), and repeated on one machine by an independent test, by a model.

**How it showed.** With replicas and edges behind interfaces that drop packets, 8 s at 1.5 times the capacity took the rate to zero, and it stayed there at half load. At 0.7 of the capacity one failover did the same, and so did pauses of 25 ms in each second.

**Cause.** The edge replied to every datagram. `Held` and `retry_later` grew with the backlog, and filled the interfaces. The servers' streams lost as large a share of their packets, and stopped, so the backlog grew.
Gateways that heard nothing sent their requests to other edges, which logged every copy. After 20 s they dialled, and the kernels' replies to those dials filled the interfaces again.

**Fix.** An edge [rations its replies](../rationing-replies.md), and takes only the requests that it can answer. That page has the figures and the costs.

**Tests.** `TestAnOverloadOfSharedInterfacesKeepsTheRate` and `TestAFailoverAtNearlyFullSharedInterfacesKeepsTheRate` in `internal/lab/speedsim` run the loop with three kinds of interface. Each also runs without the ration, and then carries nothing.
`internal/edge/ration` and `internal/edge/datagrams/ration_test.go` test the parts, and `bench/overload` runs real processes.
