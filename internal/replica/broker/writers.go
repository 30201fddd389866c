package broker

import (
	"math"
	"sort"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// writers says whose commands fill the log, from format 3 on. It notes the sender
// of one byte in every so many. Counting for each credential would cost every
// write a lookup, and only those that hold a large share are ever asked for.
type writers struct {
	samples []Sample // above the local floor, oldest first; elements never change
	due     int64    // the bytes that are left before the next sample
}

// A Sample stands for about Bytes of one credential's commands.
type Sample struct {
	Name     string
	Priority bool
	Bytes    int64
	commit   wire.Commit
}

// Samples lie a 512th of the disks' log apart on average, and at least 4 KiB.
const (
	samplesPerLog   = 512
	leastSampleStep = 4 << 10
)

// sample counts the command that is running.
func (w *writers) sample(entry *apply.Entry, b *Broker) {
	cmd := &entry.Command
	if !entry.Format.Has(rule.WriterSamples) {
		return
	}
	w.due -= int64(len(cmd.Name) + len(cmd.Body))
	if w.due >= 0 {
		return
	}
	step := max(leastSampleStep, int64(b.topicLog.LocalBytes()/samplesPerLog))
	sample := Sample{Name: string(cmd.Name), Priority: cmd.Priority, commit: entry.At}
	// Uneven steps keep gateways that write in a fixed order from being always hit, or always missed.
	for random := uint64(entry.At); w.due < 0; sample.Bytes += step {
		random = flat.Mix(random, entry.Digest)
		w.due += step/2 + int64(random%uint64(step))
	}
	w.samples = append(w.after(b.LocalFloor()), sample)
}

func (w *writers) after(commit wire.Commit) []Sample {
	return w.samples[sort.Search(len(w.samples), func(i int) bool { return w.samples[i].commit > commit }):]
}

// Unreleased returns the samples of the log from the oldest record that holds it.
// Any goroutine may read them.
func (b *Broker) Unreleased() []Sample {
	return b.writers.after(max(b.topicLog.HeldFrom(), b.LocalFloor()))
}

// The section is: | due | samples (commit, bytes, priority, name) |
var writersSection = section{
	Name: "writers", Since: rule.WriterSamples,
	Capture: func(b *Broker) checkpoint.Image {
		w := b.writers
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uints(uint64(w.due), uint64(len(w.samples)))
			for _, s := range w.samples {
				e.Uints(uint64(s.commit), uint64(s.Bytes))
				e.Bool(s.Priority)
				e.Bytes([]byte(s.Name))
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		w := &b.writers
		w.due = int64(checkpoint.Bounded(d))
		for range d.List("samples", math.MaxInt32) {
			w.samples = append(w.samples, Sample{commit: wire.Commit(d.Uint()), Bytes: int64(checkpoint.Bounded(d)), Priority: d.Bool(), Name: string(checkpoint.Text(d))})
		}
	},
}
