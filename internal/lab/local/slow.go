package local

import (
	"context"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/lab/fault"
)

// quotaPeriod is the cycle of Linux's CPU quotas.
const quotaPeriod = 100 * time.Millisecond

// Slow lets the node run only a share of the time, across its restarts, until undo is called.
func (n *Node) Slow(share float64) (undo func()) { return n.SlowEvery(quotaPeriod, share) }

// SlowEvery is Slow with another cycle in which the node runs and stands still.
func (n *Node) SlowEvery(period time.Duration, share float64) (undo func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for runs := time.Duration(share * float64(period)); ctx.Err() == nil && !n.cluster.closed.Load(); time.Sleep(runs) {
			n.stall(period - runs)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func (n *Node) stall(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() && n.state == awake {
		n.process.signal(syscall.SIGSTOP)
		defer n.process.signal(syscall.SIGCONT)
	}
	time.Sleep(d)
}

// Cap limits the node's traffic with other nodes, each way, in bytes a second: that of all its
// connections together, and that of each. 0 lifts a limit.
func (n *Node) Cap(total, stream int64) error {
	return n.order(func(o *fault.Order) { o.Settings.Rate, o.Settings.StreamRate = total, stream })
}

// SlowDisk limits the replica's disk writes to so many bytes a second. 0 lifts the limit.
func (r *Replica) SlowDisk(rate int64) error {
	return r.order(func(o *fault.Order) { o.Settings.DiskRate = rate })
}

// SlowReads limits the replica's disk reads to so many bytes a second. 0 lifts the limit.
func (r *Replica) SlowReads(rate int64) error {
	return r.order(func(o *fault.Order) { o.Settings.ReadRate = rate })
}

// SlowSyncs adds a delay to each sync of a file.
func (r *Replica) SlowSyncs(delay time.Duration) error {
	return r.order(func(o *fault.Order) { o.Settings.SyncDelay = delay })
}
