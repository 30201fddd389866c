package broker

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestMissingEntriesAreNeverSkipped(t *testing.T) {
	f := newFleet(100, 5)
	p := f.start(DefaultLimits())
	f.fill(p, 6, 10)
	// The fourth entry of writes is held, but not the one after it, with its verdicts.
	short := memoryLog{entries: p.log.entries[:5]}
	r := p.NewReader(&short)
	_, head, err := readOnce(r, &wire.Fetch{})
	if err != nil || head.Result != wire.OK || head.Count != 30 || head.Through != short.entries[3].Last {
		t.Fatalf("%+v, %v", head, err)
	}
	_, stuck, err := readOnce(r, &wire.Fetch{After: head.Through})
	if !errors.Is(err, vsr.ErrMissing) || stuck.Result != wire.RetryLater || stuck.Count != 0 || stuck.Through != head.Through {
		t.Fatalf("%+v, %v", stuck, err)
	}

	// The hole is at the start.
	_, stuck, err = readOnce(p.NewReader(&memoryLog{entries: p.log.entries, trimmed: 3}), &wire.Fetch{})
	if !errors.Is(err, vsr.ErrMissing) || stuck.Result != wire.RetryLater || stuck.Count != 0 {
		t.Fatalf("%+v, %v", stuck, err)
	}
}

func TestFramesStayWithinTheLimit(t *testing.T) {
	f := newFleet(100, 5)
	f.payload = make([]byte, wire.MaxPayload)
	p := f.start(DefaultLimits())
	f.fill(p, 10, 4)
	frame, head, err := readOnce(p.NewReader(&p.log), &wire.Fetch{MaxBytes: 1 << 31})
	if err != nil || head.Count < 10 || head.Through == head.Head || len(frame) > wire.MaxFrame {
		t.Fatalf("%d bytes: %+v, %v", len(frame), head, err)
	}
}

// Readers follow the tail while the broker applies, checkpoints and takes state transfers.
func TestReadersRunBesideApply(t *testing.T) {
	const entries, visits = 600, 20
	f := newFleet(500, 50)
	source := f.start(DefaultLimits())
	transfers := map[vsr.Op][]byte{}
	for range entries / 100 {
		f.fill(source, 100, visits)
		transfers[source.entry.Op] = checkpointOf(t, source.Broker)
	}

	b := New()
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			r, request := b.NewReader(&memoryLog{entries: source.log.entries}), wire.Fetch{}
			offsets := map[string]uint64{}
			for count := 0; count < entries*visits; {
				frame, head, err := readOnce(r, &request)
				data := frame[wire.DeliveryHeadSize:]
				for i := uint32(0); i < head.Count && err == nil; i++ {
					var record wire.Record
					if data, err = record.NextStamped(data); record.Offset != offsets[string(record.Topic)] {
						err = errors.New("wrong offset: " + describeRecord(record))
					}
					offsets[string(record.Topic)]++
					count++
				}
				if err != nil {
					t.Error(err)
					return
				}
				request.After = head.Through
			}
		})
	}
	for _, e := range source.log.entries {
		switch state := transfers[e.Op]; {
		case state != nil:
			loaded, err := Load(bytes.NewReader(state))
			if err != nil {
				t.Fatal(err)
			}
			b.Replace(loaded)
		case e.Op%100 != 0: // it misses the entry before each transfer
			b.Apply(e, nil)
		}
	}
	readers.Wait()
	requireSameState(t, b, source.Broker)
}

// changingLog calls after once its first read has been answered.
type changingLog struct {
	memoryLog
	after func()
}

func (l *changingLog) Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	entries, err := l.memoryLog.Read(from, maxBytes)
	if after := l.after; after != nil {
		l.after = nil
		after()
	}
	return entries, err
}

// The disk holds an uncommitted entry, which a view change replaces and commits in the middle of a read.
func TestUncommittedEntriesAreNotBelieved(t *testing.T) {
	f := newFleet(100, 1)
	p := f.start(DefaultLimits())
	f.fill(p, 1, 1)
	wrong := p.verdicts()
	wrong[len(wrong)-2] = 77 // the offset
	log := &changingLog{memoryLog: memoryLog{entries: append(slices.Clone(p.log.entries), seal(p.head, p.now, 1, wrong))}}
	log.after = func() {
		p.commitEntry(p.verdicts())
		log.entries = p.log.entries
	}
	if records, _ := readAll(t, p.NewReader(log), wire.Fetch{}); len(records) != 1 || records[0].Offset != 0 {
		t.Fatalf("%+v", records)
	}
}
