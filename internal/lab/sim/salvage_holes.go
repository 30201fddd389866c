package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// salvageDamaged spoils some of a survivor's log, and salvages that. It has random numbers of its own, which differ by draw.
func (w *World) salvageDamaged(m *machine, survivor *vfs.Mem, draw uint64) {
	_, whole := m.inspect(survivor)
	r, damaged := rand.New(rand.NewPCG(whole.Head.Sum, draw)), survivor.Clone(1)
	names, _ := damaged.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	for range 1 + r.IntN(3) {
		damaged.FlipBit(names[r.IntN(len(names))], r.Int64N(8*w.plan.SegmentSize))
	}
	fs, report := w.transplant(m, damaged, 0, r.Uint64)
	if _, found := m.inspect(damaged); fs != nil && report.Holes != nil && w.oracle.committed(found.Head) {
		s, disk := w.openSuccessor(m, fs)
		if disk.Locate(s.state.Spent()+1) == 0 {
			w.failf("O9: the successor of a damaged disk cannot find its floor, %d, in its log", s.state.Floor())
		}
		if report.Holes.Patched {
			s.checkSpans(disk, wire.Commit(report.Through), report.Holes.Spans)
		} else {
			s.checkLosses(disk, wire.Commit(report.Through), report.Holes.Lost)
		}
	}
}

// checkConsumersTold requires that each named consumer which has yet to pass a lost record is refused, whatever its waiver.
func (s *successor) checkConsumersTold(wr *write, serve func(*logread.Query)) {
	for _, c := range s.state.Consumers()() {
		if c.Position >= wr.commit || !bytes.HasPrefix(wr.Topic, []byte(c.Prefix)) {
			continue
		}
		q := logread.Query{Fetch: wire.Fetch{Prefix: []byte(c.Prefix), After: c.Position, Reader: wire.ReaderOf(wire.KeyOf(c.Owner)), Made: wire.MadeWhenever}}
		if serve(&q); q.Answer.Result != wire.Truncated {
			s.w.failf("O12: the successor of a damaged disk lacks record %d, and answers %v to consumer %s", wr.commit, q.Answer.Result, c.Name)
		}
	}
}

// hasRead applies the rule of learnPositions to the successor's. Its salvage runs a pass of the sweep, which may retire an MQTT position before the parent's does.
// It may lose or advance no other position that the survivor had.
func (s *successor) hasRead(wr *write, through wire.Commit) (read bool) {
	for _, c := range s.w.oracle.reference.Consumers()() {
		if c.Name != valvePosition && !isMQTTPosition(c.Name) && c.Made <= through && countsFor(&c, wr) && c.Position < wr.commit {
			return false
		}
	}
	for _, c := range s.state.Consumers()() {
		if c.Name != valvePosition && countsFor(&c, wr) {
			if read = c.Position >= wr.commit; !read {
				return false
			}
		}
	}
	return read && !awaits(s.w.oracle.awaitedPrefix(), wr)
}

// checkLosses requires that a successor has each record through a commit number, or else refuses a reader
// from just before it. One that it lacks must have been read, or be among those that the salvage named.
func (s *successor) checkLosses(log logread.Log, through wire.Commit, lost []salvage.Loss) {
	w, reader := s.w, s.state.NewReader(log)
	serve := func(q *logread.Query) {
		if err := reader.Serve(q); err != nil {
			w.failf("the successor of a damaged disk cannot be read after %d: %v", q.After, err)
		}
	}
	has := map[wire.Commit]wire.Record{}
	for q := (logread.Query{Fetch: wire.Fetch{Until: through}}); q.After < through; q.After, q.Onward = q.Answer.Through, q.Answer.Onward {
		if serve(&q); q.Answer.Result != wire.OK {
			w.failf("the successor of a damaged disk answers %v after %d to a reader that skips", q.Answer.Result, q.After)
		}
		for data := bytes.Clone(q.Answer.Data); len(data) > 0; {
			var r wire.Record
			data, _ = r.NextStamped(data)
			if !w.controlRoom.has(r.Commit) {
				has[r.Commit] = r
			}
		}
	}
	for _, wr := range w.oracle.between(nil, 0, through) {
		r, found := has[wr.commit]
		delete(has, wr.commit)
		named := slices.IndexFunc(lost, func(l salvage.Loss) bool {
			return l.Topic == string(wr.Topic) && l.After < uint64(wr.commit) && uint64(wr.commit) <= l.Through &&
				wr.offset <= l.LastOffset && (l.FirstOffset == nil || *l.FirstOffset <= wr.offset)
		}) >= 0
		q := logread.Query{Fetch: wire.Fetch{Prefix: wr.Topic, After: wr.commit - 1}}
		switch serve(&q); {
		case found && (named || r.Offset != wr.offset || !bytes.Equal(r.Topic, wr.Topic) || !bytes.Equal(r.Payload, wr.Payload)):
			w.failf("the successor of a damaged disk has %v for record %d, and its salvage named %+v", r, wr.commit, lost)
		case found, w.oracle.inheritedForOthers(wr):
		case q.Answer.Result != wire.Truncated:
			w.failf("O12: the successor of a damaged disk lacks record %d, and answers %v to a reader from before it", wr.commit, q.Answer.Result)
		case !named && !wr.read && !s.hasRead(wr, through):
			w.failf("O10: the successor of a damaged disk lacks the unread record %d, and its salvage named only %+v", wr.commit, lost)
		case named:
			s.checkConsumersTold(wr, serve)
			w.count("salvage: a record named as lost", 1)
		}
	}
	if len(has) > 0 {
		w.failf("the successor of a damaged disk has %d records that did not take effect", len(has))
	}
	w.count("salvage: over a hole", 1)
}

// checkSpans is checkLosses for a log with an archive. Each unread record must be served as it was, unless its span is named, and its reader told.
func (s *successor) checkSpans(log logread.Log, through wire.Commit, spans []salvage.Span) {
	w, serve := s.w, s.w.offline(s.state, log)
	for _, wr := range w.oracle.between(nil, 0, through) {
		if wr.read || w.oracle.inheritedForOthers(wr) || s.hasRead(wr, through) {
			continue
		}
		named := slices.ContainsFunc(spans, func(s salvage.Span) bool { return s.After < uint64(wr.commit) && uint64(wr.commit) <= s.Through })
		q := logread.Query{Fetch: wire.Fetch{Prefix: wr.Topic, After: wr.commit - 1, Until: wr.commit}}
		var r wire.Record
		err := serve(&q)
		if len(q.Answer.Data) > 0 {
			_, _ = r.NextStamped(q.Answer.Data)
		}
		switch {
		case err != nil:
			w.failf("the patched successor of a damaged disk cannot be read at %d: %v", wr.commit, err)
		case named && q.Answer.Result != wire.Truncated:
			w.failf("O12: a patched successor lacks record %d, and answers %v to a reader from before it", wr.commit, q.Answer.Result)
		case named:
			w.count("salvage: a record in a lost span", 1)
		case r.Commit != wr.commit || !bytes.Equal(r.Payload, wr.Payload):
			w.failf("O10: a patched successor answers %v for the unread record %d, and its salvage named only %+v", q.Answer.Result, wr.commit, spans)
		}
	}
	w.count("salvage: patched", 1)
}
