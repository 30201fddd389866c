package admin

import (
	"context"
	"encoding/json"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/directory"
)

// A move is logged before its new machine is started. So every operator's commands know of it, whichever folder they run from.

// A MovePlan is the latest move that was asked of a replica which has not arrived since.
type MovePlan struct {
	Index int `json:"index"`
	config.Residence
	CalledOff bool `json:"called_off,omitempty"`
}

// Ends reports whether p calls off, or replaces, its replica's move with this [config.Residence.Since].
func (p MovePlan) Ends(since uint64) bool { return p.Since > since || p.Since == since && p.CalledOff }

// Arrived returns where the replica knows that one of its group last moved to, or the zero Residence.
func (s *Status) Arrived(index int) config.Residence {
	if index < len(s.Moves) {
		return s.Moves[index]
	}
	return config.Residence{}
}

// A loggedMove is the value of a fact of the kind directory.Move. It holds only for the replicas that the group had then.
type loggedMove struct {
	History config.ID `json:"history"`
	Lineup  int       `json:"lineup"`
	From    string    `json:"from,omitempty"` // the host that it leaves
	config.Residence
}

// PlanMove logs that a replica is to move. It may be repeated.
func (c *Client) PlanMove(ctx context.Context, history config.ID, index int, from string, to config.Residence) error {
	value, _ := json.Marshal(loggedMove{history, c.Lineup, from, to})
	_, err := c.Adopt(ctx, []directory.Fact{{Key: directory.Move.Key(pki.ReplicaNameIn(c.Group, index)), Value: string(value), Stamp: to.Since}})
	return err
}

// LoggedMove returns where a replica of a lineup was last asked to move, or the zero Residence.
func LoggedMove(d directory.Directory, history config.ID, lineup int, replica string) config.Residence {
	var m loggedMove
	if json.Unmarshal([]byte(d.Get(directory.Move.Key(replica)).Value), &m) != nil || m.History != history || m.Lineup != lineup {
		return config.Residence{}
	}
	return m.Residence
}

// HasMove reports whether a move of a replica was ever logged.
func (d Directory) HasMove(replica string) bool {
	return slices.ContainsFunc(d.Facts, func(f directory.Fact) bool { return f.Key == directory.Move.Key(replica) })
}

// HostLeft returns the host that a replica left by its move with this [config.Residence.Since], or "" if that is not its last logged move.
func (d Directory) HostLeft(replica string, since uint64) string {
	for _, f := range d.Facts {
		if m := new(loggedMove); f.Key == directory.Move.Key(replica) && json.Unmarshal([]byte(f.Value), m) == nil && m.Since == since {
			return m.From
		}
	}
	return ""
}

// MovePlans returns the primary's.
func (o Overview) MovePlans() []MovePlan {
	if o.Primary == nil {
		return nil
	}
	return o.Replicas[*o.Primary].MovePlans
}

// MoveCalledOff reports whether a replica's move, and any later one, has been called off.
func (o Overview) MoveCalledOff(index int, since uint64) bool {
	return slices.ContainsFunc(o.MovePlans(), func(p MovePlan) bool { return p.Index == index && p.CalledOff && p.Ends(since) })
}

// learnPlans follows the moves that other operators have asked for, or called off.
func (c *Client) learnPlans(primary *Status) {
	for _, p := range primary.MovePlans {
		if p.Index < 0 || p.Index >= len(c.replicas.homes) {
			continue
		}
		if c.replicas.homes[p.Index].learnPlan(p, primary.Arrived(p.Index).Since) {
			c.moves.Add(1)
		}
	}
}

// learnPlan reports whether a plan is news. arrived is the Since of the replica's last finished move.
func (h *home) learnPlan(p MovePlan, arrived uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	pending := h.former != "" && h.since > arrived
	switch {
	case p.CalledOff && pending && h.since <= p.Since:
		h.address, h.former, h.since, h.calledOff = h.former, "", arrived, p.Since
	case !p.CalledOff && p.Since > max(h.since, h.calledOff):
		if !pending {
			h.former = h.address
		}
		h.address, h.since, h.unmoved = p.Admin, p.Since, true
	default:
		return false
	}
	return true
}
