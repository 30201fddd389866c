package kafkadoor

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/edge/kafkagroups"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// The door follows the catalogs of the lowest group that has sent one within otherGroupAfter.
	otherGroupAfter = 2 * time.Second
	// After cutOffAfter without a catalog, the door sends its clients away, so that they try other edges.
	cutOffAfter = 5 * time.Second
	// Another door counts as open until more than so many catalogs in a row lack it. A new primary may have yet to hear of it.
	maxMisses = 4
	// A door reaches a group if it has had a catalog from that within reachedWithin.
	reachedWithin = time.Second
	// A door gives up a group's work once other doors have reached that group for handOverAfter, while it has not.
	// Doors notice a change of primary at slightly different times, and that must move no consumer group.
	handOverAfter = 2 * time.Second
	// A group that has sent no catalog for downAfter is left out of new assignments. A change of primary is shorter.
	downAfter = 3 * time.Second
	// A door that has been absent for longer than returnsWithin is taken to have been removed.
	returnsWithin = time.Hour
	// absentOffset is added to an absent door's id. Sarama keeps to its coordinator for as long as that id is listed.
	absentOffset = 1_000_000
)

// A catalog is what the door knows of topics and of other doors. It never changes.
type catalog struct {
	sum      uint64
	topics   []wire.KafkaTopic // by name
	doors    []listedDoor      // by edge
	from     int               // the group that sent it
	heard    time.Time
	absent   wire.KafkaDoor // the last door to leave the list,
	absentAt time.Time      // and when
	replaced chan struct{}  // closed when there is a later one
}

type listedDoor struct {
	wire.KafkaDoor
	misses int
	// behindSince is when it began to reach fewer groups than all doors together, or zero if it does not.
	behindSince time.Time
	// lacks has a bit for each group whose work it has given up.
	lacks uint64
}

func (c *catalog) cutOff() bool { return time.Since(c.heard) > cutOffAfter || len(c.doors) == 0 }

func (c *catalog) topic(name string) (wire.KafkaTopic, bool) {
	at, found := slices.BinarySearchFunc(c.topics, name, func(t wire.KafkaTopic, name string) int { return strings.Compare(t.Name, name) })
	if !found {
		return wire.KafkaTopic{}, false
	}
	return c.topics[at], true
}

// brokers returns the doors that a client is told of. The Java client forgets its bootstrap servers, and asks again only after an error.
// If it knew a single door it would stop with that, though the other had returned, as in a rolling restart of two edges.
// Other clients are not told of an absent door, since they would wait for its machine, which may be off.
func (c *catalog) brokers(java bool) []listedDoor {
	if java && len(c.doors) == 1 && c.doors[0].Edge != c.absent.Edge && c.heard.Sub(c.absentAt) < returnsWithin {
		absent := c.absent
		absent.Edge += absentOffset
		return []listedDoor{c.doors[0], {KafkaDoor: absent}}
	}
	return c.doors
}

// doorOf returns the door that is to serve something: one of those that lack the fewest of the groups which it needs.
// Edges that know the same doors agree, and the loss of a door moves only what it had.
func (c *catalog) doorOf(needs uint64, names ...string) (best wire.KafkaDoor) {
	subject, fewest, highest := strings.Join(names, "\x00"), math.MaxInt, uint64(0)
	for _, d := range c.doors {
		lacking, weight := bits.OnesCount64(d.lacks&needs), xxh3.HashStringSeed(subject, uint64(d.Edge))
		if lacking < fewest || lacking == fewest && weight >= highest {
			best, fewest, highest = d.KafkaDoor, lacking, weight
		}
	}
	return best
}

// coordinatorOf returns the door of a consumer group, which has offsets in every group of the cluster.
func (c *catalog) coordinatorOf(key kafkagroups.Key) wire.KafkaDoor {
	return c.doorOf(math.MaxUint64, key.Credential, key.Group)
}

// compareDoors completes a new catalog with what each door lacks, and with the last to leave.
func (c *catalog) compareDoors(old *catalog) {
	c.absent, c.absentAt = old.absent, old.absentAt
	for _, d := range old.doors {
		if c.door(d.Edge) == (listedDoor{}) {
			c.absent, c.absentAt = d.KafkaDoor, c.heard
		}
	}
	var reached uint64
	for _, d := range c.doors {
		reached |= d.Reaches
	}
	for i := range c.doors {
		if d := &c.doors[i]; d.Reaches != reached {
			d.behindSince = cmp.Or(old.door(d.Edge).behindSince, c.heard)
			if c.heard.Sub(d.behindSince) >= handOverAfter {
				d.lacks = reached &^ d.Reaches
			}
		}
	}
}

