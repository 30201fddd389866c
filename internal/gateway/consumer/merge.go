package consumer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// stoppedAfter is how long a commit, or the first batch, waits for one group before it goes on without it.
	stoppedAfter = 2 * time.Second
	// From manyGroups on, their connections carry enough without stretches.
	manyGroups = 4
)

// ErrGroups refuses a reader that would see only one of the cluster's groups.
var ErrGroups = errors.New("the cluster has several groups, and this reader does not take a cursor")

// ErrFenced ends the reading of a share.
var ErrFenced = errors.New("another reader has taken this share, or its name has been deleted")

// A groupsError says that the cluster has another number of groups than the Core was made for.
type groupsError struct{ count int }

func (e *groupsError) Error() string { return fmt.Sprintf("the cluster has %d groups", e.count) }

// A Merge is a consumer of all a cluster's groups: a Core for each, and one cursor over them.
// Unless it starts from a cursor it begins with one Core, and makes the others when an edge says
// that there are several groups. After each event the host polls every Core, and then calls Step.
type Merge struct {
	config Config
	// takesCursor says that its owner can do without a single commit number.
	takesCursor bool
	parts       []*part
	started     bool
	open        bool          // the reading may begin
	openBy      time.Duration // when it may, though a group has not answered; 0 until one has
	turn        int
	claims      int // of its share, after the first: see claim.go
	err         error
	ended       error // of the reading alone
}

// A part is one group's Core, and what the Merge knows of it.
type part struct {
	*Core
	place    wire.Place // after the last batch that was taken
	taken    bool       // there has been one
	caughtUp bool       // it has said so since the Merge last did
	settled  bool       // it has been told that every group has the position

	kept
}

// NewMerge returns a consumer that starts at a place in each group, or with none as
// config says. It does nothing until Start, Operate or Commit.
func NewMerge(config Config, after []wire.Place, takesCursor bool) *Merge {
	config.met = new(clusters)
	m := &Merge{config: config, takesCursor: takesCursor}
	if len(after) == 0 {
		after = make([]wire.Place, 1)
	}
	m.divide(after)
	return m
}

func (m *Merge) divide(after []wire.Place) {
	m.parts = nil
	for group, place := range after {
		config := m.config
		config.SetStart(place)
		if len(after) > 1 {
			config.Group = wire.Choose{Index: uint8(group), Count: uint8(len(after))}
		}
		if len(after) >= manyGroups {
			config.StretchBytes = 0
		}
		core := New(config)
		core.tracks[0].claiming = len(after) > 1 && config.Claim.Holder != 0
		m.parts = append(m.parts, &part{Core: core, place: place})
	}
	m.open = len(after) == 1 || m.config.Name == ""
	if m.started {
		m.Start()
	}
}

// Groups returns how many Cores there are now.
func (m *Merge) Groups() int { return len(m.parts) }

// Core returns a group's Core, for the host to poll and to tell of its connections.
func (m *Merge) Core(group int) *Core { return m.parts[group].Core }

// Start begins the reading. It may be repeated.
func (m *Merge) Start() {
	m.started = true
	for _, p := range m.parts {
		p.Start()
	}
}

// Step does what the Cores' progress allows. It reports whether they must be polled again, and
// when a caller of Take or Committed must next look. Any Core that it replaces has no connection.
func (m *Merge) Step(now time.Duration) (again bool, deadline time.Duration) {
	if m.regroup() {
		return true, Never
	}
	deadline = Never
	for _, p := range m.parts {
		again = p.store(now) || again
		deadline = min(deadline, p.deadline(now))
	}
	if len(m.parts) == 1 {
		return again, deadline
	}
	again = m.watchOpening(now) || again
	again = m.watchClaim() || again
	if !m.open && m.openBy != 0 {
		deadline = min(deadline, m.openBy)
	}
	for _, p := range m.parts {
		if due := p.tracks[0].recheckBy; due > now {
			deadline = min(deadline, due)
		}
		// It must not go on to open the share in a group that was stopped, and fence its successor.
		if err := p.tracks[0].err; errors.Is(err, ErrFenced) && m.err == nil {
			m.fail(err)
		}
	}
	return again, deadline
}

