package topiclog

import (
	"bytes"
	"cmp"
	"container/heap"
	"iter"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// From format 5 on, the position of an MQTT subscription has the subscription's filter, and counts
// only for the topics that match. It neither holds nor releases any other record of its prefix.

// A Scope is the topics that a position counts for.
type Scope struct {
	prefix string
	filter string // an MQTT topic filter, or empty for every topic of the prefix
}

// Covers reports whether the scope has a topic.
func (s Scope) Covers(topic []byte) bool {
	return hasPrefix(topic, s.prefix) && (s.filter == "" || mqtt.Matches(s.filter, topic))
}

// coversAll reports whether the scope is sure to have every topic of a prefix.
func (s Scope) coversAll(prefix string) bool {
	return s.filter == "" && strings.HasPrefix(prefix, s.prefix)
}

func (c *consumer) scope() Scope { return Scope{c.prefix, c.filter} }

// A standing says whether a gateway's MQTT position is active, unsubscribed or
// retired. Such a position outlasts its subscription, so that the gateway's next
// subscription neither loses nor repeats a command. Using it makes it active again.
type standing uint8

const (
	active standing = iota
	// A position is unsubscribed once an edge has said that its subscription has ended. It then only marks
	// where the gateway's hold begins: it is not listed, and is deleted when the gateway needs another position.
	unsubscribed
	// A retired position also counts for no topic. The gateway's other positions and its hold take its place.
	retired
)

// retireStep bounds the positions that one visit of the sweep to a topic retires.
const retireStep = 256

// isSharedMQTT reports whether all of a gateway's MQTT sessions move the position.
func (c *consumer) isSharedMQTT() bool { return c.gateway != "" && wire.IsMQTTSharedPosition(c.name) }

// filterIndex finds the positions or scopes whose filters match a topic, without looking at the other filters.
type filterIndex[T any] struct {
	heaps map[string][]T   // by filter; positions are slowest first
	stems map[string]int32 // how many filters begin with each run of whole levels, such as "a/+/"
}

// maxStem is room for any filter that matches a topic, in which an empty level may become "+".
const maxStem = 2*wire.MaxTopic + 4

// set replaces the heap of one filter.
func (x *filterIndex[T]) set(filter string, order []T) {
	_, had := x.heaps[filter]
	if x.heaps == nil {
		x.heaps, x.stems = map[string][]T{}, map[string]int32{}
	}
	x.heaps[filter] = order
	change := int32(1)
	if len(order) == 0 {
		delete(x.heaps, filter)
		change = -1
	} else if had {
		return
	}
	for i := range len(filter) {
		if stem := filter[:i+1]; filter[i] == '/' {
			if x.stems[stem] += change; x.stems[stem] == 0 {
				delete(x.stems, stem)
			}
		}
	}
}

// visit passes on the heap of each filter that begins with a stem, and whose other levels match the rest of a topic.
func (x *filterIndex[T]) visit(stem, rest []byte, found func([]T)) {
	level, after, more := bytes.Cut(rest, []byte("/"))
	try := func(filter []byte) {
		if order := x.heaps[string(filter)]; order != nil {
			found(order)
		}
	}
	try(append(stem, '#'))
	for i, want := range [...][]byte{[]byte("+"), level} {
		next := append(append(stem, want...), '/')
		switch {
		case i > 0 && string(level) == "+":
		case !more:
			try(next[:len(next)-1])
			try(append(next, '#'))
		case x.stems[string(next)] > 0:
			x.visit(next, after, found)
		}
	}
}

// slowestFiltered returns the lowest position whose filter matches a topic, or the given one if that is lower.
func (c *consumers) slowestFiltered(topic []byte, slowest flat.Ref) flat.Ref {
	if len(c.filtered.heaps) == 0 {
		return slowest
	}
	var stem [maxStem]byte
	c.filtered.visit(stem[:0], topic, func(order []flat.Ref) {
		if c.behind(order[0], slowest) && c.at(order[0]).scope().Covers(topic) {
			slowest = order[0]
		}
	})
	return slowest
}

// heapOf returns the positions that have a scope, slowest first, unless that is a lone one's.
func (c *consumers) heapOf(s Scope) []flat.Ref {
	if s.filter != "" {
		return c.filtered.heaps[s.filter]
	}
	return c.crowds[s.prefix]
}

// setCounted has a position count for its scope, or with false no longer.
func (c *consumers) setCounted(ref flat.Ref, counts bool) {
	v := c.at(ref)
	if v.standing == retired {
		return
	}
	if v.unscoped && counts {
		c.unscoped[v.prefix]++
	} else if v.unscoped {
		uncount(c.unscoped, v.prefix)
	}
	order, lone := c.heapOf(v.scope()), flat.Ref(0)
	if hash := textHash(v.prefix); order == nil && v.filter == "" {
		if lone = c.loneOn(v.prefix); lone == 0 {
			c.lone.Add(hash, ref)
			return
		}
		if c.lone.Remove(hash, lone); !counts {
			return
		}
	}
	h := &slowestFirst{c, order}
	if lone != 0 {
		heap.Push(h, lone)
	}
	if counts {
		heap.Push(h, ref)
	} else {
		heap.Remove(h, int(*c.place.At(ref)))
	}
	switch {
	case v.filter != "":
		c.filtered.set(v.filter, h.order)
	case len(h.order) == 0:
		delete(c.crowds, v.prefix)
	default:
		c.crowds[v.prefix] = h.order
	}
}

// scopesOf returns the scopes of those of a gateway's positions that count.
func (c *consumers) scopesOf(gateway string) (scopes []Scope) {
	for ref := range c.ofGateway(gateway) {
		if v := c.at(ref); v.standing != retired && !v.unscoped {
			scopes = append(scopes, v.scope())
		}
	}
	return scopes
}

// watchMatching returns topics that, once they have been gone through, leave the latest record of each of these positions' filters in a map.
func watchMatching(positions []*consumer, topics iter.Seq[Topic]) (_ iter.Seq[Topic], newest map[string]wire.Commit) {
	var index filterIndex[flat.Ref]
	for i, c := range positions {
		if c.filter != "" {
			index.set(c.filter, []flat.Ref{flat.Ref(i)})
		}
	}
	if len(index.heaps) == 0 {
		return topics, nil
	}
	newest, stem := map[string]wire.Commit{}, make([]byte, 0, maxStem)
	return func(yield func(Topic) bool) {
		topics(func(t Topic) bool {
			index.visit(stem, []byte(t.Name), func(one []flat.Ref) {
				if c := positions[one[0]]; c.scope().Covers([]byte(t.Name)) {
					newest[c.filter] = max(newest[c.filter], t.Last)
				}
			})
			return yield(t)
		})
	}, newest
}

// hasReader reports whether some position is known to be given the records of a topic.
func (c *consumers) hasReader(topic []byte) bool {
	for prefix := range c.lengths.prefixes(topic) {
		if len(c.unfilteredOn(prefix)) > c.unscoped[prefix] {
			return true
		}
	}
	return c.slowestFiltered(topic, 0) != 0
}

// adoptFilters runs as format 5 begins. An earlier MQTT position has passed records that its filter left out, and does
// not have that filter. If its name does not show it, the position is unscoped until its client next uses it:
// it holds all later records of its prefix, and releases none by itself.
func (st *State) adoptFilters() {
	var found []consumerName
	for _, c := range st.consumers.all() {
		if c.isSharedMQTT() || c.ofSession() || c.gateway == "" && wire.IsMQTTPosition(c.name) {
			found = append(found, c.consumerName)
		}
	}
	slices.SortFunc(found, consumerName.compare)
	for _, name := range found {
		ref := st.consumers.find(name)
		c := st.consumers.at(ref)
		filter, named := strings.CutPrefix(c.name, wire.MQTTSharedPosition(""))
		if prefix, valid := mqtt.Prefix(filter); !named {
			st.rescope(ref, "", true, active)
		} else if valid && prefix == c.prefix {
			st.rescope(ref, c.narrowing(filter), false, active)
		}
	}
}

// narrowing returns a filter of the position's prefix, or "" if it matches every topic of that prefix.
func (c *consumer) narrowing(filter string) string {
	if c.prefix != "" && filter[len(c.prefix):] == "#" {
		return ""
	}
	return filter
}

// rescope changes what a position counts for.
func (st *State) rescope(ref flat.Ref, filter string, unscoped bool, to standing) {
	c := st.consumers.at(ref)
	if c.filter == filter && c.unscoped == unscoped && c.standing == to {
		return
	}
	st.follows.countGateway(&st.consumers, c.gateway, -1)
	st.consumers.setCounted(ref, false)
	c.filter, c.unscoped, c.standing = filter, unscoped, to
	st.consumers.edit(ref, c)
	st.consumers.setCounted(ref, true)
	st.follows.countGateway(&st.consumers, c.gateway, +1)
	st.entry.Fold(xxh3.HashString(c.name)+uint64(to), xxh3.HashString(filter))
}

// noteUse follows an operation on a position that has succeeded. An unscoped position gets its filter here:
// an operation that needs format 5 brings the filter, unless that matches the whole prefix.
func (st *State) noteUse(ref flat.Ref, p *wire.Position) {
	c := st.consumers.at(ref)
	filter, to := c.filter, active
	if len(p.Filter) > 0 && string(p.Filter) != filter {
		filter = c.narrowing(string(p.Filter))
	}
	if p.Unsubscribed && c.isSharedMQTT() {
		to = max(c.standing, unsubscribed)
	}
	st.rescope(ref, filter, c.unscoped && !p.Format().Has(rule.PositionFilters), to)
}

// retireStale retires the MQTT positions that keep the sweep from releasing a topic through
// a commit number, though their gateways do not need them for that.
func (st *State) retireStale(topic []byte, through wire.Commit) {
	if !st.entry.Format.Has(rule.PositionFilters) || st.consumers.sharedMQTT == 0 {
		return
	}
	for range retireStep {
		c := st.consumers.slowestOf(topic)
		if c == nil || c.position >= through || !c.isSharedMQTT() || !st.consumers.isStale(c, topic, st.follows.followed(c.gateway, c.prefix) != nil) {
			return
		}
		st.rescope(st.consumers.find(c.consumerName), c.filter, c.unscoped, retired)
	}
}

// isStale reports whether a position's gateway has acknowledged more of a topic under another position,
// or is no longer owed the topic. The gateway's hold, or that other position, must keep whatever else this one held.
// held says that the gateway has a hold on the position's prefix.
//
// The other position need not have caught up: a full disk lets it advance only once it is the one that holds the log.
func (c *consumers) isStale(v *consumer, topic []byte, held bool) bool {
	return !held && v.standing == unsubscribed || slices.ContainsFunc(slices.Collect(c.ofGateway(v.gateway)), func(ref flat.Ref) bool {
		other := c.at(ref)
		return other.standing != retired && !other.unscoped && other.position > v.position &&
			other.scope().Covers(topic) && (held || other.scope().coversAll(v.prefix))
	})
}

// makeRoom deletes the position that a gateway has left unused for longest, of those whose subscriptions have ended. One whose deletion
// could redeliver a command goes last in format 6. Later formats keep it, and makeRoom then returns how many ended positions are left.
func (st *State) makeRoom(gateway string) (kept int) {
	var ended []*consumer
	for ref := range st.consumers.ofGateway(gateway) {
		if c := st.consumers.at(ref); c.standing != active {
			ended = append(ended, c)
		}
	}
	if len(ended) == 0 {
		return 0
	}
	keeps := st.entry.Format.Has(rule.MQTTRedeliveryGuardsKept)
	worth := func(c *consumer) uint8 {
		discarded := keeps && c.position <= st.discards.Of([]byte(c.prefix)) // the ledger learns of that much later
		return wire.Flag(st.entry.Format.Has(rule.MQTTRedeliveryGuardsStay) && st.release.ledger.preventsRepeat(c) && !discarded, 1)
	}
	least := slices.MinFunc(ended, func(x, y *consumer) int {
		return cmp.Or(cmp.Compare(worth(x), worth(y)), cmp.Compare(x.updated, y.updated), strings.Compare(x.name, y.name))
	})
	if keeps && worth(least) != 0 {
		return len(ended)
	}
	if st.dropConsumer(st.consumers.find(least.consumerName)); keeps {
		return len(ended) - 1
	}
	return 0
}

// preventsRepeat reports whether a position may have passed a record that the log still has.
func (l *ledger) preventsRepeat(c *consumer) bool {
	return c.position > max(min(l.prefix([]byte(c.prefix)).oldest-1, l.swept), 1)
}
