package local

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/spares"
	"corvale.example/harrowgate/internal/proto/pki"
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

// EnrolSpares enrols spares until so many are free, and starts those. It sets the delay too, unless that is 0. The cluster must be ready.
func (c *Cluster) EnrolSpares(ctx context.Context, count int, after time.Duration) error {
	pool, err := spares.Open(ctx, c.Config, c.Groups, func(error) {})
	if lacking := count - len(pool.Available()); err == nil && lacking > 0 {
		_, err = pool.Enrol(ctx, spares.Wish{Host: "127.0.0.1", Count: lacking, Addresses: FreeAddressesOn})
	}
	if err == nil && after != 0 {
		err = pool.SetAfter(ctx, after)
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
		if !strings.HasPrefix(entry.Name(), pki.SparePrefix) || slices.ContainsFunc(c.others.spares, func(n *Node) bool { return n.Dir == dir }) {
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

// Seat returns the replica on the spare that last took over one of a group's, or nil.
func (c *Cluster) Seat(group, index int) (latest *Replica) {
	place := c.Config.Place(group, index)
	own, _ := config.LoadReplica(c.Config.ReplicaDir(place)) // one that cannot be read has never moved
	since := own.Residence().Since
	for _, n := range c.Spares() {
		r, err := config.LoadReplica(config.Spare{Dir: n.Dir}.SeatDir())
		if err != nil || r.History() != c.Config.History(group) || r.Credential.Name != c.Config.ReplicaName(place) || r.Credential.Lineup != c.Config.Lineup(group).Number {
			continue
		}
		if book, err := r.OpenBook(); err == nil && book.Residence(index).Since == r.Residence().Since && r.Residence().Since > since {
			latest, since = &Replica{Node: n, Index: place, Data: r.DataDir(), Peer: r.Residence().Peer}, r.Residence().Since
		}
	}
	return latest
}

// FollowSeats puts in Replicas each spare that has taken over, and returns the replicas that those have replaced. Nothing else may use Replicas meanwhile.
func (c *Cluster) FollowSeats() (replaced []*Replica) {
	if len(c.Spares()) == 0 {
		return nil
	}
	for place, old := range c.Replicas {
		group, index := c.Config.Seat(place)
		if seat := c.Seat(group.Index, index); seat != nil && seat.Node != old.Node {
			c.Replicas[place], replaced = seat, append(replaced, old)
		}
	}
	c.others.mu.Lock()
	defer c.others.mu.Unlock()
	c.others.list = append(c.others.list, replaced...)
	return replaced
}
