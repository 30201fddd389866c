package kafkadoor

import (
	"context"
	"sync"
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
	searched, earlier map[wire.KafkaHeir][]progress
}

// A progress says that a parent's partition has no record between a position and a later place.
type progress struct {
	position, clear wire.Place
	blocked         time.Time // when a record was last found to follow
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
		r.searched, r.earlier, rest = map[wire.KafkaHeir][]progress{}, r.searched, 0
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

// serve reports false if the parent does not answer.
func (r *relay) serve(ctx context.Context, heir wire.KafkaHeir, shares []wire.KafkaPlace) bool {
	c, split := &conn{door: r.door, ofDoor: true, identity: edge.Identity{Name: heir.Owner}}, r.door.groups.Now().Map.SplitOf(r.child)
	defer c.splicing.Wait()
	m := &wire.KafkaRequest{Op: wire.KafkaPositions, Shares: uint16(len(shares)), Name: heir.Name, Prefix: heir.Prefix}
	parent := c.try(ctx, split.Parent, m)
	if parent.Result == wire.RetryLater {
		return false
	}
	heir.Next = 0
	known, all := r.earlier[heir], []uint16{}
	if known == nil {
		known = make([]progress, len(shares))
	}
	for share := range m.Shares {
		all = append(all, share)
	}
	searchCtx, cancel := context.WithTimeout(ctx, patience-time.Second)
	defer cancel()
	each(all, func(share uint16) {
		p := partition{source{wire.KafkaTopic{Prefix: heir.Prefix, Shares: m.Shares}, split.Parent}, share}
		switch parent.Result {
		case wire.OK:
			known[share].update(searchCtx, c, p, parent.Items[share].Place, split.At)
		case wire.NotFound: // it will be made at the oldest record
			known[share].update(searchCtx, c, p, wire.Place{}, split.At)
		default: // the name is another reader's there
			known[share] = progress{clear: wire.Place{After: split.At}, position: wire.Place{After: split.At}}
		}
	})
	r.searched[heir], m.Op, m.Serial = known, wire.KafkaPassed, uint64(heir.Made)
	for share, here := range shares {
		if through := known[share].clear.After; through != 0 && through != here.After && (here.After < here.Bound || through < min(here.After, split.At)) {
			m.Items = append(m.Items, wire.KafkaItem{Share: uint16(share), Through: through})
		}
	}
	if len(m.Items) > 0 {
		c.try(ctx, r.child, m)
	}
	return true
}

// update follows a position up to a split. One that has no record before that need never move, so the door looks for its next.
func (g *progress) update(ctx context.Context, c *conn, p partition, position wire.Place, split wire.Commit) {
	if g.position != position {
		*g = progress{position: position, clear: position}
	}
	if made := c.door.groups.Now().Map.SplitOf(p.group); made != nil && position.After != 0 && position.After < made.At {
		return // it waits for its own parent
	}
	if g.clear.After >= split || time.Since(g.blocked) < searchAgainAfter {
		return
	}
	f, ok := c.search(ctx, p, g.clear, wire.Fetch{Onward: true, Until: split})
	if g.clear = f.place; !ok {
		g.clear = position
	} else if f.record {
		g.blocked = time.Now()
	}
}
