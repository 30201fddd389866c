package audit

import (
	"math"

	"corvale.example/harrowgate/internal/lab/drill/record"
)

// checkListeners requires that each listener heard exactly its own records, in order.
func checkListeners(found *record.Findings, set *record.Set) {
	first := set.Observers()[0] // commands are written only in the first log
	for i, l := range set.Scenario.Listeners {
		heard, until := record.Sequence{}, uint64(math.MaxUint64)
		for _, shard := range set.Shards {
			heard.Add(shard.Listeners[i].Heard)
			until = min(until, shard.Listeners[i].Until)
		}
		switch want := first.Heard[l.Source]; {
		case heard == want.Sum:
		case heard.Count < want.Sum.Count && (until < want.Last || len(set.Missing) > 0), heard.Count > want.Sum.Count && first.Unread > 0:
			found.Add(Unfinished, "%s had heard %d records by the end, and the observer %d", l.Name, heard.Count, want.Sum.Count)
		case heard.Count != want.Sum.Count:
			found.Add(ConsumerWrong, "%s heard %d records, of %d", l.Name, heard.Count, want.Sum.Count)
		default:
			found.Add(ConsumerWrong, "%s heard records that differ in content or order", l.Name)
		}
	}
}
