package sim

import (
	"bytes"
	"strings"
	"time"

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
	if o.reference.Format() < wire.Format3 {
		return
	}
	d := deletion{prefix: pick(w.rand, "a/0", "a/", "b/1", "b/"), discard: w.chance(0.6)}
	_, d.heard = o.reference.Applied()
	d.command = broker.Knowing(d.heard, broker.AppendDropTopics(nil, d.prefix, d.discard))
	o.deletions = append(o.deletions, d)
	for _, delay := range []time.Duration{pick(w.rand, 0, 0, w.while()), 3 * w.while()} {
		w.self.after(delay, func() {
			if !w.healed {
				w.command(d.command)
			}
		})
	}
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
				wr.read, wr.readAt, wr.discarded = true, o.w.now, e.Last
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

// exposeToDiscard notes who may be told "truncated". A position on a wider prefix
// may not, unless it had lost records already.
func (o *oracle) exposeToDiscard(d *deletion) {
	for _, f := range o.w.consumers {
		if strings.HasPrefix(f.config.Prefix, d.prefix) || o.positions[f.config.Name] < f.exposed {
			f.expose(d.heard)
		}
	}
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
