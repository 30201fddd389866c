package broker

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var update = flag.Bool("update", false, "rewrite the golden files")

func position(op wire.PositionOp, name, prefix string, commit wire.Commit) []byte {
	p := wire.Position{Op: op, Name: []byte(name), Prefix: []byte(prefix), Commit: commit}
	return command("reader", wire.KindPosition, p.Append(nil)).Append(nil)
}

// goldenPrimary has applied every kind of command, and has something in every part of its state.
func goldenPrimary() *primary {
	f := newFleet(48, 4)
	f.payload, f.writes = []byte("reading"), 3
	p := f.start(Limits{Sessions: 4, Lease: time.Second, Receipts: 3, Topics: 3, MaxBytes: 3000})
	f.fill(p, 8, 2)
	lie := p.verdicts()
	lie[len(lie)-1]++
	p.now += time.Second
	p.commitEntry(slices.Concat(
		position(wire.PositionOpen, "billing", "meters/000001", 0), position(wire.PositionOpen, "audit", "", 0), lie,
		AppendDropConsumer(nil, "audit", ""), AppendRevoke(nil, "stolen", 1234), AppendFull(nil, true),
		AppendEndSession(nil, string(f.names[f.open[0].gateway]), 0), AppendConfigure(nil, Limits{MaxAge: time.Hour}, FieldMaxAge),
	))
	return p
}

