package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A deletion is an operator's command to forget topics.
type deletion struct {
	command []byte
	prefix  string
	discard bool
	heard   wire.Commit
}

// deleteTopics sends such a command, which may come late, and again later still.
func (w *World) deleteTopics() {
	o := w.oracle
	if _, heard := o.reference.Applied(); heard == 0 {
		return // in a command, 0 stands for a tool that does not say what it has seen
	}
	command := o.newDeletion(pick(w.rand, "a/0", "a/", "b/1", "b/"), w.chance(0.6))
	for _, delay := range []time.Duration{pick(w.rand, 0, 0, w.while()), 3 * w.while()} {
		w.self.after(delay, func() {
			if !w.healed {
				w.command(command)
			}
		})
	}
}

// newDeletion returns the command of an operator who has seen all that is committed.
func (o *oracle) newDeletion(prefix string, discard bool) []byte {
	d := deletion{prefix: prefix, discard: discard}
	_, d.heard = o.reference.Applied()
	d.command = broker.Knowing(d.heard, broker.AppendDropTopics(nil, d.prefix, d.discard))
	o.deletions = append(o.deletions, d)
	return d.command
}

// learnDeletions comes before the entry's writes are learned, since they may begin a topic anew.
func (o *oracle) learnDeletions(e vsr.Entry) {
	for _, d := range o.deletions {
		if !bytes.Contains(e.Body(), d.command) {
			continue
		}
		deletable := map[string]bool{}
		for _, wr := range o.between([]byte(d.prefix), 0, e.Last) {
			if d.discard && wr.commit <= d.heard && wr.discarded == 0 {
				o.w.count("topics: record discarded", 1)
				wr.read, wr.discarded, wr.hiddenAt = true, e.Last, o.w.now
				o.noteDiscard(wr, e)
			}
			so, seen := deletable[string(wr.Topic)]
			deletable[string(wr.Topic)] = (so || !seen) && wr.read && wr.commit <= d.heard
		}
		for topic, so := range deletable {
			o.deletable[topic] = o.deletable[topic] || so
		}
		if d.discard {
			o.exposeToDiscard(&d)
		}
	}
}

// exposeToDiscard notes who may be told "truncated".
func (o *oracle) exposeToDiscard(d *deletion) {
	for _, f := range o.w.consumers {
		if strings.HasPrefix(d.prefix, f.config.Prefix) || strings.HasPrefix(f.config.Prefix, d.prefix) || o.positions[f.config.Name] < f.exposed {
			f.expose(d.heard)
		}
	}
}

// A witness stands between an edge's read side and a door. It requires that a client gets no record that
// was discarded before its first read, unless it names a replica.
type witness struct {
	reads.Sink
	side   *readSide
	began  time.Duration
	pinned bool
}

// Deliver implements reads.Sink.
func (s *witness) Deliver(a *reads.Answer) {
	w := s.side.e.w
	var r wire.Record
	for data := slices.Concat(a.Records()...); len(data) > 0; {
		data, _ = r.NextStamped(data) // the client meets any error
		for _, wr := range w.oracle.between(nil, r.Commit-1, r.Commit) {
			switch {
			case wr.discarded == 0:
			case wr.hiddenAt < s.began && !s.pinned:
				w.failf("an edge gave record %d to a reader that began %v after it was discarded", r.Commit, s.began-wr.hiddenAt)
			default:
				w.count("topics: an edge could not yet know of a discard", 1)
			}
		}
	}
	s.Sink.Deliver(a)
}

// nextOffset returns the offset that a topic's next record must have, given the one that it has.
func (o *oracle) nextOffset(topic string, given uint64) uint64 {
	if given == 0 && o.offsets[topic] > 0 && o.deletable[topic] {
		o.w.count("topics: begun anew", 1)
		o.offsets[topic] = 0
	}
	delete(o.deletable, topic)
	return o.offsets[topic]
}
