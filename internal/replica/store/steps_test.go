package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// stepOf returns a gateway's next step at QoS 2. It stores its outbox, and then advances two positions.
func stepOf(gateway, step int, heard wire.Commit) []byte {
	name, record := fmt.Sprint("gateway-", gateway), wire.Commit(1<<48+gateway*5000+step/3)
	hash := wire.MQTTFilterHash(name)
	cmd := wire.Command{Kind: wire.KindPosition, Gateway: true, Heard: heard, Key: wire.KeyOf(name), Name: []byte(name)}
	if step%3 == 0 {
		check := wire.MQTTCommand{Checks: true, Client: hash, Persistent: true, Sends: true}
		check.Revision, check.Outgoing = uint64(step+1), []wire.MQTTOutgoing{{ID: uint16(step/3 + 1), Commit: record, Sender: hash, Received: true}}
		cmd.Kind, cmd.Body = wire.KindSubmit, (&wire.Submit{Session: wire.SessionID(gateway + 1), MQTT: check.Append(nil)}).AppendBody(nil)
	} else {
		p := wire.Position{Op: wire.PositionAdvance, Commit: record, Name: fmt.Appendf(nil, "mqtt %x", hash>>(step%3*8))}
		cmd.Body = wire.Frame(p.Append(nil)).Body()
	}
	return cmd.Append(nil)
}

// extendBySteps adds to the expected log an entry with so many steps of some gateways, each drawn at random.
func (r *rig) extendBySteps(format wire.Format, gateways, count int) []vsr.Entry {
	parent, buf, waited := r.want[r.top()].Header, bytes.Repeat([]byte{0}, vsr.HeaderSize), time.Duration(r.rng.Int64N(int64(2*time.Millisecond)))
	h := vsr.Header{
		Parent: parent.Sum, View: r.view, Op: parent.Op + 1, Commit: parent.Op, Last: parent.Last + wire.Commit(count), Numbers: uint32(count),
		Kind: vsr.KindBatch, Format: uint8(format), Time: parent.Time + waited, Clock: parent.Clock + uint64(waited.Milliseconds()),
	}
	for range count {
		gateway := r.rng.IntN(gateways)
		buf = append(buf, stepOf(gateway, r.steps[gateway], parent.Last+1)...)
		r.steps[gateway]++
	}
	r.want = append(r.want, vsr.Seal(h, buf))
	return r.want[r.top():]
}

func rigOfSteps(t testing.TB, format wire.Format, gateways, perEntry, entries int) *rig {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 256 << 10, CacheSize: -1})
	r.steps = map[int]int{}
	r.Economize(true)
	for range entries {
		check(t, r.Append(r.extendBySteps(format, gateways, perEntry)))
	}
	return r
}

func TestReadersStepsTakeLittleDiskHoweverTheyAlternate(t *testing.T) {
	for _, c := range []struct{ gateways, perEntry, most int }{{1, 1, 24}, {20, 1, 28}, {20, 8, 16}, {100, 40, 26}} {
		entries := 12_000 / c.perEntry
		r := rigOfSteps(t, wire.Format7, c.gateways, c.perEntry, entries)
		each := int(r.Used()) / 12_000
		if t.Logf("%+v: %d bytes", c, each); each > c.most {
			t.Errorf("%+v: a step takes %d bytes", c, each)
		}
		r.crash(r.top(), false)
		for op := vsr.Op(1); op <= r.top(); op += r.top() / 20 {
			r.holds(op, op)
		}
	}
}

// Release 0.6.0 must read the log until the switch.
func TestEntriesOfFormat6HaveOnlyItsShortFrames(t *testing.T) {
	r, key := rigOfSteps(t, wire.Format6, 2, 1, 300), newFrameKey(testID.Cluster, 1)
	var s series
	for i := 2; i < len(r.want); i++ {
		s.begin(&r.want[i-1], 0)
		frame := s.shorten(key, &r.want[i], 200, 1)
		if frame != nil && (frame[0]&shortHasPicks != 0 || wire.Kind(r.want[i].Body()[3]) != wire.KindPosition) {
			t.Fatalf("entry %d has the frame %x", i, frame)
		}
		if s.shorten(key, &r.want[i], 4<<10, 1) != nil {
			t.Fatalf("entry %d lies 4 KiB into a series", i)
		}
	}
}

func TestDamageBeforeAFrameWithPicksIsNotTakenForATornWrite(t *testing.T) {
	const entries = 5
	for _, perEntry := range []int{2, 30} {
		beforeLast := rigOfSteps(t, wire.Format7, 9, perEntry, entries-1).Used()
		for at := int64(0); at < beforeLast; at += int64(perEntry) / 2 {
			r := rigOfSteps(t, wire.Format7, 9, perEntry, entries)
			r.checkpoint(entries-2, "state")
			name := r.files(segmentPrefix)[0]
			b := readFile(r.fs, name)
			b[at] ^= 0x10
			writeFile(t, r.fs, name, b)
			r.crash(entries-2, true)
		}
	}
}

func TestTheLayoutOfAFrameWithPicksDoesNotChange(t *testing.T) {
	r := rigOfSteps(t, wire.Format7, 1, 2, 3)
	var s series
	s.begin(&r.want[1], 0)
	s.extend(&r.want[2])
	if got, want := fmt.Sprintf("%x", s.shorten(newFrameKey(testID.Cluster, 1), &r.want[3], 300, 2)), "1e11deb05051a37fda9563010a0414058c01018001058c0101"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzFrameWithPicks(f *testing.F) {
	r, key := rigOfSteps(f, wire.Format7, 9, 30, 2), newFrameKey(testID.Cluster, 1)
	var s series
	s.begin(&r.want[1], 0)
	f.Add(s.shorten(key, &r.want[2], 200, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, _ := key.shortFrame(data, 200)
		if frame == nil {
			return
		}
		if e, ok := s.expand(frame); ok {
			if frame = s.shorten(key, &e, 200, 1); frame != nil {
				frame, op := key.shortFrame(frame, 200)
				if again, ok := s.expand(frame); !ok || op != e.Op || !bytes.Equal(again.Bytes, e.Bytes) {
					t.Fatalf("%+v does not survive", e.Header)
				}
			}
		}
	})
}

func BenchmarkShortenSteps(b *testing.B) {
	r, key := rigOfSteps(b, wire.Format7, 5000, 60, 8), newFrameKey(testID.Cluster, 1)
	var s series
	b.SetBytes(int64(8 * r.want[1].Length))
	for b.Loop() {
		s.begin(&r.want[1], 0)
		for i := 2; i <= 8; i++ {
			s.shorten(key, &r.want[i], 200, 1)
			s.extend(&r.want[i])
		}
	}
}
