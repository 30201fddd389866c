package broker

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/least"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A consumerName names a position. A gateway's names are its own, so that no
// other credential can take them first; all other credentials share theirs.
type consumerName struct {
	gateway string // empty for a shared name
	name    string
	index   uint16 // of its share, or 0: see shares.go
}

func (a consumerName) withIndex(index uint16) consumerName {
	a.index = index
	return a
}

func (a consumerName) ofSession() bool { return a.gateway != "" && wire.IsMQTTSessionPosition(a.name) }

func (a consumerName) compare(b consumerName) int {
	return cmp.Or(strings.Compare(a.gateway, b.gateway), strings.Compare(a.name, b.name), cmp.Compare(a.index, b.index))
}

type consumer struct {
	consumerName
	prefix   string
	filter   string // see scope
	standing standing
	unscoped bool   // its filter is not known: see adoptFilters
	untold   bool   // see wire.Position.Untold
	owner    string // the credential that made it, and alone may use it; empty in a free element
	position wire.Commit
	updated  time.Duration
	created  wire.Commit // a commit number; 0 if it was made in format 1
	acceptance
	waiver // before format 5
	sharing
	everywhere bool // see wire.Positioned.Everywhere
}

// shelfCount keeps a shelf to about a thousand positions when there are as many as there may be.
const shelfCount = 4096

func (a consumerName) shelf() uint64 {
	return flat.Mix(xxh3.HashString(a.gateway), xxh3.HashString(a.name)) % shelfCount
}

// consumers holds the named positions. No operation's cost grows faster than the
// logarithm of their number, apart from the search of one shelf.
type consumers struct {
	pool       flat.Pool[consumer]
	byName     map[consumerName]flat.Ref
	owned      map[string]int           // how many each owner has
	ofSessions map[string]int           // how many of those are of a gateway's MQTT sessions
	holders    map[wire.Claim][]holding // of which names each reader has each share; written under Broker.mu
	ofGateway  map[string][]flat.Ref    // each gateway's positions
	shared     sharedNames
	// shelves divides the positions alike on every replica, though their numbers differ after
	// a restart. So work on all of them can be spread over many entries.
	shelves [][]flat.Ref

	// followers has a heap, slowest first, of the positions of each prefix. Those that have a filter are in filtered.
	followers map[string][]flat.Ref
	filtered  filterIndex
	unscoped  map[string]int           // how many of each prefix's followers are unscoped
	place     []int32                  // in its heap, of element i+1
	lengths   [wire.MaxTopic + 1]int32 // how many positions have a prefix of each length
}

func (c *consumers) len() int { return len(c.byName) }

func (c *consumers) add(v consumer) flat.Ref {
	if c.byName == nil {
		c.byName, c.owned, c.followers = map[consumerName]flat.Ref{}, map[string]int{}, map[string][]flat.Ref{}
		c.unscoped = map[string]int{}
		c.ofGateway, c.ofSessions, c.shelves = map[string][]flat.Ref{}, map[string]int{}, make([][]flat.Ref, shelfCount)
	}
	if v.ofSession() {
		c.ofSessions[v.owner]++
	}
	ref := c.pool.Alloc()
	if v.gateway != "" {
		c.ofGateway[v.gateway] = append(c.ofGateway[v.gateway], ref)
	}
	*c.pool.Edit(ref), c.byName[v.consumerName] = v, ref
	c.shared.note(&v, ref)
	shelf := &c.shelves[v.shelf()]
	*shelf = append(*shelf, ref)
	if int(ref) > len(c.place) {
		c.place = append(c.place, 0)
	}
	c.owned[v.owner]++
	c.lengths[len(v.prefix)]++
	c.enlist(ref, true)
	return ref
}

func (c *consumers) remove(ref flat.Ref) {
	v := c.pool.Edit(ref)
	c.enlist(ref, false)
	delete(c.byName, v.consumerName)
	c.shared.note(v, 0)
	shelf := &c.shelves[v.shelf()]
	*shelf = slices.DeleteFunc(*shelf, func(other flat.Ref) bool { return other == ref })
	if refs := c.ofGateway[v.gateway]; len(refs) > 1 {
		i := slices.Index(refs, ref)
		c.ofGateway[v.gateway] = slices.Delete(refs, i, i+1)
	} else {
		delete(c.ofGateway, v.gateway)
	}
	uncount(c.owned, v.owner)
	if v.ofSession() {
		uncount(c.ofSessions, v.owner)
	}
	c.lengths[len(v.prefix)]--
	*v = consumer{}
	c.pool.Free(ref)
}

