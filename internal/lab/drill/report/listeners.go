package report

import (
	"fmt"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/lab/drill/record"
)

// Listeners are the figures of one [[listeners]] table.
type Listeners struct {
	Count   int        `json:"count"`
	Played  int        `json:"played"` // fewer than Count in a large warm run; the other figures are of these
	Records uint64     `json:"records"`
	Lag     Quantiles  `json:"lag"`
	Done    Quantiles  `json:"done"` // from the start of the group that writes to them
	CatchUp *Quantiles `json:"catch_up,omitempty"`
}

func mergeListeners(set *record.Set) map[string]Listeners {
	all := map[string]Listeners{}
	for i, l := range set.Scenario.Listeners {
		var sum record.Listeners
		for _, shard := range set.Shards {
			sum.Heard.Add(shard.Listeners[i].Heard)
			sum.Lag.Merge(&shard.Listeners[i].Lag)
			sum.Done.Merge(&shard.Listeners[i].Done)
			sum.CatchUp.Merge(&shard.Listeners[i].CatchUp)
		}
		figures := Listeners{Count: l.Count, Played: set.Scenario.Groups[l.Source].Listening(), Records: sum.Heard.Count, Lag: quantiles(&sum.Lag), Done: quantiles(&sum.Done)}
		if l.PauseLength > 0 {
			figures.CatchUp = new(quantiles(&sum.CatchUp))
		}
		all[l.Name] = figures
	}
	return all
}

func (r *Report) listenerFacts() (facts []Fact) {
	for _, name := range slices.Sorted(maps.Keys(r.Listeners)) {
		l := r.Listeners[name]
		who := number(l.Count)
		if l.Played < l.Count {
			who = fmt.Sprintf("a sample of %s out of %s", number(l.Played), who)
		}
		text := fmt.Sprintf("%s: %s heard %s records, lag p50 %v, p99 %v, worst %v", name, who, number(l.Records), l.Lag.P50, l.Lag.P99, l.Lag.Max)
		if l.CatchUp != nil {
			text += fmt.Sprintf("; after the pause half had caught up in %v, and all in %v", l.CatchUp.P50, l.CatchUp.Max)
		}
		facts = append(facts, Fact{"Listeners", text})
	}
	return facts
}