// regroup acts on an edge's word that the number of groups is another, and reports whether it made new Cores.
func (m *Merge) regroup() bool {
	i := slices.IndexFunc(m.parts, func(p *part) bool { return p.tracks[0].groups != 0 })
	if i < 0 || m.err != nil {
		return false
	}
	first, count := m.parts[0], m.parts[i].tracks[0].groups
	switch {
	case !m.takesCursor:
		m.fail(fmt.Errorf("%w: it has %d", ErrGroups, count))
	case len(m.parts) > 1 || first.place.After != 0:
		m.fail(fmt.Errorf("%w: it is of %d groups, and this one has %d", ErrOtherCluster, len(m.parts), count))
	default:
		m.divide(make([]wire.Place, count))
		return true
	}
	return false
}

func (m *Merge) fail(err error) {
	m.err = err
	for _, p := range m.parts {
		p.Fail(err)
	}
}

// Err returns the error that has ended all the Merge's work, if there is one.
func (m *Merge) Err() error { return m.err }

// watchOpening lets the reading begin once every group has the named position. Until then a group
// that lacks it could release the records that its owner takes to be held. The groups are then
// told, so that a later run need not wait for one that has stopped. Such a run still waits
// a little for the others, since its cursors must say where the name stands in each, and any may refuse its share.
func (m *Merge) watchOpening(now time.Duration) (again bool) {
	all := true
	for _, p := range m.parts {
		all = all && p.tracks[0].opened
		if p.tracks[0].everywhere && m.openBy == 0 {
			m.openBy = now + stoppedAfter
		}
	}
	m.open = m.open || m.openBy != 0 && (now >= m.openBy || !m.config.byName() && m.config.Claim.Holder == 0)
	if !all || m.err != nil {
		return false
	}
	m.open = true
	for _, p := range m.parts {
		if !p.settled && !p.tracks[0].everywhere {
			p.settled, again = true, true
			p.Operate(&Operation{Op: wire.PositionSettle})
		}
	}
	return again
}

// Take returns the next batch of any group, if there is one, or else why there will be no more.
// The batch says that it has caught up only when every group has said so.
func (m *Merge) Take(now time.Duration) (batch Batch, group int, ok bool, err error) {
	if err = cmp.Or(m.err, m.ended); err != nil {
		return Batch{}, 0, false, err
	}
	for range m.parts {
		m.turn = (m.turn + 1) % len(m.parts)
		p := m.parts[m.turn]
		err = p.tracks[0].err
		if m.open {
			batch, ok, err = p.Take(now)
		}
		if err != nil {
			addCursor(err, cursor.Cursor{Cluster: p.tracks[0].config.Cluster, Groups: m.Place()}, m.turn)
			m.ended = m.inGroup(m.turn, err)
			return Batch{}, 0, false, m.ended
		}
		if ok {
			p.place, p.taken, p.caughtUp = batch.Place(), true, p.caughtUp || batch.CaughtUp
			batch.CaughtUp = m.allCaughtUp()
			return batch, m.turn, true, nil
		}
		if !p.caughtUp && now < p.tracks[0].recheckBy {
			m.turn += len(m.parts) - 1 // it keeps its turn
			break
		}
	}
	return Batch{}, 0, false, nil
}

func (m *Merge) allCaughtUp() bool {
	if slices.ContainsFunc(m.parts, func(p *part) bool { return !p.caughtUp }) {
		return false
	}
	for _, p := range m.parts {
		p.caughtUp = false
	}
	return true
}

// Awaited returns the groups that have yet to say that they have caught up.
func (m *Merge) Awaited() (groups []int) {
	for group, p := range m.parts {
		if !p.caughtUp {
			groups = append(groups, group)
		}
	}
	return groups
}

// inGroup says which group an error is of, if there are several.
func (m *Merge) inGroup(group int, err error) error {
	if len(m.parts) == 1 {
		return err
	}
	return fmt.Errorf("group %d: %w", group, err)
}

// Place returns, for each group, the place after the batches that have been taken.
func (m *Merge) Place() []wire.Place {
	place := make([]wire.Place, len(m.parts))
	for group, p := range m.parts {
		place[group] = p.place
		if first := p.tracks[0]; !p.taken && first.config.byName() {
			place[group] = first.named
		}
	}
	return place
}
