package topiclog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// waiting counts the followers of one prefix that have no position over all of it.
type waiting struct {
	gateways int
	reading  int              // how many of them have positions on parts of it
	parts    map[Scope]int    // how many have a position with each scope
	plans    map[string]*plan // those same gateways, grouped by all the scopes that they have
	index    *partIndex       // of parts; nil until allRead needs it
}

// A plan is one way in which gateways divide a prefix among their positions.
type plan struct {
	scopes   []Scope
	gateways int
}

// maxPlans bounds the ways of dividing one prefix that are all compared with each topic. More need a partIndex.
const maxPlans = 64

// count adds a gateway whose positions have these scopes, or with -1 takes it out.
func (w *waiting) count(prefix string, scopes []Scope, sign int) {
	w.gateways += sign
	scopes = slices.DeleteFunc(slices.Clone(scopes), func(s Scope) bool {
		return !strings.HasPrefix(s.prefix, prefix) && !strings.HasPrefix(prefix, s.prefix)
	})
	if len(scopes) == 0 {
		return
	}
	slices.SortFunc(scopes, func(a, b Scope) int {
		return cmp.Or(strings.Compare(a.prefix, b.prefix), strings.Compare(a.filter, b.filter))
	})
	scopes = slices.Compact(scopes)
	if w.parts == nil {
		w.parts, w.plans = map[Scope]int{}, map[string]*plan{}
	}
	w.reading += sign
	for _, s := range scopes {
		before := w.parts[s]
		if w.parts[s] += sign; w.parts[s] == 0 {
			delete(w.parts, s)
		}
		if w.index != nil {
			w.index.note(s, min(w.parts[s], 1)-min(before, 1))
		}
	}
	key := fmt.Sprintf("%q", scopes)
	if w.plans[key] == nil {
		w.plans[key] = &plan{scopes: scopes}
	}
	if w.plans[key].gateways += sign; w.plans[key].gateways == 0 {
		delete(w.plans, key)
	}
}

// allRead reports whether each of the gateways has a position over a topic. Before format 5, or
// in that format beyond maxPlans, it sees that only if they all have one with the same scope.
func (w *waiting) allRead(topic []byte, format wire.Format) bool {
	if w.reading < w.gateways {
		return false
	}
	if format.Has(rule.AnyScopesRelease) && len(w.plans) > maxPlans {
		return w.allHaveOneOf(w.partsOver(topic))
	}
	exact := format.Has(rule.MixedScopesRelease) && len(w.plans) <= maxPlans
	for _, p := range w.plans {
		covered := slices.ContainsFunc(p.scopes, func(s Scope) bool { return s.Covers(topic) && (exact || w.parts[s] == w.gateways) })
		if !covered || !exact { // a scope that all have is in every plan, so any one of them decides
			return covered
		}
	}
	return true
}

// A partIndex finds the scopes that cover a topic. Topics that have the same scopes need the plans compared only once.
type partIndex struct {
	lengths  prefixLengths // of the scopes without a filter
	filtered filterIndex[Scope]
	suffice  map[string]bool // what allHaveOneOf has found since the last change
}

// maxFindings bounds partIndex.suffice.
const maxFindings = 1024

// note follows a change in the gateways that have a scope. change is 1 if the scope is new, and -1 if it has gone.
func (x *partIndex) note(s Scope, change int) {
	x.suffice = nil
	switch others := x.filtered.heaps[s.filter]; {
	case s.filter == "":
		x.lengths.add(s.prefix, change)
	case change > 0:
		x.filtered.set(s.filter, append(others, s))
	case change < 0:
		x.filtered.set(s.filter, slices.DeleteFunc(others, func(other Scope) bool { return other == s }))
	}
}

// partsOver returns the scopes that cover a topic.
func (w *waiting) partsOver(topic []byte) (over []Scope) {
	if w.index == nil {
		w.index = new(partIndex)
		for s := range w.parts {
			w.index.note(s, 1)
		}
	}
	for prefix := range w.index.lengths.prefixes(topic) {
		over = append(over, Scope{prefix: prefix})
	}
	var stem [maxStem]byte
	w.index.filtered.visit(stem[:0], topic, func(found []Scope) { over = append(over, found...) })
	return slices.DeleteFunc(over, func(s Scope) bool { return w.parts[s] == 0 || !s.Covers(topic) })
}

// allHaveOneOf reports whether each gateway has a position with one of some scopes.
func (w *waiting) allHaveOneOf(scopes []Scope) bool {
	positions := 0
	for _, s := range scopes {
		if w.parts[s] == w.gateways {
			return true
		}
		positions += w.parts[s]
	}
	if positions < w.gateways {
		return false
	}
	// A gateway's own scopes differ from topic to topic, so the others are tried first.
	common := slices.DeleteFunc(slices.Clone(scopes), func(s Scope) bool { return w.parts[s] == 1 })
	if len(common) < len(scopes) && w.allHaveOneOf(common) {
		return true
	}
	x, key := w.index, fmt.Sprintf("%q", scopes)
	if _, known := x.suffice[key]; !known {
		if x.suffice == nil || len(x.suffice) == maxFindings {
			x.suffice = map[string]bool{}
		}
		x.suffice[key] = w.eachPlanHasOneOf(scopes)
	}
	return x.suffice[key]
}

func (w *waiting) eachPlanHasOneOf(scopes []Scope) bool {
	for _, p := range w.plans {
		if !slices.ContainsFunc(p.scopes, func(s Scope) bool { return slices.Contains(scopes, s) }) {
			return false
		}
	}
	return true
}
