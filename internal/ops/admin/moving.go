package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

// newMachineWait is how long an old machine's answer waits for the new one's.
const newMachineWait = 200 * time.Millisecond

// A home is where a node is asked.
type home struct {
	mu      sync.Mutex
	address string
	// since is that of the move which brought it there, or 0. See [config.Residence].
	since uint64
	// former is its address before that move, and unmoved says that it is still asked there.
	former  string
	unmoved bool
	// calledOff is the since of its latest move that is known to be called off.
	calledOff uint64
}

func (h *home) current() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unmoved && h.former != "" {
		return h.former
	}
	return h.address
}

func (h *home) both() (address, former string, since uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.address, h.former, h.since
}

func (h *home) setUnmoved(unmoved bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unmoved = unmoved
}

// learnMoves follows the replicas that have moved since the cluster's file was copied, or have finished a move that it has.
// The old machine of either has been shut out, and is no longer asked.
func (c *Client) learnMoves(moves []config.Residence) {
	c.seats.learn(moves)
	for i, at := range moves[:min(len(moves), len(c.replicas.homes))] {
		h := c.replicas.homes[i]
		h.mu.Lock()
		if (at.Since > h.since || at.Since == h.since && h.former != "") && at.Admin != "" {
			if at.Since > h.since { // otherwise the file may have been edited since
				h.address = at.Admin
			}
			h.since, h.former = at.Since, ""
			c.moves.Add(1)
		}
		h.mu.Unlock()
	}
}

// statusWherever asks a replica that was told to move at both its machines, and returns
// the answer of the one that is the replica now. Later requests go to that one.
func (c *Client) statusWherever(ctx context.Context, index int) (Status, error) {
	n, h := c.replicas, c.replicas.homes[index]
	address, former, since := h.both()
	if former == "" {
		return ask[Status](ctx, n, index, c.Timeout, pathStatus, nil)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fromOld := make(chan Answer[Status], 1)
	go func() {
		status, err := askAt[Status](ctx, n, former, c.Timeout, pathStatus, nil)
		fromOld <- Answer[Status]{status, err}
		if status.Status == Normal {
			time.AfterFunc(newMachineWait, cancel)
		}
	}()
	status, err := askAt[Status](ctx, n, address, c.Timeout, pathStatus, nil)
	leftOver := err == nil && status.CertificateIssued < since
	if leftOver {
		status, err = Status{}, fmt.Errorf("%s is still served by a process from before the move; stop that one", address)
	}
	if err == nil && !status.Arriving {
		h.setUnmoved(false)
		return status, nil
	}
	old := <-fromOld
	h.setUnmoved(old.Err == nil)
	if old.Err != nil {
		return status, err
	}
	old.Value.Moving = "its new machine, " + config.Host(address) + ", does not answer"
	if err == nil {
		old.Value.Moving = "its new machine, " + config.Host(address) + ", is " + status.Waiting
	} else if leftOver {
		old.Value.Moving = err.Error()
	}
	return old.Value, nil
}

// Arrived returns the latest residence of a replica that any replica has told of.
func (o Overview) Arrived(index int) (at config.Residence) {
	for _, r := range o.Replicas {
		if index < len(r.Moves) && r.Moves[index].Since > at.Since {
			at = r.Moves[index]
		}
	}
	return at
}

// MovesOf returns the name under which a replica's moves are revoked. One from before that time cannot take over.
func MovesOf(replica string) string { return replica + " (its moves)" }

// CallOffMove sees to it that the move with this [config.Residence.Since] never takes over, and fails if it has.
func (c *Client) CallOffMove(ctx context.Context, replica string, since uint64) error {
	if _, err := c.replicaRevokedBefore(ctx, replica); err != nil { // before anything is changed
		return err
	}
	// A take-over may be proposed until the first commit is applied, and then precedes the second.
	for range 2 {
		if _, err := c.Commit(ctx, Change{Revoke: []Revocation{{Name: MovesOf(replica), IssuedBefore: since + 1}}}); err != nil {
			return err
		}
	}
	revoked, err := c.replicaRevokedBefore(ctx, replica)
	if err == nil && revoked >= since {
		err = fmt.Errorf("the old machine of %s has been shut out already; let that move finish, or see \"harrowgate replace\"", replica)
	}
	return err
}

// HasCalledOffSince reports whether any move of a replica has been called off, from the one with this [config.Residence.Since] on.
func (c *Client) HasCalledOffSince(ctx context.Context, replica string, since uint64) (bool, error) {
	before, err := c.replicaRevokedBefore(ctx, MovesOf(replica))
	return before > since, err
}

// replicaRevokedBefore asks the primary.
func (c *Client) replicaRevokedBefore(ctx context.Context, replica string) (uint64, error) {
	seen, err := askPrimary[Revoked](ctx, c, pathRevoked, revokedRequest{[]string{replica}})
	if err == nil && len(seen.Before) != 1 {
		err = fmt.Errorf("the primary answered for %d names in place of one", len(seen.Before))
	}
	if err != nil {
		return 0, err
	}
	return seen.Before[0], nil
}