func golden(t *testing.T, file string, got []byte) []byte {
	t.Helper()
	if *update {
		if err := os.WriteFile(file, got, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return want
}

// Replicas of different builds apply one log, so the stored log must give the stored checkpoint.
func TestGoldenLogAndCheckpointOfFormat1(t *testing.T) {
	p := goldenPrimary()
	var log []byte
	for _, e := range p.log.entries {
		log = append(log, e.Bytes...)
	}
	b := New()
	for log = golden(t, "testdata/log-v1.bin", log); len(log) > 0; {
		e, err := vsr.DecodeEntry(log)
		if err != nil {
			t.Fatal(err)
		}
		b.Apply(e, nil)
		log = log[e.Size():]
	}
	requireSameState(t, b, p.Broker)
	if got := checkpointOf(t, b); !bytes.Equal(got, golden(t, "testdata/checkpoint-v1.bin", got)) {
		t.Fatal("the checkpoint has changed, so it needs a new version")
	}
}

func TestLoadRefusesWhatIsNotACheckpoint(t *testing.T) {
	good := checkpointOf(t, goldenPrimary().Broker)
	for size := range good {
		if _, err := Load(bytes.NewReader(good[:size])); err == nil {
			t.Fatalf("loaded the first %d bytes of %d", size, len(good))
		}
	}
	for want, data := range map[string][]byte{
		"version 9 is not supported": slices.Concat(good[:8], []byte{9}, good[9:]),
		"does not start with":        slices.Concat([]byte("x"), good[1:]),
		"after its end":              append(slices.Clone(good), 0),
	} {
		if _, err := Load(bytes.NewReader(data)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestSnapshotIgnoresLaterEntries(t *testing.T) {
	f := newFleet(2000, 300)
	limits := DefaultLimits()
	limits.MaxBytes = 100_000
	p := f.start(limits)
	f.fill(p, 50, 20)
	want, snapshot, topics := checkpointOf(t, p.Broker), p.Snapshot(), p.Topics("meters/")
	f.fill(p, 200, 20)

	var got bytes.Buffer
	if _, err := snapshot.WriteTo(&got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("the snapshot changed (%v)", err)
	}
	if _, err := snapshot.WriteTo(&got); err == nil {
		t.Error("a released snapshot was written")
	}
	records := uint64(0)
	for topic := range topics {
		records += topic.Records
	}
	if records != 50*20 {
		t.Errorf("the captured topics have %d records", records)
	}
}

func TestAnswersGoToTheirParts(t *testing.T) {
	closing := func(session wire.SessionID) []byte {
		return command("A", wire.KindClose, (&wire.Close{Session: session}).Append(nil)).Append(nil)
	}
	bodies := [][]byte{slices.Concat(closing(11), closing(12)), nil, AppendDropConsumer(nil, "x", ""), closing(13)}
	var parts []Part
	for _, body := range bodies {
		parts = append(parts, Part{Size: len(body)})
	}
	New().Apply(seal(vsr.Header{}, 0, 5, append(slices.Concat(bodies...), closing(14)...)), parts)

	var got []string
	for _, part := range parts {
		var sessions []wire.SessionID
		for frames := part.Answers; len(frames) > 0; {
			var frame wire.Frame
			var a wire.Answer
			if frame, frames, _ = wire.NextAnswer(frames); a.Decode(frame.Body()) != nil {
				t.Fatalf("bad answers %x", part.Answers)
			}
			sessions = append(sessions, a.Session)
		}
		got = append(got, fmt.Sprint(sessions, errors.Is(part.Err, ErrNoConsumer)))
	}
	if want := []string{"[11 12] false", "[] false", "[] true", "[13] false"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestOneConsumerTooManyIsRefused(t *testing.T) {
	p := newPrimary()
	for i := range topiclog.MaxOwnedConsumers + 1 {
		var a wire.Positioned
		err := a.Decode(wire.Frame(p.commitEntry(position(wire.PositionOpen, fmt.Sprint(i), "", 0)).Answers).Body())
		if err != nil || (a.Result == wire.Refused) != (i == topiclog.MaxOwnedConsumers) {
			t.Fatalf("consumer %d: %+v, %v", i, a, err)
		}
	}
}

// The sweep takes many entries over these topics, and a consumer is deleted in the middle of it.
func TestFloorWaitsForTheSweep(t *testing.T) {
	f := newFleet(3000, 20_000)
	limits := DefaultLimits()
	limits.KeepBytes = 0
	p := f.start(limits)
	f.fill(p, 100, 100)
	idle := func(entries int) {
		for range entries {
			p.now += time.Millisecond
			p.commitEntry(nil)
		}
	}
	end := p.head.Last
	p.commitEntry(slices.Concat(position(wire.PositionOpen, "all", "", 0), position(wire.PositionOpen, "most", "meters/00", end)))
	idle(110)
	p.commitEntry(slices.Concat(position(wire.PositionAdvance, "all", "", end), AppendDropConsumer(nil, "all", "")))
	idle(200)
	if s := p.Stats(); s.Floor > 1 || !strings.HasPrefix(s.Pin.Topic, "meters/01") {
		t.Fatalf("floor %d, pinned by %+v", s.Floor, s.Pin)
	}
	p.commitEntry(position(wire.PositionOpen, "rest", "meters/01", end))
	idle(200)
	if s := p.Stats(); s.Floor < end || s.Floor > end && !p.Format().Has(rule.ReleaseByTopic) { // or else a position holds the whole log
		t.Fatalf("floor %d of %d, pinned by %+v", s.Floor, end, s.Pin)
	}
}

func TestMarksStayFewAndTheSizeLimitHolds(t *testing.T) {
	f := newFleet(100, 5)
	limits := DefaultLimits()
	limits.MaxBytes = 4 << 20
	p := f.start(limits)
	var buf []byte
	for range 40_000 {
		e := f.entry(buf, p.Broker, 1)
		p.Apply(e, nil)
		if buf = e.Bytes; p.topicLog.RetainedBytes() > 4<<20 || p.probe().Sizes().Marks > 2000 {
			t.Fatalf("%d bytes retained, under %d marks", p.topicLog.RetainedBytes(), p.probe().Sizes().Marks)
		}
	}
	if p.topicLog.RetainedBytes() < 4<<20*99/100 {
		t.Errorf("only %d bytes retained", p.topicLog.RetainedBytes())
	}
}

func TestOperatorsSeeCredentialsAndConsumers(t *testing.T) {
	p := goldenPrimary()
	if got := p.Inspect("stolen"); got.RevokedBefore != 1234 || got.Live != nil || got.Remembered || got.Horizon == 0 {
		t.Errorf("%+v", got)
	}
	if got := p.Revocations(); len(got) != 1 || got[0].Key != wire.KeyOf("stolen") {
		t.Errorf("%+v", got)
	}
	got := p.Consumers()()
	if len(got) != 1 || got[0].Name != "billing" || got[0].Owner != "reader" || got[0].Position+wire.Commit(got[0].Lag) != p.entry.LastRecord || got[0].LagBytes == 0 {
		t.Errorf("%+v", got)
	}
}

// FuzzApply gives two replicas any entry. They must agree, and a reader must
// find as many records as they applied.
func FuzzApply(f *testing.F) {
	for _, e := range goldenPrimary().log.entries {
		f.Add(e.Body(), uint16(e.Numbers))
		f.Add(e.Body(), uint16(e.Numbers/2))
	}
	f.Fuzz(func(t *testing.T, body []byte, numbers uint16) {
		traffic := newFleet(48, 4)
		traffic.payload, traffic.writes = nil, 3
		p, backup := traffic.start(DefaultLimits()), New()
		traffic.fill(p, 8, 2)
		p.Peek(p.Probe(nil, body), body)
		e := seal(p.head, p.now, int(numbers), body)
		p.head, p.log.entries = e.Header, append(p.log.entries, e)
		p.Apply(e, []Part{{Size: len(body)}})
		if err := p.commitEntry(p.verdicts()).Err; err != nil {
			t.Fatal(err)
		}

		for _, e := range p.log.entries {
			backup.Apply(e, nil)
		}
		restart(t, backup)
		requireSameState(t, p.Broker, backup)
		records, _ := readAll(t, p.NewReader(&p.log), wire.Fetch{})
		if s := p.Stats(); s.Floor <= 1 && uint64(len(records)) != s.Table.Counts.Applied {
			t.Fatalf("read %d records of %d", len(records), s.Table.Counts.Applied)
		}
	})
}

// FuzzLoad requires that whatever loads can carry on.
func FuzzLoad(f *testing.F) {
	f.Add(checkpointOf(f, goldenPrimary().Broker))
	f.Add(checkpointOf(f, New()))
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := Load(bytes.NewReader(data))
		if err != nil || max(wire.Commit(b.entry.Op), b.entry.Commit, wire.Commit(b.entry.Time)) > 1<<62 {
			return
		}
		traffic := newFleet(48, 4)
		traffic.head = vsr.Header{Op: b.entry.Op, Last: b.entry.Commit, Time: b.entry.Time}
		traffic.fill(&primary{Broker: b}, 4, 2)
		b.Stats()
		b.Consumers()()
		restart(t, b)
	})
}
