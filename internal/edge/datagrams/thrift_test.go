package datagrams

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Meters come as fast as the primary serves them, so the queue that a short stall leaves stands until they stop.
func TestAThriftyEdgeRepliesOnceToMostOfAStandingQueue(t *testing.T) {
	const perTick, stall, length = 4, 300 * time.Millisecond, 6 * time.Second
	const meters = perTick * uint64(length/edge.TickInterval)
	for _, c := range []struct {
		thrift              edge.Thrift
		leastHeld, mostHeld uint64
		longestWait         time.Duration
	}{
		{0, meters * 9 / 10, meters, 2 * stall},
		{edge.MaxThrift / 2, meters / 3, meters * 2 / 3, 3 * stall},
		{edge.MaxThrift, 1, meters / 10, 4*time.Second + stall},
	} {
		b := newBench(t)
		b.core = edge.New(edge.Config{Replicas: 1, Grant: 1}) // so a batch has one write
		b.desk, b.speaks = NewDesk(b.core, random, func() {}), wire.Format5
		b.core.SetThrift(c.thrift)
		sentAt, longest := map[uint64]time.Duration{}, time.Duration(0)
		for b.pass(edge.TickInterval); b.now < length+time.Second; b.pass(edge.TickInterval) {
			for range perTick {
				if name := fmt.Sprint("meter-", len(sentAt)); uint64(len(sentAt)) < meters {
					request := b.gateway(name).seal(write(name, 1))
					sentAt[seal.EchoOf(request)] = b.now
					b.arrive(request)
				}
				if b.now > stall {
					b.commit()
				}
			}
			for _, reply := range b.replies() {
				longest = max(longest, b.now-sentAt[seal.EchoOf(reply)])
			}
		}
		if applied := b.core.Stats(b.now).Applied; applied != meters || b.desk.Held < c.leastHeld || b.desk.Held > c.mostHeld || longest > c.longestWait {
			t.Errorf("with thrift %d, %d of %d writes were applied and %d held, and one waited %v", c.thrift, applied, meters, b.desk.Held, longest)
		}
	}
}

func TestAThriftyEdgeDelaysHeldOnlyForAGatewayThatHasPaused(t *testing.T) {
	b := newBench(t)
	b.speaks = wire.Format5
	g := b.gateway("meter")
	g.core.SetThrift(1)
	g.arrive(g.seal(write("meter", 1)))
	g.pass(lateHeldAfter - edge.TickInterval)
	g.expect("its first write", "")
	g.pass(edge.TickInterval)
	g.commit()
	g.expect("a moment later", "held answer")
	g.arrive(g.seal(write("meter", 2)))
	g.pass(heldAfter)
	g.expect("its next write", "held")
}
