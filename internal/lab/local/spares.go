package local

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/spares"
)

// FreeAddressesOn is FreeAddresses for any loopback host.
func FreeAddressesOn(host string, count int) ([]config.ReplicaAddresses, error) {
	replicas, err := FreeAddresses(count)
	for i := range replicas {
		putOn(host, &replicas[i])
	}
	return replicas, err
}

// putOn changes the host of a replica's addresses, but for that of its metrics.
func putOn(host string, r *config.ReplicaAddresses) {
	for _, address := range []*string{&r.Peer, &r.Link, &r.Admin} {
		_, port, _ := net.SplitHostPort(*address)
		*address = net.JoinHostPort(host, port)
	}
}

// EnrolSpares enrols spares until so many are free, and starts those. The cluster must be ready.
func (c *Cluster) EnrolSpares(ctx context.Context, count int) error {
	pool, err := spares.Open(ctx, c.Config, c.Groups, func(error) {})
	if lacking := count - len(pool.Available()); err == nil && lacking > 0 {
		_, err = pool.Enrol(ctx, spares.Wish{Host: "127.0.0.1", Count: lacking, Addresses: FreeAddressesOn})
	}
	if err != nil {
		return err
	}
	return Each(c.NewSpares(), (*Node).Start)
}

// Spares returns a node for each spare's folder that NewSpares has found, whether or not it has a seat.
func (c *Cluster) Spares() []*Node {
	c.others.mu.Lock()
	defer c.others.mu.Unlock()
	return slices.Clone(c.others.spares)
}

// NewSpares returns the spares whose folders have been made since the last call. It does not start them.
// They take no part in injected faults, so they can be killed and frozen, but not cut off.
func (c *Cluster) NewSpares() (made []*Node) {
	c.others.mu.Lock()
	defer c.others.mu.Unlock()
	entries, _ := os.ReadDir(c.Dir) // the next call tries again
	for _, entry := range entries {
		dir := filepath.Join(c.Dir, entry.Name())
		if !strings.HasPrefix(entry.Name(), spares.Prefix) || slices.ContainsFunc(c.others.spares, func(n *Node) bool { return n.Dir == dir }) {
			continue
		}
		if folder, err := config.LoadSpare(dir); err == nil && config.IsLoopback(config.Host(folder.Admin)) {
			for _, address := range addresses([]config.ReplicaAddresses{folder.Listen}, nil) {
				_ = c.ports.claim(*address) // if that fails, the spare says so
			}
			n := c.newNode("replica", dir, coresForANode())
			n.Command[1], n.injected = "replica", false
			made = append(made, n)
		}
	}
	c.others.spares = append(c.others.spares, made...)
	return made
}

// FollowSeats puts in Replicas each spare that has taken over, and returns the replicas that those have replaced. Nothing else may use Replicas meanwhile.
func (c *Cluster) FollowSeats() (replaced []*Replica) {
	for _, n := range c.Spares() {
		folder, _ := config.LoadSpare(n.Dir) // NewSpares has read it
		r, err := config.LoadReplica(folder.SeatDir())
		if err != nil || r.Group().Index >= c.Config.GroupCount() || r.History() != c.Config.History(r.Group().Index) || r.Credential.Lineup != c.Config.Lineup(r.Group().Index).Number {
			continue
		}
		place, at := c.Config.Place(r.Group().Index, r.Index), r.Residence()
		old, _ := config.LoadReplica(filepath.Dir(c.Replicas[place].Data)) // one that cannot be read has never moved
		if book, err := r.OpenBook(); err == nil && book.Residence(r.Index) == at && at.Since > old.Residence().Since {
			replaced = append(replaced, c.Replicas[place])
			c.Replicas[place] = &Replica{Node: n, Index: place, Data: r.DataDir(), Peer: at.Peer}
		}
	}
	c.others.mu.Lock()
	defer c.others.mu.Unlock()
	c.others.list = append(c.others.list, replaced...)
	return replaced
}