// door returns an edge's, or zero if that is not listed.
func (c *catalog) door(edge int32) listedDoor {
	if at, found := slices.BinarySearchFunc(c.doors, edge, func(d listedDoor, edge int32) int { return cmp.Compare(d.Edge, edge) }); found {
		return c.doors[at]
	}
	return listedDoor{}
}

// catalogs implements links.Kafka.
type catalogs struct {
	self   atomic.Pointer[wire.KafkaDoor] // nil until the door opens
	latest atomic.Pointer[catalog]

	taking  sync.Mutex
	heardAt [wire.MaxGroups]time.Time // when each group's last catalog came
}

// AppendHello implements links.Kafka.
func (cs *catalogs) AppendHello(frames []byte) []byte {
	self := cs.self.Load()
	if self == nil {
		return frames
	}
	hello := wire.KafkaHello{Door: *self, Sum: cs.latest.Load().sum}
	cs.taking.Lock()
	defer cs.taking.Unlock()
	recent := time.Now().Add(-reachedWithin)
	for group, at := range &cs.heardAt {
		if at.After(recent) {
			hello.Door.Reaches |= 1 << group
		}
	}
	return hello.Append(frames)
}

// TakeCatalog implements links.Kafka.
func (cs *catalogs) TakeCatalog(group int, body []byte) error {
	var m wire.KafkaCatalog
	if err := m.Decode(body); err != nil {
		return err
	}
	cs.taking.Lock()
	defer cs.taking.Unlock()
	cs.heardAt[group] = time.Now()
	old := cs.latest.Load()
	if group > old.from && time.Since(old.heard) < otherGroupAfter || m.Same && m.Sum != old.sum {
		return nil
	}
	next := &catalog{sum: m.Sum, topics: m.Topics, from: group, heard: time.Now(), replaced: make(chan struct{})}
	if m.Same {
		next.topics = old.topics
	}
	for _, d := range m.Doors {
		next.doors = append(next.doors, listedDoor{KafkaDoor: d})
	}
	for _, d := range old.doors {
		if d.misses < maxMisses {
			next.doors = append(next.doors, listedDoor{KafkaDoor: d.KafkaDoor, misses: d.misses + 1})
		}
	}
	slices.SortStableFunc(next.doors, func(a, b listedDoor) int { return cmp.Compare(a.Edge, b.Edge) })
	next.doors = slices.CompactFunc(next.doors, func(a, b listedDoor) bool { return a.Edge == b.Edge })
	next.compareDoors(old)
	cs.latest.Store(next)
	close(old.replaced)
	return nil
}

// refresh waits for a catalog that was made after the call. The first to arrive may have been on its way.
func (cs *catalogs) refresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for range 2 {
		select {
		case <-cs.latest.Load().replaced:
		case <-ctx.Done():
		}
	}
}

// outage returns the groups that have sent no catalog for downAfter.
func (cs *catalogs) outage() (o kafkagroups.Outage) {
	cs.taking.Lock()
	defer cs.taking.Unlock()
	for group, at := range &cs.heardAt {
		if time.Since(at) > downAfter {
			o.Down |= 1 << group
		}
	}
	o.GroupOf = func(topic string, partition int32) uint64 {
		if t, known := cs.latest.Load().topic(topic); known {
			return 1 << (uint32(partition) / uint32(t.Shares))
		}
		return 0
	}
	return o
}

// hasHandedOver reports whether this door has given up a group's partitions.
func (cs *catalogs) hasHandedOver(group int) bool {
	return cs.latest.Load().door(cs.self.Load().Edge).lacks>>group&1 == 1
}

// coordinates returns 0 if this door is a consumer group's coordinator.
func (cs *catalogs) coordinates(key kafkagroups.Key) kafka.Code {
	if c := cs.latest.Load(); c.cutOff() || c.coordinatorOf(key).Edge != cs.self.Load().Edge {
		return kafka.NotCoordinator
	}
	return 0
}