// prefixesOf returns the prefixes of a gateway's positions.
func (c *consumers) prefixesOf(gateway string) (prefixes []string) {
	for _, ref := range c.ofGateway[gateway] {
		prefixes = append(prefixes, c.pool.At(ref).prefix)
	}
	return prefixes
}

func uncount[K comparable](counts map[K]int, key K) {
	counts[key]--
	if counts[key] == 0 {
		delete(counts, key)
	}
}

func (c *consumers) advance(ref flat.Ref, position wire.Commit, now time.Duration) {
	v := c.pool.Edit(ref)
	v.position, v.updated = max(v.position, position), now
	if v.standing != retired {
		heap.Fix(c.heapOf(v.scope()), int(c.place[ref-1]))
	}
}

// all gives the positions, in an order that differs between replicas.
func (c *consumers) all() iter.Seq2[flat.Ref, *consumer] {
	return func(yield func(flat.Ref, *consumer) bool) {
		for i := range c.place {
			if v := c.pool.At(flat.Ref(i + 1)); v.name != "" && !yield(flat.Ref(i+1), v) {
				return
			}
		}
	}
}

// behind reports whether c is slower than other, which may be nil.
func (c *consumer) behind(other *consumer) bool {
	return other == nil || c.position < other.position || c.position == other.position && c.compare(other.consumerName) < 0
}

// slowestOf returns the lowest position that follows a topic, or nil if none does.
func (c *consumers) slowestOf(topic []byte) (slowest *consumer) {
	for length, count := range c.lengths[:len(topic)+1] {
		if count == 0 {
			continue
		}
		if order := c.followers[string(topic[:length])]; order != nil && c.pool.At(order[0]).behind(slowest) {
			slowest = c.pool.At(order[0])
		}
	}
	return c.slowestFiltered(topic, slowest)
}

// slowest returns the lowest position of all, or nil. It is for format 1, which has few.
func (c *consumers) slowest() (slowest *consumer) {
	for _, v := range c.all() {
		if v.behind(slowest) {
			slowest = v
		}
	}
	return slowest
}

// slowestFirst implements heap.Interface.
type slowestFirst struct {
	*consumers
	order []flat.Ref
}

func (h *slowestFirst) Len() int { return len(h.order) }

func (h *slowestFirst) Less(i, j int) bool {
	return h.pool.At(h.order[i]).behind(h.pool.At(h.order[j]))
}

func (h *slowestFirst) Swap(i, j int) {
	h.order[i], h.order[j] = h.order[j], h.order[i]
	h.place[h.order[i]-1], h.place[h.order[j]-1] = int32(i), int32(j)
}

func (h *slowestFirst) Push(x any) {
	ref := x.(flat.Ref)
	h.place[ref-1], h.order = int32(len(h.order)), append(h.order, ref)
}

func (h *slowestFirst) Pop() any {
	h.order = h.order[:len(h.order)-1]
	return nil
}

// A consumersView is an unchanging image of the positions.
type consumersView struct {
	flat.View[consumer]
	elements int
}

func (c *consumers) freeze() consumersView { return consumersView{c.pool.Freeze(), len(c.place)} }

// sorted returns a page of the positions in order of name. They are valid until Release.
func (v *consumersView) sorted(page ConsumerPage) []*consumer {
	after := consumerName{name: page.After.Name, index: page.After.Share.Index}
	if page.After.Gateway {
		after.gateway = page.After.Owner
	}
	wanted := func(yield func(*consumer) bool) {
		for i := range v.elements {
			c := v.At(flat.Ref(i + 1))
			if c.name != "" && (c.standing == active || page.Ended) && (page.Wanted == nil || page.Wanted(c.name, c.owner)) && c.compare(after) > 0 && !yield(c) {
				return
			}
		}
	}
	return least.Of(wanted, page.Limit, func(a, b *consumer) int { return a.compare(b.consumerName) })
}

// lossFields returns the two numbers that a checkpoint has for what a position knows of losses.
func (c *consumer) lossFields(format wire.Format) (first, second *wire.Commit) {
	if format < wire.Format5 {
		return &c.waived, &c.opened
	}
	return &c.accepted, &c.spared
}

