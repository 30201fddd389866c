package report

import (
	"fmt"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/lab/drill/record"
)

// Orders are the figures of one [[orders]] table.
type Orders struct {
	Commands int            `json:"commands"` // each shard sends its own
	Fates    map[string]int `json:"fates"`
	Lag      Quantiles      `json:"lag"`
	Reach    Quantiles      `json:"reach"`
	Send     Quantiles      `json:"send"`
	Cancel   Quantiles      `json:"cancel"`
}

func mergeOrders(set *record.Set) map[string]Orders {
	all := map[string]Orders{}
	for i, o := range set.Scenario.Orders {
		sum := record.Orders{Fates: map[string]int{}}
		for _, shard := range set.Shards {
			part := &shard.Orders[i]
			sum.Commands += part.Commands
			for fate, count := range part.Fates {
				sum.Fates[fate] += count
			}
			sum.Lag.Merge(&part.Lag)
			sum.Reach.Merge(&part.Reach)
			sum.Send.Merge(&part.Send)
			sum.Cancel.Merge(&part.Cancel)
		}
		all[o.Name] = Orders{sum.Commands, sum.Fates, quantiles(&sum.Lag), quantiles(&sum.Reach), quantiles(&sum.Send), quantiles(&sum.Cancel)}
	}
	return all
}

func (r *Report) orderFacts() (facts []Fact) {
	for _, name := range slices.Sorted(maps.Keys(r.Orders)) {
		o := r.Orders[name]
		text := fmt.Sprintf("%s: %s commands, sent within %v; lag p50 %v, p99 %v, worst %v; from the send p50 %v, p99 %v, worst %v",
			name, number(o.Commands), o.Send.Max, o.Lag.P50, o.Lag.P99, o.Lag.Max, o.Reach.P50, o.Reach.P99, o.Reach.Max)
		for _, fate := range slices.Sorted(maps.Keys(o.Fates)) {
			text += fmt.Sprintf("; %s %s", number(o.Fates[fate]), fate)
		}
		facts = append(facts, Fact{"Orders", text})
	}
	return facts
}
