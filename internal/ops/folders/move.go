package folders

import (
	"errors"
	"maps"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
)

// MoveReplica remakes the folder of a replica that is running, for a new machine that is to take
// over from the old. If pending, an earlier move has not happened, and this one replaces it.
func MoveReplica(c *config.Cluster, place int, host string, rate config.Size, pending bool) error {
	next := *c
	next.Former = maps.Clone(c.Former)
	if next.Former == nil {
		next.Former = map[string]config.ReplicaAddresses{}
	}
	if !pending {
		next.Former[c.ReplicaName(place)] = c.Replicas[place]
	}
	follows := c.MovedAt[c.ReplicaName(place)]
	if earlier, _ := config.ReadMade(c.ReplicaDir(place), c.ID); pending && earlier.At == follows { // which dates the move that has not happened
		follows = earlier.Follows
	}
	if _, err := remakeReplica(&next, place, host, rate, follows); err != nil {
		return err
	}
	*c = next
	return nil
}

// HasMovedFolder reports whether a replica's folder here is the one for its Destination.
func HasMovedFolder(c config.Cluster, place int) bool {
	var r config.Replica
	return r.Read(c.ReplicaDir(place)) == nil && r.Residence().Since == c.Destination(place).Since
}

// CallOffMove puts a replica's addresses and its folder back to where it is, which is where it last arrived.
func CallOffMove(c *config.Cluster, place int, arrived config.Residence) error {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	name, next := c.ReplicaName(place), c.WithoutPendingMove(place, arrived)
	folder := next.ReplicaFile(place)
	if arrived.Since > 0 {
		folder.Moved = &config.Moved{Since: arrived.Since, Link: arrived.Link, Admin: arrived.Admin}
	}
	if _, err := Renew(next, authority, name); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(folder.Dir, config.MadeFile)), folder.Save(), spreadAddresses(next), next.Save()); err != nil {
		return err
	}
	*c = next
	return nil
}
