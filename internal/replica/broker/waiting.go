package broker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/proto/wire"
)

// waiting counts the followers of one prefix that have no position over all of it.
type waiting struct {
	gateways int
	reading  int              // how many of them have positions on parts of it
	parts    map[scope]int    // how many have a position with each scope
	plans    map[string]*plan // those same gateways, grouped by all the scopes that they have
}

// A plan is one way in which gateways divide a prefix among their positions.
type plan struct {
	scopes   []scope
	gateways int
}

// maxPlans bounds the ways of dividing one prefix that are compared for each topic.
const maxPlans = 64

// count adds a gateway whose positions have these scopes, or with -1 takes it out.
func (w *waiting) count(prefix string, scopes []scope, sign int) {
	w.gateways += sign
	scopes = slices.DeleteFunc(slices.Clone(scopes), func(s scope) bool {
		return !strings.HasPrefix(s.prefix, prefix) && !strings.HasPrefix(prefix, s.prefix)
	})
	if len(scopes) == 0 {
		return
	}
	slices.SortFunc(scopes, func(a, b scope) int {
		return cmp.Or(strings.Compare(a.prefix, b.prefix), strings.Compare(a.filter, b.filter))
	})
	scopes = slices.Compact(scopes)
	if w.parts == nil {
		w.parts, w.plans = map[scope]int{}, map[string]*plan{}
	}
	w.reading += sign
	for _, s := range scopes {
		if w.parts[s] += sign; w.parts[s] == 0 {
			delete(w.parts, s)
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
// beyond maxPlans, it sees that only if they all have one with the same scope.
func (w *waiting) allRead(topic []byte, format wire.Format) bool {
	if w.reading < w.gateways {
		return false
	}
	exact := format >= wire.Format5 && len(w.plans) <= maxPlans
	for _, p := range w.plans {
		covered := slices.ContainsFunc(p.scopes, func(s scope) bool { return s.covers(topic) && (exact || w.parts[s] == w.gateways) })
		if !covered || !exact { // a scope that all have is in every plan, so any one of them decides
			return covered
		}
	}
	return true
}
