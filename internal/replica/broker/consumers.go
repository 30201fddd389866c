package broker

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A consumerName names a position. A gateway's names are its own, so that no
// other credential can take them first; all other credentials share theirs.
type consumerName struct {
	gateway string // empty for a shared name
	name    string
}

func (a consumerName) compare(b consumerName) int {
	return cmp.Or(strings.Compare(a.gateway, b.gateway), strings.Compare(a.name, b.name))
}

type consumer struct {
	consumerName
	prefix   string
	owner    string // the credential that made it, and alone may use it; empty in a free element
	position uint64
	updated  time.Duration
	created  uint64 // a commit number; 0 if it was made in format 1
}

// consumers holds the named positions. No operation's cost grows faster than the
// logarithm of their number.
type consumers struct {
	pool   flat.Pool[consumer]
	byName map[consumerName]flat.Ref
	owned  map[string]int // how many each owner has

	order []flat.Ref // a heap, slowest first
	place []int32    // in order, of element i+1

	prefixes map[string]int           // how many follow each
	lengths  [wire.MaxTopic + 1]int32 // how many of those prefixes have each length
}

func (c *consumers) len() int { return len(c.order) }

func (c *consumers) add(v consumer) {
	if c.byName == nil {
		c.byName, c.owned, c.prefixes = map[consumerName]flat.Ref{}, map[string]int{}, map[string]int{}
	}
	ref := c.pool.Alloc()
	*c.pool.Edit(ref), c.byName[v.consumerName] = v, ref
	if int(ref) > len(c.place) {
		c.place = append(c.place, 0)
	}
	c.owned[v.owner]++
	c.prefixes[v.prefix]++
	c.lengths[len(v.prefix)]++
	heap.Push(slowestFirst{c}, ref)
}

func (c *consumers) remove(ref flat.Ref) {
	heap.Remove(slowestFirst{c}, int(c.place[ref-1]))
	v := c.pool.Edit(ref)
	delete(c.byName, v.consumerName)
	uncount(c.owned, v.owner)
	uncount(c.prefixes, v.prefix)
	c.lengths[len(v.prefix)]--
	*v = consumer{}
	c.pool.Free(ref)
}

func uncount(counts map[string]int, key string) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

func (c *consumers) advance(ref flat.Ref, position uint64, now time.Duration) {
	v := c.pool.Edit(ref)
	v.position, v.updated = max(v.position, position), now
	heap.Fix(slowestFirst{c}, int(c.place[ref-1]))
}

// covers reports whether any named consumer follows topic.
func (c *consumers) covers(topic []byte) bool {
	for length, count := range c.lengths[:len(topic)+1] {
		if count > 0 && c.prefixes[string(topic[:length])] > 0 {
			return true
		}
	}
	return false
}

// slowest returns the lowest position and its consumer's name.
func (c *consumers) slowest() (position uint64, name string) {
	if c.len() == 0 {
		return math.MaxUint64, ""
	}
	v := c.pool.At(c.order[0])
	return v.position, v.name
}

// slowestFirst implements heap.Interface.
type slowestFirst struct{ *consumers }

func (h slowestFirst) Len() int { return h.len() }

func (h slowestFirst) Less(i, j int) bool {
	a, b := h.pool.At(h.order[i]), h.pool.At(h.order[j])
	return a.position < b.position || a.position == b.position && a.compare(b.consumerName) < 0
}

func (h slowestFirst) Swap(i, j int) {
	h.order[i], h.order[j] = h.order[j], h.order[i]
	h.place[h.order[i]-1], h.place[h.order[j]-1] = int32(i), int32(j)
}

func (h slowestFirst) Push(x any) {
	ref := x.(flat.Ref)
	h.place[ref-1], h.order = int32(len(h.order)), append(h.order, ref)
}

func (h slowestFirst) Pop() any {
	h.order = h.order[:len(h.order)-1]
	return nil
}

// A consumersView is an unchanging image of the positions.
type consumersView struct {
	flat.View[consumer]
	elements int
}

func (c *consumers) freeze() consumersView { return consumersView{c.pool.Freeze(), len(c.place)} }

// sorted returns the positions in order of name. They are valid until Release.
func (v *consumersView) sorted() []*consumer {
	var list []*consumer
	for i := range v.elements {
		if c := v.At(flat.Ref(i + 1)); c.name != "" {
			list = append(list, c)
		}
	}
	slices.SortFunc(list, func(a, b *consumer) int { return a.compare(b.consumerName) })
	return list
}

func (v *consumersView) encode(e *flat.Encoder, format wire.Format) {
	list := v.sorted()
	e.Uint(uint64(len(list)))
	for _, c := range list {
		e.Bytes([]byte(c.name))
		e.Bytes([]byte(c.prefix))
		e.Bytes([]byte(c.owner))
		e.Uints(c.position, uint64(c.updated))
		if format >= wire.Format2 {
			e.Uint(c.created)
			e.Bool(c.gateway != "")
		}
	}
}

func (c *consumers) decode(d *flat.Decoder, format wire.Format) {
	for range d.List("consumers", MaxConsumers) {
		v := consumer{
			consumerName: consumerName{name: string(text(d))}, prefix: string(text(d)), owner: string(text(d)),
			position: d.Uint(), updated: time.Duration(bounded(d)),
		}
		if format >= wire.Format2 {
			if v.created = d.Uint(); d.Bool() {
				v.gateway = v.owner
			}
		}
		if v.name == "" || c.byName[v.consumerName] != 0 {
			d.Fail("consumer %q appears twice, or has no name", v.name)
		}
		c.add(v)
	}
}

// A Consumer describes a named position to an operator.
type Consumer struct {
	Name, Prefix string
	Owner        string // the credential that made it
	Gateway      bool   // the owner is a gateway
	Position     uint64
	Idle         time.Duration // since it was made or last advanced
	// Lag is the commit numbers from Position to the latest record of any
	// topic. LagBytes is about how much log that is.
	Lag       uint64
	LagBytes  int64
	Truncated bool // an age or size limit released records beyond Position
}

// Consumers captures the named positions. The capture is cheap, and any goroutine
// may call its result, once, to list them: shared names in order, then gateways'.
func (b *Broker) Consumers() func() []Consumer {
	view, h, r := b.consumers.freeze(), b.header, b.retention
	return func() (list []Consumer) {
		defer view.Release()
		for _, c := range view.sorted() {
			v := Consumer{
				Name: c.name, Prefix: c.prefix, Owner: c.owner, Gateway: c.gateway != "", Position: c.position, Idle: h.time - c.updated,
				Truncated: r.floor.truncates(c.position),
			}
			if c.position < h.lastRecord {
				v.Lag, v.LagBytes = h.lastRecord-c.position, int64(h.bytes-r.before(c.position).bytes)
			}
			list = append(list, v)
		}
		return list
	}
}
