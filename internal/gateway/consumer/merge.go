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

// A Merge is a consumer of all a cluster's groups: a Core for each, and one cursor over them.
// Unless it starts from a cursor it begins with one Core, and makes the others when an edge says
// that there are several groups, or that one has split (grow.go). After each event the host polls every Core, and then calls Step.
type Merge struct {
	config Config
	// takesCursor says that its owner can do without a single commit number.
	takesCursor bool
	parts       []*part
	progress    cursor.Merge
	started     bool
	open        bool          // the reading may begin
	openBy      time.Duration // when it may, though a group has not answered; 0 until one has
	turn        int
	placing     sincePlacing
	claims      int // of its share, after the first: see claim.go
	err         error
	ended       error // of the reading alone

	layout int // see Layout
	// These are for startOver.
	leaving bool
	lost    wire.Commit // see reopening
	left    clusters
}

// A part is one group's Core, and what the Merge knows of it.
type part struct {
	*Core
	settled bool // it has been told that every group has the position
	placed  bool // its place in the cursor is from an answer, and so takes account of Config.Since

	kept
}

// NewMerge returns a consumer that starts at a place in each group, or with none as
// config says. It does nothing until Start, Operate or Commit.
func NewMerge(config Config, after []wire.Place, takesCursor bool) *Merge {
	config.met, config.told = new(clusters), new(told)
	if len(after) == 0 {
		after = make([]wire.Place, 1)
	}
	m := &Merge{config: config, takesCursor: takesCursor, progress: cursor.NewMerge(cursor.Cursor{Cluster: config.Cluster, Groups: after})}
	m.divide()
	return m
}

// divide makes a new Core for each place of the cursor.
func (m *Merge) divide() {
	m.parts = nil
	m.layout++
	for group, place := range m.progress.Groups {
		config := m.config
		config.SetStart(place)
		m.assign(&config, group)
		core := New(config)
		if core.tracks[0].rewound = len(m.left) > 0; group == 0 {
			core.tracks[0].lost = m.lost
		}
		m.parts = append(m.parts, &part{Core: core})
	}
	m.awaitOpening()
	if m.started {
		m.Start()
	}
}

// assign makes a configuration that of one of the known groups.
func (m *Merge) assign(config *Config, group int) {
	count := m.progress.Known().Count
	if count > 1 || m.takesCursor && !config.Gateway {
		config.Group = wire.Choose{Index: uint8(group), Count: count}
	}
	if count >= manyGroups {
		config.StretchBytes = 0
	}
}

// awaitOpening keeps a named reader of several groups from reading, until watchOpening lets it.
func (m *Merge) awaitOpening() {
	m.open = len(m.parts) == 1 || m.config.Name == ""
	for _, p := range m.parts {
		p.tracks[0].claiming = !m.open && m.config.Claim.Holder != 0
	}
}

// Groups returns how many Cores there are now.
func (m *Merge) Groups() int { return len(m.parts) }

// Layout changes whenever there are new Cores. An operation that was given to the earlier ones must then be repeated.
func (m *Merge) Layout() int { return m.layout }

// Abandon is Core.Abandon, for an operation of each group.
func (m *Merge) Abandon(ops ...*Operation) {
	for group, op := range ops[:min(len(ops), len(m.parts))] {
		m.parts[group].Abandon(op)
	}
}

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
	if m.regroup(now) {
		return true, Never
	}
	m.progress.Widen(m.readFor(m.oldestPart()))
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
	m.watchFirstAnswer(now)
	if !m.open && m.openBy != 0 {
		deadline = min(deadline, m.openBy)
	}
	if m.placing.by > now && !m.placing.done {
		deadline = min(deadline, m.placing.by)
	}
	for _, p := range m.parts {
		if due := p.tracks[0].recheckBy; due > now {
			deadline = min(deadline, due)
		}
	}
	m.spreadFence()
	return again, deadline
}

// spreadFence ends the work in every group once one of several has fenced the reader. It must not go on to open the share in a group
// that was stopped, and fence its successor. Nor may it take a child's batches, which follow those that the parent's fence has discarded.
func (m *Merge) spreadFence() {
	for _, p := range m.parts {
		if err := p.tracks[0].err; len(m.parts) > 1 && m.err == nil && errors.Is(err, ErrFenced) {
			m.fail(err)
		}
	}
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
	m.spreadFence()
	if err = cmp.Or(m.err, m.ended); err != nil {
		return Batch{}, 0, false, err
	}
	if !m.placeAtSince(now) {
		return Batch{}, 0, false, nil
	}
	turns := len(m.parts)
	if oldest := m.oldestPart(); m.readFor(oldest) < len(m.parts) {
		m.turn, turns = slices.Index(m.parts, oldest)+len(m.parts)-1, 1
	}
	for range turns {
		m.turn = (m.turn + 1) % len(m.parts)
		p := m.parts[m.turn]
		if turns > 1 && m.yields(now, p) {
			continue
		}
		err = p.tracks[0].err
		if m.open {
			batch, ok, err = p.Take(now)
		}
		if err != nil {
			addCursor(err, m.Cursor(p.tracks[0].config.Cluster), m.turn)
			m.ended = m.inGroup(m.turn, err)
			return Batch{}, 0, false, m.ended
		}
		if ok {
			m.placing.tell(&batch)
			p.placed = true
			m.progress.Widen(batch.groups)
			m.progress.Cluster, m.progress.Groups[m.turn] = p.tracks[0].config.Cluster, batch.Place()
			batch.CaughtUp = batch.CaughtUp && batch.groups == len(m.parts) && m.progress.End(m.turn)
			return batch, m.turn, true, nil
		}
		if m.progress.Awaits(m.turn) && now < p.tracks[0].recheckBy {
			m.turn += len(m.parts) - 1 // it keeps its turn
			break
		}
	}
	return Batch{}, 0, false, nil
}

// Awaited returns the groups that have yet to say that they have caught up.
func (m *Merge) Awaited() (groups []int) {
	for group := range m.parts {
		if m.progress.Awaits(group) {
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

// Writer returns the group that stored the records of a batch that Take has given.
func (m *Merge) Writer(group int, batch *Batch) int { return m.progress.Writer(group, &batch.Delivery) }

// Cursor returns Place as a cursor of a cluster. That has the time at which the reading began, if a group has yet to say where that lies.
func (m *Merge) Cursor(cluster *[16]byte) cursor.Cursor {
	c := cursor.Cursor{Cluster: cluster, Groups: m.Place()}
	if slices.ContainsFunc(m.parts, func(p *part) bool { return !p.placed }) {
		c.Since = m.config.Since
	}
	return c
}

// Place returns the place after the batches that have been taken. Just after a split, it may lack the new group.
func (m *Merge) Place() []wire.Place {
	place := slices.Clone(m.progress.Groups)
	if len(place) < len(m.parts) {
		return place // a named position that has been found since says nothing of the groups that it lacks
	}
	for group := range place {
		if first := m.parts[group].tracks[0]; place[group].After == 0 && first.config.byName() {
			place[group] = first.named
		}
	}
	return place
}
