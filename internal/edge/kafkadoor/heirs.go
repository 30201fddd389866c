package kafkadoor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/kafkagroups"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A consumer group's position in a split's child holds the records from before the split, until the group has committed
// them in the parent. This file tells the child how far that has come. It needs no client, and keeps nothing that matters.

const (
	// Between two rounds the door rests for relayEvery, and for relayRest times as long as the last one took, up to longestRest.
	relayEvery  = 500 * time.Millisecond
	relayRest   = 4
	longestRest = 30 * time.Second
	// searchAgainAfter is how long the door takes a record that it has found to be still there.
	searchAgainAfter = time.Minute
)

// A relay serves one child.
type relay struct {
	door  *Door
	child int
	// searched has the shares of each position that this round has met, and earlier those of the last round.
	searched, earlier map[stretch][]progress
}

// A stretch is a position's part of the child's log that one of its ancestors wrote.
type stretch struct {
	wire.KafkaHeir
	group int
}

// A progress says that a parent's partition has no record between the consumer group's position and a later place.
type progress struct {
	position, clear wire.Place
	blocked         time.Time // when a record was last found to follow
	// overtaken says that another kind of reader has gone on in the parent. What that has released may be unread, so no search tells more.
	overtaken bool
}

// relayProgress gives each child its own goroutine, so that a group which is down delays no other.
func (d *Door) relayProgress(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for group := 0; pause(ctx, relayEvery); {
		for layout := d.groups.Now(); group < len(layout.Set); group++ {
			if r := (&relay{door: d, child: group}); layout.Map.SplitOf(group) != nil {
				running.Go(func() { r.run(ctx) })
			}
		}
	}
}

func (r *relay) run(ctx context.Context) {
	for rest := time.Duration(0); pause(ctx, relayEvery+rest); {
		r.searched, r.earlier, rest = map[stretch][]progress{}, r.searched, 0
		if began := time.Now(); len(r.door.latest.Load().topics) > 0 && r.round(ctx) {
			rest = min(relayRest*time.Since(began), longestRest)
		}
	}
}

// round serves each of the child's positions that falls to this door. It reports false if the cluster has not answered.
func (r *relay) round(ctx context.Context) (answered bool) {
	for next := uint64(0); ; {
		ctx, cancel := context.WithTimeout(ctx, patience)
		a := (&conn{door: r.door, ofDoor: true}).try(ctx, r.child, &wire.KafkaRequest{Op: wire.KafkaNextHeir, Shares: 1, Serial: next})
		answered = a.Result == wire.OK
		if a.Heir != nil && r.door.coordinates(kafkagroups.Key{Credential: a.Heir.Owner, Group: a.Heir.Name}) == 0 {
			answered = r.serve(ctx, *a.Heir, a.Items)
		}
		if cancel(); a.Heir == nil || !answered {
			return answered
		}
		next = a.Heir.Next
	}
}

// serve asks the child's ancestors, the first one first, since each has the partitions of its own stretch of the child's log.
// It reports false if one does not answer.
func (r *relay) serve(ctx context.Context, heir wire.KafkaHeir, shares []wire.KafkaPlace) bool {
	c, layout := &conn{door: r.door, ofDoor: true, identity: edge.Identity{Name: heir.Owner}}, r.door.groups.Now().Map
	defer c.splicing.Wait()
	var splits []*wire.GroupSplit
	for s := layout.SplitOf(r.child); s != nil; s = layout.SplitOf(s.Parent) {
		splits = append(splits, s)
	}
	heir.Next = 0
	passed, waits := make([]progress, len(shares)), make([]bool, len(shares))
	for _, split := range slices.Backward(splits) {
		known := r.ask(ctx, c, stretch{heir, split.Parent}, uint16(len(shares)), split.At)
		if known == nil {
			return false
		}
		for share, g := range known {
			if !waits[share] {
				passed[share], waits[share] = g, g.clear.After < split.At
			}
		}
	}
	m := &wire.KafkaRequest{Op: wire.KafkaPassed, Shares: uint16(len(shares)), Name: heir.Name, Prefix: heir.Prefix, Serial: uint64(heir.Made)}
	for share, here := range shares {
		through := passed[share].clear.After
		if passed[share].overtaken && through < here.After {
			continue // the other reader may have read that here
		}
		if through != 0 && through != here.After && (here.After < here.Bound || through < min(here.After, splits[0].At)) {
			m.Items = append(m.Items, wire.KafkaItem{Share: uint16(share), Through: through})
		}
	}
	if len(m.Items) > 0 {
		c.try(ctx, r.child, m)
	}
	return true
}

// ask returns how far each share has come in a stretch that ends at a split, or nil if its group does not answer.
func (r *relay) ask(ctx context.Context, c *conn, s stretch, shares uint16, split wire.Commit) []progress {
	m := &wire.KafkaRequest{Op: wire.KafkaPositions, Shares: shares, Name: s.Name, Prefix: s.Prefix}
	parent := c.try(ctx, s.group, m)
	if parent.Result == wire.RetryLater {
		return nil
	}
	known, all := r.earlier[s], []uint16{}
	if known == nil {
		known = make([]progress, shares)
	}
	for share := range shares {
		all = append(all, share)
	}
	searchCtx, cancel := context.WithTimeout(ctx, patience-time.Second)
	defer cancel()
	var lost atomic.Bool
	each(all, func(share uint16) {
		var stands wire.KafkaPlace
		switch parent.Result {
		case wire.OK:
			stands = parent.Items[share]
		case wire.NotFound: // it will be made at the oldest record
		default: // the name is another reader's there
			stands.After = split
		}
		if known[share].update(searchCtx, c, partition{source{wire.KafkaTopic{Prefix: s.Prefix, Shares: shares}, s.group}, share}, stands, split) {
			lost.Store(true)
		}
	})
	if lost.Load() { // perhaps because another kind of reader has only just released those records
		again := c.try(ctx, s.group, m)
		if again.Result != parent.Result {
			return nil
		}
		for share, stands := range again.Items {
			if stands.Bound > stands.After {
				known[share] = progress{}
			}
		}
	}
	r.searched[s] = known
	return known
}

// update follows a share up to a split. One that has no record before that need never move, so the door looks for its next.
// It reports whether that search has passed over records that are gone.
func (g *progress) update(ctx context.Context, c *conn, p partition, stands wire.KafkaPlace, split wire.Commit) (lost bool) {
	position := stands.Place
	if made := c.door.groups.Now().Map.SplitOf(p.group); made != nil && position.After < made.At {
		position = wire.Place{After: made.At}
	}
	if overtaken := stands.Bound > position.After; g.position != position || g.overtaken != overtaken {
		*g = progress{position: position, clear: position, overtaken: overtaken}
	}
	if g.overtaken || g.clear.After >= split || time.Since(g.blocked) < searchAgainAfter {
		return false
	}
	f, ok := c.search(ctx, p, g.clear, wire.Fetch{Onward: true, Until: split})
	if g.clear = f.place; !ok {
		g.clear = position
	} else if f.record {
		g.blocked = time.Now()
	}
	return f.lost
}
