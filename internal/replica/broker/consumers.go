package broker

import (
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxConsumers bounds the named positions. One more is refused.
const MaxConsumers = 1024

type consumers struct {
	list []consumer // by name
	// prefixes are those of list in order, less any that extends another.
	prefixes []string
}

type consumer struct {
	name, prefix string
	owner        string // the credential that made it, and alone may use it
	position     uint64
	updated      time.Duration
}

func (c *consumers) find(name []byte) (int, bool) {
	i := sort.Search(len(c.list), func(i int) bool { return c.list[i].name >= string(name) })
	return i, i < len(c.list) && c.list[i].name == string(name)
}

func (c *consumers) reindex() {
	all := make([]string, len(c.list))
	for i := range c.list {
		all[i] = c.list[i].prefix
	}
	slices.Sort(all)
	c.prefixes = all[:0]
	for _, p := range all {
		if n := len(c.prefixes); n == 0 || !strings.HasPrefix(p, c.prefixes[n-1]) {
			c.prefixes = append(c.prefixes, p)
		}
	}
}

// covers reports whether any named consumer follows topic.
func (c *consumers) covers(topic []byte) bool {
	i := sort.Search(len(c.prefixes), func(i int) bool { return c.prefixes[i] > string(topic) })
	return i > 0 && hasPrefix(topic, c.prefixes[i-1])
}

// slowest returns the lowest position and its consumer's name.
func (c *consumers) slowest() (position uint64, name string) {
	position = math.MaxUint64
	for i := range c.list {
		if c.list[i].position < position {
			position, name = c.list[i].position, c.list[i].name
		}
	}
	return position, name
}

func (b *Broker) position(out *[]byte) {
	var p wire.Position
	if p.Decode(b.walk.command.Body) != nil {
		b.skip(out)
		return
	}
	a := wire.Positioned{ID: p.ID}
	a.Result, a.Commit = b.movePosition(&p)
	b.fold(xxh3.Hash(p.Name)+uint64(a.Result), a.Commit)
	if out != nil {
		*out = a.Append(*out)
	}
}

func (b *Broker) movePosition(p *wire.Position) (wire.Result, uint64) {
	cmd := &b.walk.command
	i, found := b.consumers.find(p.Name)
	switch {
	case cmd.Denied != 0 || found && b.consumers.list[i].owner != string(cmd.Name):
		return wire.Forbidden, 0
	case p.Op == wire.PositionDelete:
		if found {
			b.dropConsumer(i)
		}
		return wire.OK, 0
	case p.Commit >= b.walk.at:
		return wire.Invalid, 0
	case !found && p.Op == wire.PositionOpen:
		return b.addConsumer(i, p)
	case !found:
		return wire.NotFound, 0
	}
	c := &b.consumers.list[i]
	if c.prefix != string(p.Prefix) {
		return wire.Conflict, c.position
	}
	if p.Op == wire.PositionAdvance {
		c.position, c.updated = max(c.position, p.Commit), b.time
	}
	return wire.OK, c.position
}

func (b *Broker) addConsumer(i int, p *wire.Position) (wire.Result, uint64) {
	floor := &b.retention.floor
	switch {
	case floor.truncates(p.Commit):
		return wire.Truncated, floor.commit
	case len(b.consumers.list) == MaxConsumers:
		return wire.Refused, 0
	}
	// A read after 0 starts wherever the log does, so a position of 0 would hide
	// records lost to an age or size limit. Commit number 1 is never a record.
	position := max(p.Commit, floor.commit, 1)
	b.consumers.list = slices.Insert(b.consumers.list, i, consumer{
		name: string(p.Name), prefix: string(p.Prefix), owner: string(b.walk.command.Name), position: position, updated: b.time,
	})
	b.consumers.reindex()
	return wire.OK, position
}

func (b *Broker) dropConsumer(i int) {
	gone := b.consumers.list[i]
	b.fold(xxh3.HashString(gone.name), b.walk.at)
	b.consumers.list = slices.Delete(b.consumers.list, i, i+1)
	b.consumers.reindex()
	if !b.consumers.covers([]byte(gone.prefix)) {
		// Topics that the sweep took for covered may not be any longer.
		b.retention.sweep = sweep{}
	}
}

// A Consumer describes a named position to an operator.
type Consumer struct {
	Name, Prefix string
	Owner        string // the credential that made it
	Position     uint64
	Idle         time.Duration // since it was made or last advanced
	// Lag is the commit numbers from Position to the latest record of any
	// topic. LagBytes is about how much log that is.
	Lag       uint64
	LagBytes  int64
	Truncated bool // an age or size limit released records beyond Position
}

// Consumers returns the named positions, by name.
func (b *Broker) Consumers() []Consumer {
	list := make([]Consumer, len(b.consumers.list))
	for i, c := range b.consumers.list {
		list[i] = Consumer{
			Name: c.name, Prefix: c.prefix, Owner: c.owner, Position: c.position, Idle: b.time - c.updated,
			Truncated: b.retention.floor.truncates(c.position),
		}
		if c.position < b.lastRecord {
			list[i].Lag, list[i].LagBytes = b.lastRecord-c.position, int64(b.bytes-b.retention.before(c.position).bytes)
		}
	}
	return list
}
