package kafkadoor

import (
	"cmp"
	"context"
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
)

// A catalog is what the door knows of topics and of other doors. It never changes.
type catalog struct {
	sum      uint64
	topics   []wire.KafkaTopic // by name
	doors    []listedDoor      // by edge
	from     int               // the group that sent it
	heard    time.Time
	replaced chan struct{} // closed when there is a later one
}

type listedDoor struct {
	wire.KafkaDoor
	misses int
}

func (c *catalog) cutOff() bool { return time.Since(c.heard) > cutOffAfter || len(c.doors) == 0 }

func (c *catalog) topic(name string) (wire.KafkaTopic, bool) {
	at, found := slices.BinarySearchFunc(c.topics, name, func(t wire.KafkaTopic, name string) int { return strings.Compare(t.Name, name) })
	if !found {
		return wire.KafkaTopic{}, false
	}
	return c.topics[at], true
}

// doorOf returns the door that is to serve something. Edges that know the same doors agree, and the loss of a door moves only what it had.
func (c *catalog) doorOf(names ...string) (best wire.KafkaDoor) {
	subject, highest := strings.Join(names, "\x00"), uint64(0)
	for _, d := range c.doors {
		if weight := xxh3.HashStringSeed(subject, uint64(d.Edge)); weight >= highest {
			best, highest = d.KafkaDoor, weight
		}
	}
	return best
}

// catalogs implements links.Kafka.
type catalogs struct {
	self   atomic.Pointer[wire.KafkaDoor] // nil until the door opens
	latest atomic.Pointer[catalog]
	taking sync.Mutex
}

// AppendHello implements links.Kafka.
func (cs *catalogs) AppendHello(frames []byte) []byte {
	if self := cs.self.Load(); self != nil {
		return (&wire.KafkaHello{Door: *self, Sum: cs.latest.Load().sum}).Append(frames)
	}
	return frames
}

// TakeCatalog implements links.Kafka.
func (cs *catalogs) TakeCatalog(group int, body []byte) error {
	var m wire.KafkaCatalog
	if err := m.Decode(body); err != nil {
		return err
	}
	cs.taking.Lock()
	defer cs.taking.Unlock()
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
			next.doors = append(next.doors, listedDoor{d.KafkaDoor, d.misses + 1})
		}
	}
	slices.SortStableFunc(next.doors, func(a, b listedDoor) int { return cmp.Compare(a.Edge, b.Edge) })
	next.doors = slices.CompactFunc(next.doors, func(a, b listedDoor) bool { return a.Edge == b.Edge })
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

// coordinates returns 0 if this door is a consumer group's coordinator.
func (cs *catalogs) coordinates(key kafkagroups.Key) kafka.Code {
	if c := cs.latest.Load(); c.cutOff() || c.doorOf(key.Credential, key.Group).Edge != cs.self.Load().Edge {
		return kafka.NotCoordinator
	}
	return 0
}
