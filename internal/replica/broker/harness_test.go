package broker

import (
	"bytes"
	"fmt"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// failer is what testing.T and rapid.T share.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// memoryLog is a Log whose entries before trimmed are gone.
type memoryLog struct {
	entries []vsr.Entry
	trimmed int
	read    int // bytes handed out
	step    int // if set, Locate knows only every step'th entry
}

func (l *memoryLog) Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	start := int(from) - 1
	if start < l.trimmed || start >= len(l.entries) {
		return nil, vsr.ErrMissing
	}
	end := start
	for size := 0; end < len(l.entries) && size < maxBytes; end++ {
		size += l.entries[end].Size()
		l.read += l.entries[end].Size()
	}
	return l.entries[start:end], nil
}

func (l *memoryLog) Locate(number wire.Commit) vsr.Op {
	n := sort.Search(len(l.entries), func(i int) bool { return l.entries[i].First() > number })
	if n <= l.trimmed {
		return 0
	}
	if l.step > 0 {
		n = max(l.trimmed+1, n-n%l.step)
	}
	return vsr.Op(n)
}

// trim drops every entry that the floor has released.
func (l *memoryLog) trim(floor wire.Commit) {
	for l.trimmed < len(l.entries) && l.entries[l.trimmed].Last <= floor {
		l.trimmed++
	}
}

// seal makes the entry that follows previous.
func seal(previous vsr.Header, now time.Duration, numbers int, body []byte) vsr.Entry {
	h := vsr.Header{
		View: previous.View, Op: previous.Op + 1, Kind: vsr.KindBatch, Format: raised(wire.Format(previous.Format)), Clock: previous.Clock,
		Time: now, Numbers: uint32(numbers), Last: previous.Last + wire.Commit(numbers),
	}
	return vsr.Seal(h, append(make([]byte, vsr.HeaderSize, vsr.HeaderSize+len(body)), body...))
}

func numbersOf(commands []byte) (n int) {
	var w apply.Walker
	for w.Over(commands, 1, 1<<62); w.Next(); {
		n += int(w.Numbers)
	}
	return n
}

// A primary is a broker with its log.
type primary struct {
	*Broker
	log  memoryLog
	head vsr.Header
	now  time.Duration
}

func newPrimary() *primary { return &primary{Broker: New()} }

// commitEntry logs and applies one entry.
func (p *primary) commitEntry(commands []byte) Part {
	e := seal(p.head, p.now, numbersOf(commands), commands)
	p.head, p.log.entries = e.Header, append(p.log.entries, e)
	parts := []Part{{Size: len(commands)}}
	p.Apply(e, parts)
	return parts[0]
}

// verdicts returns the command that carries all pending verdicts.
func (p *primary) verdicts() []byte {
	command, _ := p.AppendVerdicts(nil, 0, vsr.MaxBody)
	return command
}

// readOnce returns the frame that answers a request, and that frame's head.
func readOnce(r *logread.Reader, request *wire.Fetch) ([]byte, wire.Delivery, error) {
	q := logread.Query{Fetch: *request}
	q.Made, q.Resumed = wire.MadeWhenever, true
	err := r.Serve(&q)
	return q.Frame, q.Answer, err
}

// readAll reads to the head in as many frames as that takes.
func readAll(t failer, r *logread.Reader, request wire.Fetch) (records []wire.Record, result wire.Result) {
	t.Helper()
	for {
		frame, head, err := readOnce(r, &request)
		if err != nil {
			t.Fatalf("read after %d: %v", request.After, err)
		}
		var decoded wire.Delivery
		if err := decoded.Decode(wire.Frame(frame).Body()); err != nil || decoded.Through != head.Through {
			t.Fatalf("the frame says %+v (%v), and its head %+v", decoded, err, head)
		}
		if request.Limit != 0 && decoded.Count > request.Limit {
			t.Fatalf("%d records, and the limit was %d", decoded.Count, request.Limit)
		}
		for range decoded.Count {
			var record wire.Record
			if decoded.Data, err = record.NextStamped(decoded.Data); err != nil {
				t.Fatalf("%v", err)
			}
			records = append(records, record)
		}
		switch {
		case len(decoded.Data) != 0:
			t.Fatalf("%d bytes after the last record", len(decoded.Data))
		case head.Result != wire.OK || head.Through >= head.Head:
			return records, head.Result
		case head.Through <= request.After:
			t.Fatalf("a read after %d made no progress towards %d", request.After, head.Head)
		}
		request.After = head.Through
	}
}

func checkpointOf(t failer, b *Broker) []byte {
	t.Helper()
	var buf bytes.Buffer
	if n, err := b.Snapshot().WriteTo(&buf); err != nil || n != int64(buf.Len()) {
		t.Fatalf("wrote %d of %d bytes: %v", n, buf.Len(), err)
	}
	return buf.Bytes()
}

// restart passes b through a checkpoint.
func restart(t failer, b *Broker) {
	t.Helper()
	loaded, err := Load(bytes.NewReader(checkpointOf(t, b)))
	if err != nil {
		t.Fatalf("%v", err)
	}
	b.Replace(loaded)
}

func requireSameState(t failer, a, b *Broker) {
	t.Helper()
	if a.Digest() != b.Digest() || !bytes.Equal(checkpointOf(t, a), checkpointOf(t, b)) {
		t.Fatalf("replicas differ:\n%+v\n%+v", a.Stats(), b.Stats())
	}
}

func command(name string, kind wire.Kind, frame wire.Frame) *wire.Command {
	return &wire.Command{Kind: kind, Key: wire.KeyOf(name), Name: []byte(name), Body: frame.Body()}
}

func newWrite(topic, payload string) wire.Write {
	return wire.Write{Checksum: wire.Checksum([]byte(topic), []byte(payload)), Topic: []byte(topic), Payload: []byte(payload)}
}

func describeRecord(r wire.Record) string {
	return fmt.Sprintf("commit %d: %s[%d] = %q from %s session %d request %d", r.Commit, r.Topic, r.Offset, r.Payload, r.Credential, r.Session, r.Request)
}

func (b *Broker) probe() topiclog.Probe { return topiclog.NewProbe(b.topicLog) }

// positionOf returns the first position with a name, or the zero Consumer.
func (b *Broker) positionOf(name string) Consumer {
	page := ConsumerPage{Limit: 1, Ended: true, Wanted: func(n, _ string) bool { return n == name }}
	return append(b.ConsumersIn(page)(), Consumer{})[0]
}

// heard returns the wire.Command.Heard of an edge that is up to date. Those of format 1 had none.
func (p *primary) heard() wire.Commit {
	if !p.Format().Has(rule.LateCommandChecks) {
		return 0
	}
	return p.entry.Commit
}
