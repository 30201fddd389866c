package replica

import (
	"io"
	"math"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A replica starts without reading the log that its checkpoint covers, and checks that log afterwards. Until then
// it is like one whose disk has damage that it has yet to find: it votes and serves, but does not say that its disk is whole.

// A replica that does not serve yet leaves its disk to the replay of the log and to catching up, for at most checkDelay. If it
// has no primary electionRoom after the replay, it checks all the same: a fork, or a peer with read errors, may be waiting for that.
const checkDelay, electionRoom = 30 * time.Second, time.Second

// While consumers read the old log, and for readerMemory more, they have the disk to themselves for readersTurn times as long as each segment's check took.
const readerMemory, readersTurn = time.Second, 3

type logChecker struct {
	began    time.Duration
	replayed time.Duration // when it had first applied its log, or 0
	busy     bool
	// A check may begin once either of these times has come.
	rested, readersGone time.Duration
}

// due reports whether a check may begin, given whether a consumer is reading the old log.
func (c *logChecker) due(now time.Duration, reading bool) bool {
	if reading {
		c.readersGone = now + readerMemory
	}
	return !c.busy && now >= min(c.rested, c.readersGone)
}

func (c *logChecker) finish(began, now time.Duration) {
	c.busy, c.rested = false, now+readersTurn*(now-began)
}

// checkLog checks one more segment, if the allowance for background work permits.
func (n *Node) checkLog() {
	c, allowance := &n.checker, ownDisk{n}
	if n.disk.Unchecked() == 0 {
		return
	}
	now := n.host.Now()
	if c.replayed == 0 && n.vsr.HasApplied() {
		c.replayed = now
	}
	idle := c.replayed != 0 && now-c.replayed >= electionRoom && n.vsr.Status().Primary < 0
	if !c.due(now, n.reads.Stats().FarPasses > 0) || !n.serving() && !idle && now-c.began < checkDelay || !allowance.Affords() {
		return
	}
	c.busy = true
	var bytes int64
	var err error
	n.host.Spawn(func() { bytes, err = n.disk.CheckNext() }, func() {
		c.finish(now, n.host.Now())
		if n.health.Spend(n.config.Index, int(bytes)); err != nil {
			n.vsr.Stop(err)
		}
	})
}

// StillChecking reports whether a replica has yet to check some of its log, as far as this one has heard.
func (n *Node) StillChecking(replica int) bool {
	if replica == n.config.Index {
		return n.disk.Unchecked() > 0
	}
	return n.vsr.Sight(replica).Note.Unchecked
}

// preloaded is a checkpoint's state on its way from store.Open to the node.
type preloaded struct {
	state  *broker.Broker // nil once it has been taken
	digest uint64
	size   int64
}

// Preload is for store.Options.Load. It returns nil for a state that does not load, which the node then reads again and reports.
func Preload(r io.Reader) any {
	counted := &io.LimitedReader{R: r, N: math.MaxInt64}
	state, digest, err := LoadSnapshot(counted)
	if err != nil {
		return nil
	}
	return &preloaded{state, digest, math.MaxInt64 - counted.N}
}

// adopt returns vsr.Config.Preloaded and PreloadedBytes.
func (m *machine) adopt(found vsr.Recovered) (install func(), size int64) {
	p, ok := found.State.(*preloaded)
	if !ok || p.state == nil {
		return nil, 0
	}
	if op, _ := p.state.Applied(); op != found.Checkpoint.Op { // another has been received since
		p.state = nil
		return nil, 0
	}
	return func() {
		m.broker.Replace(p.state)
		m.digest, p.state = p.digest, nil
		m.forecast.measuring(m.broker)(p.size)
	}, p.size
}
