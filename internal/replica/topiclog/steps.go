package topiclog

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A reader may need the log for each record that it passes. On a tight disk an awaited commit takes
// up to commitBytes, and a delivery at QoS 2 deliveryBytes, with their part of the sweep's entries.
const commitBytes, deliveryBytes = 32, 80

// A pace is the log that a reader may take for each commit number, from so many after the oldest record that holds the log.
type pace struct {
	from  uint64
	bytes float64
}

// StepBytes returns the most by which the log can grow while the readers of the oldest record that holds it catch up, each
// with steps for every record. Their steps stay until all before them has been read, and the log is trimmed lag bytes behind the slowest.
func (st *State) StepBytes(lag int64) int64 {
	held, r := st.HeldFrom(), &st.retention
	paces, most := st.paces(held)
	rate, skipped := 0.0, -most
	start := r.before(held)
	for _, m := range append(slices.Clip(r.marks), mark{commit: st.entry.Commit, bytes: st.entry.Bytes}) {
		if m.commit <= held {
			continue
		}
		numbers := st.lineage.Skips().Between(held, m.commit)
		for ; len(paces) > 0 && paces[0].from < numbers; paces = paces[1:] {
			rate, skipped = rate+paces[0].bytes, skipped+paces[0].bytes*float64(paces[0].from)
		}
		most = max(most, rate*float64(numbers)-skipped-float64(max(0, int64(m.bytes-start.bytes)-lag)))
	}
	return int64(most)
}

// paces lists those readers, slowest first, and what their steps for kept records may take before they come to that record.
// All gateways count as one reader, since each has its own records as a rule.
func (st *State) paces(held wire.Commit) (list []pace, forKept float64) {
	pin := st.retention.sweep.done.topic
	if pin == 0 {
		return nil, 0
	}
	topic, kept := st.topics.name(pin), 0
	for _, p := range st.release.kept.parcels {
		kept += p.Count
	}
	add := func(position wire.Commit, bytes float64) {
		list = append(list, pace{st.lineage.Skips().Between(held, position), bytes})
	}
	if st.gatewayHoldsLog() {
		add(held, deliveryBytes)
	}
	for _, ref := range st.consumers.others {
		if c := st.consumers.at(ref); c.standing != retired && c.scope().Covers(topic) {
			add(c.position, commitBytes/float64(max(1, c.shares)))
		}
	}
	slices.SortFunc(list, func(a, b pace) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.bytes, b.bytes)) })
	if len(list) > 0 && st.topics.pool.At(pin).first <= st.release.kept.through {
		forKept = list[0].bytes * float64(kept)
	}
	return list, forKept
}