func (v *consumersView) encode(e *flat.Encoder, format wire.Format) {
	list := v.sorted(ConsumerPage{Limit: MaxConsumers, Ended: true})
	e.Uint(uint64(len(list)))
	for _, c := range list {
		e.Bytes([]byte(c.name))
		e.Bytes([]byte(c.prefix))
		e.Bytes([]byte(c.owner))
		e.Uints(uint64(c.position), uint64(c.updated))
		if format >= wire.Format2 {
			first, second := c.lossFields(format)
			e.Uints(uint64(c.created), uint64(*first), uint64(*second))
			e.Bool(c.gateway != "")
		}
		if format >= wire.Format3 {
			c.encodeFormat3(e)
		}
		if format >= wire.Format5 {
			c.encodeScope(e)
		}
	}
}

func (c *consumers) decode(d *flat.Decoder, format wire.Format) {
	for range d.List("consumers", MaxConsumers) {
		v := consumer{
			consumerName: consumerName{name: string(text(d))}, prefix: string(text(d)), owner: string(text(d)),
			position: wire.Commit(d.Uint()), updated: time.Duration(bounded(d)),
		}
		if format >= wire.Format2 {
			first, second := v.lossFields(format)
			v.created, *first, *second = wire.Commit(d.Uint()), wire.Commit(d.Uint()), wire.Commit(d.Uint())
			if d.Bool() {
				v.gateway = v.owner
			}
		}
		if format >= wire.Format3 {
			v.decodeFormat3(d)
		}
		if format >= wire.Format5 {
			v.decodeScope(d)
		}
		if v.name == "" || c.byName[v.consumerName] != 0 {
			d.Fail("consumer %q appears twice, or has no name", v.name)
		}
		c.listHolder(c.add(v))
	}
	c.checkShares(d)
}

// A Consumer describes a named position to an operator.
type Consumer struct {
	Name, Prefix string
	Filter       string // if it is set, the position counts only for the topics that match this MQTT filter
	Retired      bool   // it counts for none
	Share        wire.Share
	Owner        string // the credential that made it
	Gateway      bool   // the owner is a gateway
	Position     wire.Commit
	Idle         time.Duration // since it was made or last advanced
	// Lag is the commit numbers from Position to the latest record of any
	// topic, or 0 if Prefix has no record after Position. LagBytes is about how much log that is.
	Lag       uint64
	LagBytes  int64
	Truncated bool // an age or size limit released records beyond Position
}

// A ConsumerPage is the first Limit positions that follow After, of those that are wanted.
type ConsumerPage struct {
	Wanted func(name, owner string) bool // nil for all
	Ended  bool                          // also gateways' MQTT positions whose subscriptions have ended
	After  Consumer
	Limit  int
}

// Consumers is ConsumersIn a page that has them all.
func (b *Broker) Consumers() func() []Consumer {
	return b.ConsumersIn(ConsumerPage{Limit: MaxConsumers, Ended: true})
}

// ConsumersIn captures the named positions. The capture is cheap, and any goroutine
// may call its result, once, to list a page: shared names in order, then gateways'.
func (b *Broker) ConsumersIn(page ConsumerPage) func() []Consumer {
	view, h, r, truncated := b.consumers.freeze(), b.header, b.retention, b.truncation()
	skips, topics := b.skips, b.Topics("")
	return func() []Consumer {
		defer view.Release()
		found := view.sorted(page)
		topics, matching := watchMatching(found, topics)
		list, newest := make([]Consumer, 0, len(found)), newestRecords(found, topics)
		for _, c := range found {
			v := Consumer{
				Name: c.name, Share: c.share(), Prefix: c.prefix, Owner: c.owner, Gateway: c.gateway != "", Position: c.position, Idle: h.time - c.updated,
				Truncated: truncated(c), Filter: c.filter, Retired: c.standing == retired,
			}
			if c.position < *newest.Get([]byte(c.prefix)) && (c.filter == "" || c.position < matching[c.filter]) {
				v.Lag, v.LagBytes = skips.Between(c.position, h.lastRecord), int64(h.bytes-r.before(c.position).bytes)
			}
			list = append(list, v)
		}
		return list
	}
}
