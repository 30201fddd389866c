package fleet

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestSessionEndedTooSoon(t *testing.T) {
	type step struct {
		second  int
		message interface{ Append([]byte) []byte }
	}
	_, s := builtIn(t, "quick")
	nonce, one := wire.Nonce{1}, []wire.Write{{Topic: []byte("t")}}
	register := &wire.Submit{Nonce: nonce, Since: 1, Window: 1}
	write, ended := &wire.Submit{Session: 7, First: 1, Writes: one}, &wire.Answer{Result: wire.SessionEnded, Session: 7}
	ran := &wire.Answer{Result: wire.OK, Session: 7, First: 1, Replies: []wire.Reply{{Result: wire.Applied}}}
	offer, second := &wire.Submit{Nonce: wire.Nonce{2}, Window: 1, Tenure: wire.Yield}, &wire.Answer{Result: wire.SessionEnded, Session: 8}
	leased := &wire.Answer{Result: wire.Registered, Session: 8, Nonce: offer.Nonce}
	yielded := &wire.Answer{Result: wire.Registered, Session: 8, Nonce: offer.Nonce, Yielded: true}
	rival := func(action scenario.Action, at float64) []scenario.Occurrence {
		return []scenario.Occurrence{{Action: action, Begin: at}}
	}
	for name, c := range map[string]struct {
		steps            []step // after a registration at 0 s and its grant at 1 s, with a lease of 30 s
		occurrences      []scenario.Occurrence
		checked, evicted uint64
	}{
		"within the lease":          {steps: []step{{29, ended}, {29, ended}}, checked: 1, evicted: 1},
		"after the lease":           {steps: []step{{30, ended}}, checked: 1},
		"told by its nonce":         {steps: []step{{2, register}, {3, &wire.Answer{Result: wire.Stale, Nonce: nonce}}}, checked: 1, evicted: 1},
		"a write renews":            {steps: []step{{20, write}, {21, ran}, {49, ended}}, checked: 1, evicted: 1},
		"a lost write does not":     {steps: []step{{20, write}, {31, ended}}, checked: 1},
		"the first copy counts":     {steps: []step{{5, write}, {20, write}, {21, ran}, {36, ended}}, checked: 1},
		"it yielded":                {steps: []step{{2, offer}, {3, yielded}, {4, second}}},
		"it was given a lease":      {steps: []step{{2, offer}, {3, leased}, {4, second}}, checked: 1, evicted: 1},
		"it did not offer to yield": {steps: []step{{2, &wire.Submit{Nonce: offer.Nonce, Window: 1}}, {3, yielded}}, evicted: 1},
		"its lease was taken back":  {steps: []step{{2, offer}, {3, leased}, {4, &wire.Answer{Result: wire.OK, Session: 8, Yielded: true}}}, evicted: 1},
		"it closed":                 {steps: []step{{2, &wire.Close{Session: 7}}, {3, ended}}},
		"it closed an older one":    {steps: []step{{2, &wire.Close{Session: 6}}, {3, ended}}, checked: 1, evicted: 1},
		"it registered again":       {steps: []step{{2, &wire.Submit{Nonce: wire.Nonce{2}, Window: 1}}, {3, ended}}},
		"an older session ended":    {steps: []step{{3, &wire.Answer{Result: wire.SessionEnded, Session: 6}}}},
		"it has a clone":            {steps: []step{{3, ended}}, occurrences: rival(scenario.Clone, 2)},
		"its credential registered": {steps: []step{{3, ended}}, occurrences: rival(scenario.Reregister, 2)},
		"its clone is yet to come":  {steps: []step{{3, ended}}, occurrences: rival(scenario.Clone, 9), checked: 1, evicted: 1},
	} {
		shard := &Shard{s: s, logs: new(wire.Map), meter: newMeter(s, 0, 1)}
		tap := newTap(shard, &scenario.Device{Occurrences: c.occurrences})
		opening := []step{{0, &wire.Greeting{Lease: 30_000}}, {0, register}, {1, &wire.Answer{Result: wire.Registered, Session: 7, Nonce: nonce}}}
		for _, step := range append(opening, c.steps...) {
			shard.clock.Start = time.Now().Add(-time.Duration(step.second) * time.Second)
			tap.see(step.message.Append(nil))
		}
		var evicted uint64
		if found := shard.meter.result.Findings; len(found) == 1 && found[0].Kind == audit.ActiveEvicted {
			evicted = found[0].Count
		}
		if checked := shard.meter.result.Traffic.EndsChecked; checked != c.checked || evicted != c.evicted {
			t.Errorf("%s: %d checked and %d evicted, want %d and %d", name, checked, evicted, c.checked, c.evicted)
		}
	}
}
