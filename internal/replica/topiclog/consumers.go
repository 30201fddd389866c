package topiclog

import (
	"cmp"
	"container/heap"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/least"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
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
	owner    string // the credential that made it, and alone may use it
	position wire.Commit
	updated  time.Duration
	created  wire.Commit // a commit number; 0 if it was made in format 1
	acceptance
	waiver // before format 5
	sharing
	everywhere bool // see wire.Positioned.Everywhere
}

// shelfCount keeps a shelf to a few thousand positions when there are ten million.
const shelfCount = 4096

func (a consumerName) shelf() uint64 {
	return flat.Mix(xxh3.HashString(a.gateway), xxh3.HashString(a.name)) % shelfCount
}

// consumers holds the named positions. No operation's cost grows faster than the
// logarithm of their number, apart from the search of one shelf.
type consumers struct {
	positionStore
	count int

	byGateway flat.Index                // one position of each gateway, from which the others follow
	others    map[consumerName]flat.Ref // the positions that are no gateway's
	owners    map[string]int            // how many of those each credential has
	shared    sharedNames
	holders   map[wire.Claim][]holding // of which names each reader has each share; written under State.mu
	// shelves divides the positions alike on every replica, though their numbers differ after
	// a restart. So work on all of them can be spread over many entries.
	shelves [][]flat.Ref

	// A position that has its prefix to itself is in lone. Otherwise crowds has a heap, slowest
	// first, of all the positions of the prefix. Those that have a filter are in filtered instead.
	lone       flat.Index
	crowds     map[string][]flat.Ref
	filtered   filterIndex[flat.Ref]
	place      flat.Pool[int32] // of each position in its heap
	lengths    prefixLengths    // of the positions' prefixes
	unscoped   map[string]int   // how many of each prefix's positions are unscoped
	sharedMQTT int              // how many positions are those of isSharedMQTT
}

func (c *consumers) len() int { return c.count }

// textHash is Hash for a string.
func textHash(text string) uint64 { return maphash.String(topicSeed, text) }

func (c *consumers) prefixOf(ref flat.Ref) string {
	prefix, _ := c.prefixAndOwner(ref)
	return prefix
}

func (c *consumers) ownerOf(ref flat.Ref) string {
	_, owner := c.prefixAndOwner(ref)
	return owner
}

func (c *consumers) firstOf(gateway string) flat.Ref {
	return c.byGateway.Find(textHash(gateway), func(ref flat.Ref) bool { return c.ownerOf(ref) == gateway })
}

// ofGateway yields a gateway's positions, in an order that differs between replicas.
func (c *consumers) ofGateway(gateway string) iter.Seq[flat.Ref] {
	return func(yield func(flat.Ref) bool) {
		for ref := c.firstOf(gateway); ref != 0 && yield(ref); {
			ref = c.pool.At(ref).sibling
		}
	}
}

// find returns the position with a name, or 0.
func (c *consumers) find(name consumerName) flat.Ref {
	if name.gateway == "" || name.index != 0 { // a gateway has no shares
		return c.others[name]
	}
	for ref := range c.ofGateway(name.gateway) {
		if own, _ := splitLabel(c.texts.of(c.pool.At(ref).label)); own == name.name {
			return ref
		}
	}
	return 0
}

// owned returns how many positions a credential has, and how many of those are of a gateway's MQTT sessions.
func (c *consumers) owned(owner string) (all, ofSessions int) {
	for ref := range c.ofGateway(owner) {
		if all++; c.at(ref).ofSession() {
			ofSessions++
		}
	}
	return all + c.owners[owner], ofSessions
}

// change edits a position in a way that does not bear on its scope.
func (c *consumers) change(ref flat.Ref, edit func(*consumer)) {
	v := c.at(ref)
	edit(v)
	c.edit(ref, v)
}

func (c *consumers) add(v consumer) flat.Ref {
	ref := c.store(&v)
	c.list(ref, &v)
	if v.gateway != "" {
		c.joinSiblings(ref, v.gateway)
	}
	c.setCounted(ref, true)
	return ref
}

