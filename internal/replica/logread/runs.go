package logread

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The records of an answer's runs may take about runFactor times its limit, once they are written out.
const runFactor = 16

// A run is a wire.Run, which is encoded once for all the feeds of a pass.
type run struct {
	records []wire.Record
	bytes   []byte
	start   []byte // of every topic
}

// giveAll hands the wanted records of one entry to the queries that want them.
func (r *Reader) giveAll(records []wire.Record) {
	takesRuns := slices.ContainsFunc(r.bySet, func(q *Query) bool { return q.Runs })
	for len(records) > 0 {
		n := 1
		if takesRuns {
			n = max(1, wire.RunLength(records))
		}
		if n > 1 {
			r.giveRun(records[:n])
		} else {
			r.give(&records[0])
		}
		records = records[n:]
	}
}

func (r *Reader) giveRun(records []wire.Record) {
	whole := run{records: records}
	r.runBytes, whole.start = wire.AppendRun(r.runBytes[:0], records)
	whole.bytes = r.runBytes
	for _, q := range r.bySet {
		if q.done || records[len(records)-1].Commit <= q.Answer.Through || q.takeRun(&whole) {
			continue
		}
		for i := range records {
			if q.Set.Matches(records[i].Topic) {
				q.take(&records[i])
			}
		}
	}
	for i := 0; i < len(records) && r.byPrefix.Len() > 0; i++ {
		r.giveByPrefix(&records[i])
	}
}

// takeRun adds a whole run to a feed's answer, or reports false if its records must be looked at one by one.
func (q *Query) takeRun(r *run) bool {
	a, first, last := &q.Answer, &r.records[0], r.records[len(r.records)-1].Commit
	if !q.Runs || !q.Set.Matches(r.start) || first.Commit <= max(a.Through, q.portion.shared) || last > q.end ||
		a.Count > 0 && last > q.viewEnds || len(q.Frame)+len(r.bytes) > q.room {
		return false
	}
	if a.Count == 0 {
		q.viewEnds = q.views.At(first.Commit).Last
	}
	q.Frame, q.inRuns = append(q.Frame, r.bytes...), q.inRuns+len(r.records)*first.StampedSize()
	a.Through, a.Count, a.Extended = last, a.Count+uint32(len(r.records)), true
	a.Full = len(q.Frame) >= q.limit || q.inRuns >= runFactor*q.limit
	q.done = a.Full
	return true
}
