package local

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"corvale.example/harrowgate/internal/lab/fault"
)

var errNoInjection = errors.New("this fault needs a cluster started with Options.Faults")

// order changes the faults in force at a node. They outlast its restarts,
// and a frozen process obeys when it wakes.
func (n *Node) order(change func(*fault.Order)) error {
	if !n.injected {
		return errNoInjection
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	o := fault.Order{Settings: n.faults}
	change(&o)
	n.faults = o.Settings
	if !n.process.running() || n.state == dark {
		return nil
	}
	if o.FailSync {
		n.process.expected.Store(true)
	}
	if err := n.control.send(o); err != nil {
		return err
	}
	if o.PowerLoss {
		n.process.signal(syscall.SIGCONT)
		n.state = dark
		defer n.process.signal(syscall.SIGSTOP)
	}
	if n.state == paused {
		return nil
	}
	return n.control.await()
}

// PowerLoss takes the replica down. Its unsynced writes are dropped or torn,
// and its connections stay silent until the next Start.
func (r *Replica) PowerLoss() error {
	return r.order(func(o *fault.Order) {
		o.PowerLoss, o.Seed = true, r.cluster.options.Seed+r.cluster.powerLosses.Add(1)
	})
}

// FailSync makes the replica's next sync fail. The exit that should follow is
// not a Crash; see Wait.
func (r *Replica) FailSync() error {
	return r.order(func(o *fault.Order) { o.FailSync = true })
}

// StallDisk makes the replica's writes and syncs hang, or lets them go on.
func (r *Replica) StallDisk(on bool) error {
	return r.order(func(o *fault.Order) { o.Settings.StallDisk = on })
}

// FillDisk takes all free space from the replica's disk, or gives it back.
func (r *Replica) FillDisk(on bool) error {
	return r.order(func(o *fault.Order) { o.Settings.FullDisk = on })
}

// FailReads makes every read of the replica's files whose names have a prefix fail with EIO. The empty one ends that.
func (r *Replica) FailReads(prefix string) error {
	return r.order(func(o *fault.Order) { o.Settings.Unreadable = prefix })
}

// MuteEdges keeps what the replica sends from reaching edges, or lets it through.
func (r *Replica) MuteEdges(on bool) error {
	return r.order(func(o *fault.Order) { o.Settings.MuteEdges = on })
}

// CutEdges is MuteEdges in both directions, so that neither end sees a close.
func (r *Replica) CutEdges(on bool) error {
	return r.order(func(o *fault.Order) { o.Settings.MuteEdges, o.Settings.DeafToEdges = on, on })
}

// route is the traffic from one replica to another.
type route struct{ from, to int }

// Partition cuts the targets off from the other replicas, both ways. Edges
// still reach all. Cuts may overlap; heal ends only its own.
func (c *Cluster) Partition(targets ...int) (heal func() error, err error) {
	routes := c.routesInto(targets)
	for _, r := range slices.Clone(routes) {
		routes = append(routes, route{r.to, r.from})
	}
	return c.cut(routes)
}

// Deafen is Partition for the traffic towards the targets alone.
func (c *Cluster) Deafen(targets ...int) (heal func() error, err error) {
	return c.cut(c.routesInto(targets))
}

// Sever cuts two replicas off from each other, and from nobody else.
func (c *Cluster) Sever(a, b int) (heal func() error, err error) {
	return c.cut([]route{{a, b}, {b, a}})
}

// CutOffFrom stops all traffic between an edge and these replicas, and restores that with any others.
func (n *Node) CutOffFrom(replicas ...*Replica) error {
	var addresses []string
	for _, r := range replicas {
		addresses = append(addresses, n.cluster.Config.Replicas[r.Index].Link)
	}
	return n.order(func(o *fault.Order) { o.Settings.CutTo, o.Settings.CutFrom = addresses, addresses })
}

func (c *Cluster) routesInto(targets []int) (routes []route) {
	for _, to := range targets {
		for from := range c.Replicas {
			if !slices.Contains(targets, from) {
				routes = append(routes, route{from, to})
			}
		}
	}
	return routes
}

func (c *Cluster) cut(routes []route) (heal func() error, err error) {
	for _, r := range routes {
		if min(r.from, r.to) < 0 || max(r.from, r.to) >= len(c.Replicas) {
			return nil, fmt.Errorf("no route from replica %d to %d in a cluster of %d", r.from, r.to, len(c.Replicas))
		}
	}
	return func() error { return c.countCuts(routes, -1) }, c.countCuts(routes, 1)
}

func (c *Cluster) countCuts(routes []route, delta int) error {
	c.cutsMu.Lock()
	defer c.cutsMu.Unlock()
	for _, r := range routes {
		c.cuts[r] += delta
	}
	return Each(c.Replicas, func(r *Replica) error {
		return r.order(func(o *fault.Order) {
			o.Settings.CutTo, o.Settings.CutFrom = nil, nil
			for _, peer := range c.Replicas {
				if c.cuts[route{r.Index, peer.Index}] > 0 {
					o.Settings.CutTo = append(o.Settings.CutTo, peer.Peer)
				}
				if c.cuts[route{peer.Index, r.Index}] > 0 {
					o.Settings.CutFrom = append(o.Settings.CutFrom, peer.Peer)
				}
			}
		})
	})
}