// list enters a position in all but the indexes by gateway and by scope.
func (c *consumers) list(ref flat.Ref, v *consumer) {
	if c.shelves == nil {
		c.others, c.owners, c.crowds, c.unscoped = map[consumerName]flat.Ref{}, map[string]int{}, map[string][]flat.Ref{}, map[string]int{}
		c.shelves = make([][]flat.Ref, shelfCount)
	}
	if v.gateway == "" {
		c.others[v.consumerName] = ref
		c.owners[v.owner]++
		c.shared.note(v, ref)
	}
	shelf := &c.shelves[v.shelf()]
	*shelf = append(*shelf, ref)
	c.tally(v, +1)
}

func (c *consumers) tally(v *consumer, change int) {
	c.count += change
	c.lengths.add(v.prefix, change)
	if v.isSharedMQTT() {
		c.sharedMQTT += change
	}
}

func (c *consumers) joinSiblings(ref flat.Ref, gateway string) {
	if first := c.firstOf(gateway); first == 0 {
		c.byGateway.Add(textHash(gateway), ref)
	} else {
		c.pool.Edit(ref).sibling = c.pool.At(first).sibling
		c.pool.Edit(first).sibling = ref
	}
}

func (c *consumers) leaveSiblings(ref flat.Ref, gateway string) {
	next := c.pool.At(ref).sibling
	for other := range c.ofGateway(gateway) {
		if c.pool.At(other).sibling == ref {
			c.pool.Edit(other).sibling = next
			return
		}
	}
	if c.byGateway.Remove(textHash(gateway), ref); next != 0 {
		c.byGateway.Add(textHash(gateway), next)
	}
}

func (c *consumers) remove(ref flat.Ref) {
	v := c.at(ref)
	c.setCounted(ref, false)
	if v.gateway != "" {
		c.leaveSiblings(ref, v.gateway)
	} else {
		delete(c.others, v.consumerName)
		uncount(c.owners, v.owner)
		c.shared.note(v, 0)
	}
	shelf := &c.shelves[v.shelf()]
	*shelf = slices.DeleteFunc(*shelf, func(other flat.Ref) bool { return other == ref })
	c.tally(v, -1)
	c.free(ref)
}

// reindex does for positions that have been loaded what add does for a new one.
func (c *consumers) reindex(d *flat.Decoder) {
	last := c.pool.Last()
	var laterSiblings, notLone []flat.Ref
	alike := func(part func(flat.Ref) string, later *[]flat.Ref) func(a, b flat.Ref) bool {
		return func(earlier, ref flat.Ref) bool {
			if part(earlier) != part(ref) {
				return false
			}
			*later = append(*later, ref)
			return true
		}
	}
	together(int(last), func() {
		c.byGateway.Build(int(last), last, func(ref flat.Ref) (uint64, bool) {
			return textHash(c.ownerOf(ref)), c.pool.At(ref).bits&ofGatewayFlag != 0
		}, alike(c.ownerOf, &laterSiblings))
	}, func() {
		c.lone.Build(int(last), last, func(ref flat.Ref) (uint64, bool) {
			p := c.pool.At(ref)
			if _, filter := splitLabel(c.texts.of(p.label)); filter != "" || p.standing() == retired || p.bits&unscopedFlag != 0 {
				notLone = append(notLone, ref)
				return 0, false
			}
			return textHash(c.prefixOf(ref)), true
		}, alike(c.prefixOf, &notLone))
	}, func() {
		for ref, v := range c.all() {
			if v.name == "" || v.gateway == "" && c.others[v.consumerName] != 0 || v.gateway != "" && v.shares != 0 {
				d.Fail("consumer %q appears twice, or is malformed", v.name)
			}
			if c.list(ref, v); v.holder != 0 {
				c.listHolder(ref)
			}
		}
	})
	for _, ref := range laterSiblings {
		if v := c.at(ref); c.find(v.consumerName) != 0 {
			d.Fail("consumer %q appears twice", v.name)
		}
		c.joinSiblings(ref, c.ownerOf(ref))
	}
	for _, ref := range notLone {
		c.setCounted(ref, true)
	}
	c.checkShares(d)
}

