package broker

import (
	"cmp"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Decoder tells a reader what the entries that a broker has applied hold. It
// implements logread.Decoder, and may run beside Apply.
type Decoder struct {
	broker *Broker
	walk   apply.Walker
	warmer flat.Prefetcher
	copied []byte // one entry's pending verdicts
}

// NewDecoder returns a decoder for one goroutine.
func (b *Broker) NewDecoder() *Decoder { return &Decoder{broker: b} }

// NewBareDecoder returns one that knows no log. It can only list an entry's writes and the verdicts that it carries, void ones too.
func NewBareDecoder() *Decoder { return &Decoder{broker: bare()} }

var bare = sync.OnceValue(New)

// NewReader returns a reader, with no index, of the log that b applies.
func (b *Broker) NewReader(log logread.Log) *logread.Reader {
	return logread.New(b.NewDecoder(), log, nil)
}

// View implements logread.Decoder.
func (d *Decoder) View() logread.View {
	d.broker.mu.Lock()
	defer d.broker.mu.Unlock()
	view, dates := d.broker.visible.view, &d.broker.visible.dates
	view.Holds, view.Falls, view.Dated, view.Peak = d.holdsShare, dates.Falls(), dates.Earliest(), dates.Peak(view.Gone)
	return view
}

// holdsShare goes by the broker's present state, which may be newer than a view.
func (d *Decoder) holdsShare(read *wire.Fetch) bool {
	d.broker.mu.Lock()
	defer d.broker.mu.Unlock()
	return d.broker.topicLog.HoldsShare(read)
}

// Time implements logread.Decoder. Entries of format 1 have time 0.
func (d *Decoder) Time(e *vsr.Entry) (int64, bool) {
	d.broker.mu.Lock()
	defer d.broker.mu.Unlock()
	return d.broker.visible.dates.Of(e), e.Kind == vsr.KindBatch
}

// Decode implements logread.Decoder.
func (d *Decoder) Decode(writes []wire.Record, e *vsr.Entry, want func([]byte) bool, carried func(vsr.Op, []byte)) []wire.Record {
	d.warmer.Bytes(e.Bytes) // another core read them, and the walk would wait for one cache line after another
	at, _ := d.Time(e)
	walk, submit := &d.walk, &d.walk.Submit
	for walk.Start(e); walk.Next(); {
		if walk.Command.Kind == kindVerdicts && !d.voided(walk.At) {
			for op, verdicts, rest := nextItem(walk.Command.Body); op != 0; op, verdicts, rest = nextItem(rest) {
				carried(op, verdicts)
			}
		}
		if walk.Command.Kind == wire.KindFleet {
			writes = d.decodePart(writes, at, want)
		}
		for i := 0; walk.WellFormed && i < len(submit.Writes); i++ {
			if write := &submit.Writes[i]; want(write.Topic) {
				writes = append(writes, wire.Record{})
				r := &writes[len(writes)-1]
				r.Commit, r.Session, r.Request = walk.FirstWrite()+wire.Commit(i), submit.Session, submit.First+wire.RequestNum(i)
				r.Topic, r.Credential, r.Payload, r.Time, r.Tag = write.Topic, walk.Command.Name, write.Payload, at, write.Tag
				r.Extras = write.Extras
			}
		}
	}
	return writes
}

// voided reports whether readers must ignore the verdicts command with this commit number.
func (d *Decoder) voided(at wire.Commit) bool {
	d.broker.mu.Lock()
	defer d.broker.mu.Unlock()
	return slices.ContainsFunc(d.broker.pending.voided, func(s span) bool { return s.first <= at && at <= s.last })
}

// Pending implements logread.Decoder.
func (d *Decoder) Pending(op vsr.Op) (verdicts []byte, found bool, applied vsr.Op) {
	b := d.broker
	b.mu.Lock()
	defer b.mu.Unlock()
	first, verdicts, _ := nextItem(itemsAfter(b.pending.items, op-1))
	if first != op {
		return nil, false, max(b.visible.view.Op, b.pending.carrier)
	}
	d.copied = append(d.copied[:0], verdicts...)
	return d.copied, true, 0
}

// Judge implements logread.Decoder.
func (d *Decoder) Judge(writes []wire.Record, e *vsr.Entry, verdicts []byte) []wire.Record {
	reader, kept := verdictReader{verdict: verdict{commit: e.First() - 1}, rest: verdicts}, 0
	for i := range writes {
		if r := &writes[i]; reader.seek(r.Commit) {
			r.Offset, r.Session = reader.offset, cmp.Or(r.Session, reader.session)
			if kept != i {
				writes[kept] = *r
			}
			kept++
		}
	}
	return writes[:kept]
}
