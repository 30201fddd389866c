package consumer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// When a group splits, the new group has all that the old one had, named positions and their holders too. An edge passes on
// no answer about a position from after the split until the consumer knows of it. So all that the old group's Core has been told
// holds in the new group, whose Core begins as a copy. It does not open the position again, which could undo a deletion or fence a successor.

// errRegrouped is why a consumer leaves an edge, once it knows of more groups than it chose from.
var errRegrouped = errors.New("the cluster has more groups")

// fewerGroups counts the edges in a row that have known of fewer groups than the consumer.
type fewerGroups struct {
	deniers     int
	deniedSince time.Duration
}

func (l *track) groupCount() int { return max(1, int(l.config.Group.Count)) }

// toldGroups takes a wire.Groups frame. After an error the connection is of no more use.
func (l *track) toldGroups(body []byte) error {
	var m wire.Groups
	if err := m.Decode(body); err != nil {
		return err
	}
	told, count := l.config.told, max(1, int(m.Count))
	switch {
	case l.stranger != nil:
		return l.metStranger(*l.stranger, m)
	case !l.greeted:
		return fmt.Errorf("%w: groups before the greeting", wire.ErrMalformed)
	case told == nil && count != l.groupCount():
		l.fail(ErrGroups)
		return ErrGroups
	case told == nil:
		return nil
	case told.hear(*l.config.Cluster, m) || count > l.groupCount():
		return errRegrouped
	case count == l.groupCount():
		return nil
	}
	// This edge may have yet to hear of a split. It is believed only if no other has told of more groups.
	if l.deniers++; l.deniers == 1 {
		l.deniedSince = l.now
	}
	if int(told.Count) < l.groupCount() && l.deniers >= l.config.Edges && l.now >= l.deniedSince+stoppedAfter {
		l.fail(fmt.Errorf("%w: it is of %d groups, and this one has %d", ErrOtherCluster, l.groupCount(), count))
	}
	return fmt.Errorf("the edge knows of %d groups, not %d", count, l.groupCount())
}

// told is the most groups that any edge has told a consumer of.
type told struct {
	wire.Groups
	cluster [16]byte
	// undone says that the consumer has gone on in another cluster, which lacks one of those splits. Only one that goes by its name does.
	undone bool
}

func (t *told) hear(cluster [16]byte, groups wire.Groups) (undone bool) {
	splits := len(t.Origins)
	switch {
	case cluster != t.cluster && !slices.Equal(t.Origins, groups.Origins[:min(splits, len(groups.Origins))]):
		t.undone = true
	case groups.Count >= t.Count:
		t.Groups, t.cluster = groups, cluster
	}
	return t.undone
}

// startOver has the consumer begin again at its named positions, once its Cores have left their edges.
func (m *Merge) startOver(now time.Duration) {
	if first := m.parts[0].tracks[0]; !m.leaving {
		m.leaving, m.lost = true, max(first.witness.After, first.at.After)
		for _, p := range m.parts {
			p.suspend(now)
			p.tracks[0].resume = now + stoppedAfter
		}
		return
	}
	if !m.config.SkipUnread { // the records above the restored position are owed, however old
		m.config.Since = 0
	}
	m.left.add(m.config.told.cluster)
	m.leaving, m.openBy, m.config.told = false, 0, new(told)
	m.progress = cursor.NewMerge(cursor.Cursor{Groups: make([]wire.Place, 1)})
	m.divide()
}

// regroup acts on what edges have said of the groups, and reports whether there are new Cores.
func (m *Merge) regroup(now time.Duration) bool {
	if m.config.told.undone && m.err == nil {
		m.startOver(now)
		return true
	}
	told, had := m.config.told.Groups, len(m.parts)
	if known := m.progress.Known(); m.err != nil || told.Count < known.Count || told.Count == known.Count && len(told.Origins) <= len(known.Origins) {
		return false
	}
	if !m.takesCursor {
		m.fail(fmt.Errorf("%w: it has %d", ErrGroups, told.Count))
		return false
	}
	switch err := m.progress.Learn(told); {
	case err != nil:
		m.fail(fmt.Errorf("%w: %w", ErrOtherCluster, err))
	case had < told.Roots():
		m.divide()
	case had < int(told.Count):
		m.grow(now, told)
	}
	return len(m.parts) > had
}

// grow gives each group that a split has made a Core. All connect anew, since a connection is for one number of groups.
func (m *Merge) grow(now time.Duration, groups wire.Groups) {
	unopened := len(m.parts) == 1 && !m.parts[0].tracks[0].opened
	m.progress.Groups = m.Place()
	m.layout++
	for _, p := range m.parts {
		p.suspend(now)
	}
	m.parts = cursor.Grow(m.parts, groups, func(parent *part, origin wire.Origin, _ int) *part {
		return &part{Core: parent.Core.heir(origin), placed: parent.placed, kept: parent.kept.heir(origin)}
	})
	for group, p := range m.parts {
		for _, l := range p.tracks {
			if l != nil {
				m.assign(&l.config, group)
			}
		}
	}
	if unopened {
		m.awaitOpening()
	}
}

// suspend gives up the stretches and the connections. The first track keeps the batches that it has.
func (c *Core) suspend(now time.Duration) {
	if len(c.open) > 0 {
		c.rejoin(now)
	}
	for _, l := range c.tracks {
		if l != nil {
			l.leave(now, errRegrouped)
			l.failures, l.resume = 0, now
		}
	}
}

// heir returns the Core for a group that has split from c's. It reads on from the end of the batches that c has.
func (c *Core) heir(origin wire.Origin) *Core {
	l := *c.tracks[0]
	l.effects, l.batches, l.operations, l.sleeper, l.doubts = Effects{}, nil, nil, nil, false
	l.config.SetStart(cursor.Inherit(l.config.start(), origin))
	l.at.Place, l.named, l.witness = cursor.Inherit(l.at.Place, origin), cursor.Inherit(l.named, origin), cursor.Inherit(l.witness, origin)
	l.suspects, l.believe, l.reopen = false, nil, nil
	// The owner repeats its own operations. Those that the reading waits for are the track's.
	for _, op := range c.tracks[0].operations {
		if reopens := op == c.tracks[0].reopen; op.places || reopens {
			own := &Operation{Op: op.Op, places: op.places, unlessMoved: op.unlessMoved}
			own.SetPlace(cursor.Inherit(op.place(), origin))
			if l.operations = append(l.operations, own); reopens {
				l.reopen = own
			}
		}
	}
	return &Core{tracks: [Tracks]*track{&l}, given: givenViews{l.at.Place}}
}

// heir returns what must be kept for a group that has split from k's.
func (k *kept) heir(origin wire.Origin) kept {
	return kept{wanted: cursor.Inherit(k.wanted, origin), stored: cursor.Inherit(k.stored, origin), cluster: k.cluster, refusal: k.refusal, awaited: k.awaited}
}

// oldestPart returns the part whose next batch was read for the fewest groups. A batch from before a split
// has records of the new group's gateways, and must be taken before any that the new group serves.
func (m *Merge) oldestPart() *part {
	return slices.MinFunc(m.parts, func(a, b *part) int { return m.readFor(a) - m.readFor(b) })
}

func (m *Merge) readFor(p *part) (groups int) {
	if batches := p.tracks[0].batches; len(batches) > 0 {
		return batches[0].groups
	}
	return len(m.parts)
}