// prefixesOf returns the prefixes of a gateway's positions.
func (c *consumers) prefixesOf(gateway string) (prefixes []string) {
	for ref := range c.ofGateway(gateway) {
		prefixes = append(prefixes, c.prefixOf(ref))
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
	p := c.pool.Edit(ref)
	p.position, p.updated = max(p.position, position), now
	_, filter := splitLabel(c.texts.of(p.label))
	if order := c.heapOf(Scope{c.prefixOf(ref), filter}); p.standing() != retired && len(order) > 1 {
		heap.Fix(&slowestFirst{c, order}, int(*c.place.At(ref)))
	}
}

// behind reports whether one position is slower than another, which may be 0.
func (c *consumers) behind(ref, other flat.Ref) bool {
	if other == 0 {
		return true
	}
	own, others := c.pool.At(ref).position, c.pool.At(other).position
	return own < others || own == others && c.at(ref).compare(c.at(other).consumerName) < 0
}

func (c *consumers) loneOn(prefix string) flat.Ref {
	return c.lone.Find(textHash(prefix), func(ref flat.Ref) bool { return c.prefixOf(ref) == prefix })
}

// unfilteredOn returns the positions that count for all of a prefix, and have no wider one. The first is the slowest.
func (c *consumers) unfilteredOn(prefix string) []flat.Ref {
	if ref := c.loneOn(prefix); ref != 0 {
		return []flat.Ref{ref}
	}
	return c.crowds[prefix]
}

// slowestOn returns the lowest position that follows a topic, or 0 if none does.
func (c *consumers) slowestOn(topic []byte) (slowest flat.Ref) {
	for prefix := range c.lengths.prefixes(topic) {
		var first flat.Ref
		if order := c.crowds[prefix]; order != nil {
			first = order[0]
		} else {
			first = c.loneOn(prefix)
		}
		if first != 0 && c.behind(first, slowest) {
			slowest = first
		}
	}
	return c.slowestFiltered(topic, slowest)
}

// slowestOf is slowestOn for a copy of the position, or nil.
func (c *consumers) slowestOf(topic []byte) *consumer {
	if ref := c.slowestOn(topic); ref != 0 {
		return c.at(ref)
	}
	return nil
}

// slowest returns the lowest position of all, or nil. It is for format 1, which has few.
func (c *consumers) slowest() *consumer {
	var slowest flat.Ref
	for ref := range c.all() {
		if c.behind(ref, slowest) {
			slowest = ref
		}
	}
	if slowest == 0 {
		return nil
	}
	return c.at(slowest)
}

// slowestFirst implements heap.Interface.
type slowestFirst struct {
	*consumers
	order []flat.Ref
}

func (h *slowestFirst) Len() int { return len(h.order) }

func (h *slowestFirst) Less(i, j int) bool {
	return h.behind(h.order[i], h.order[j])
}

func (h *slowestFirst) Swap(i, j int) {
	h.order[i], h.order[j] = h.order[j], h.order[i]
	*h.place.Edit(h.order[i]), *h.place.Edit(h.order[j]) = int32(i), int32(j)
}

func (h *slowestFirst) Push(x any) {
	ref := x.(flat.Ref)
	h.place.Extend(ref)
	*h.place.Edit(ref), h.order = int32(len(h.order)), append(h.order, ref)
}

func (h *slowestFirst) Pop() any {
	h.order = h.order[:len(h.order)-1]
	return nil
}

// sorted returns a page of the positions in order of name.
func (v *consumersView) sorted(page ConsumerPage) []*consumer {
	after := consumerName{name: page.After.Name, index: page.After.Share.Index}
	if page.After.Gateway {
		after.gateway = page.After.Owner
	}
	wanted := func(yield func(consumer) bool) {
		var c consumer
		for ref := flat.Ref(1); ref <= v.pool.Last(); ref++ {
			if v.read(ref, &c) && (c.standing == active || page.Ended) && (page.Wanted == nil || page.Wanted(c.name, c.owner)) && c.compare(after) > 0 && !yield(c) {
				return
			}
		}
	}
	var list []*consumer
	for _, c := range least.Of(wanted, page.Limit, func(a, b consumer) int { return a.compare(b.consumerName) }) {
		list = append(list, &c)
	}
	return list
}

func (v *consumersView) encode(e *flat.Encoder, format wire.Format) {
	if format.Has(rule.PackedTables) {
		v.encodePacked(e)
		return
	}
	list := v.sorted(ConsumerPage{Limit: MaxConsumers, Ended: true})
	e.Uint(uint64(len(list)))
	for _, c := range list {
		e.Bytes([]byte(c.name))
		e.Bytes([]byte(c.prefix))
		e.Bytes([]byte(c.owner))
		e.Uints(uint64(c.position), uint64(c.updated))
		if format.Has(rule.PositionOrigins) {
			e.Uints(uint64(c.created), uint64(c.waived), uint64(c.opened))
			e.Bool(c.gateway != "")
		}
		if format.Has(rule.ConsumerShares) {
			c.encodeFormat3(e)
		}
	}
}

func (c *consumers) decode(d *flat.Decoder, format wire.Format) {
	defer c.reindex(d)
	if format.Has(rule.PackedTables) {
		c.decodePacked(d)
		return
	}
	for range d.List("consumers", MaxConsumers) {
		v := consumer{
			consumerName: consumerName{name: string(checkpoint.Text(d))}, prefix: string(checkpoint.Text(d)), owner: string(checkpoint.Text(d)),
			position: wire.Commit(d.Uint()), updated: time.Duration(checkpoint.Bounded(d)),
		}
		if format.Has(rule.PositionOrigins) {
			v.created, v.waived, v.opened = wire.Commit(d.Uint()), wire.Commit(d.Uint()), wire.Commit(d.Uint())
			if d.Bool() {
				v.gateway = v.owner
			}
		}
		if format.Has(rule.ConsumerShares) {
			v.decodeFormat3(d)
		}
		c.store(&v)
	}
}

// A Consumer describes a named position to an operator.
type Consumer struct {
	Name, Prefix string
	Filter       string // if it is set, the position counts only for the topics that match this MQTT filter
	Retired      bool   // it counts for none
	Untold       bool   // see wire.Position.Untold
	Share        wire.Share
	Owner        string // the credential that made it
	Gateway      bool   // the owner is a gateway
	Made         wire.Commit
	Position     wire.Commit
	Idle         time.Duration // since it was made or last advanced
	// Lag is the commit numbers from Position to the latest record of any
	// topic, or 0 if Prefix has no record after Position. LagBytes is about how much log that is.
	// Of the log from before a split they count only this group's part: see unreadLog.
	Lag       uint64
	LagBytes  int64
	Truncated bool // a limit or a discard released records beyond Position
}

// A ConsumerPage is the first Limit positions that follow After, of those that are wanted.
type ConsumerPage struct {
	Wanted func(name, owner string) bool // nil for all
	Ended  bool                          // also gateways' MQTT positions whose subscriptions have ended
	After  Consumer
	Limit  int
}

// ConsumersIn captures the named positions. The capture is cheap, and any goroutine
// may call its result, once, to list a page: shared names in order, then gateways'.
func (st *State) ConsumersIn(page ConsumerPage) func() []Consumer {
	view, h, r, truncated := st.consumers.freeze(), *st.entry, st.retention, st.truncation()
	skips, topics, own, groups := st.lineage.Skips(), st.Topics(""), st.host.Ownership(), st.kafka.Clone()
	return func() []Consumer {
		defer view.Release()
		found := view.sorted(page)
		topics, matching := watchMatching(found, topics)
		list, newest := make([]Consumer, 0, len(found)), newestRecords(found, topics)
		for _, c := range found {
			v := Consumer{
				Name: c.name, Share: c.share(), Prefix: c.prefix, Owner: c.owner, Gateway: c.gateway != "", Position: c.position, Idle: h.Time - c.updated,
				Truncated: truncated(c), Filter: c.filter, Retired: c.standing == retired, Untold: c.untold, Made: c.created,
			}
			if c.position < *newest.Get([]byte(c.prefix)) && (c.filter == "" || c.position < matching[c.filter]) {
				v.Lag, v.LagBytes = unreadLog(own, groups, c, h.LastRecord, skips.Between), r.unreadBytes(own, groups, c, h.Bytes)
			}
			list = append(list, v)
		}
		return list
	}
}
