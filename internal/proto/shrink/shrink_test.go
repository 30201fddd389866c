package shrink

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

const records = 10_000

// commands returns a frame of commands, whose payloads have so many bytes in common, and so many of their own.
func commands(common, own int) []byte {
	frame, payload, random := make([]byte, wire.DeliveryHeadSize), make([]byte, common+own), rand.NewChaCha8([32]byte{})
	_, _ = random.Read(payload)
	for i := range wire.Commit(records) {
		_, _ = random.Read(payload[common:])
		r := wire.Record{Commit: 1<<50 + i, Time: 1 << 60, Credential: []byte("control-room"), Topic: fmt.Appendf(nil, "commands/meter-%d/shed", 5e6+i), Payload: payload}
		frame = r.AppendStamped(frame)
	}
	return (&wire.Delivery{Result: wire.OK, Count: records}).Seal(frame)
}

func TestOnlyFramesThatShrinkAreCompressed(t *testing.T) {
	var s Shrinker
	alike, unlike := commands(64, 0), commands(0, 300)
	shrunk := s.Shrink(alike)
	if back, err := Expand(shrunk); err != nil || !bytes.Equal(back, alike) || len(shrunk) > len(alike)/5 {
		t.Errorf("%d bytes became %d, and then %d: %v", len(alike), len(shrunk), len(back), err)
	}
	if _, err := Expand(shrunk[:len(shrunk)-1]); err == nil {
		t.Error("a frame that was cut short was taken")
	}
	if back, err := Expand(s.Shrink(unlike)); err != nil || &back[0] != &unlike[0] {
		t.Errorf("random payloads were not left alone: %v", err)
	}
	for i := range skipped + 1 {
		if tried := len(s.Shrink(alike)) < len(alike); tried != (i == skipped) {
			t.Errorf("frame %d after those was compressed: %v", i, tried)
		}
	}
}

func FuzzExpand(f *testing.F) {
	f.Add(wire.Frame(new(Shrinker).Shrink(wire.End(append(wire.Begin(nil, wire.TypeDelivery), make([]byte, leastFrame)...), 0))).Body())
	f.Fuzz(func(t *testing.T, body []byte) {
		frame, err := Expand(wire.End(append(wire.Begin(nil, wire.TypeShrunk), body...), 0))
		if err == nil && (len(frame) < wire.HeaderSize || len(frame) > wire.MaxFrame) {
			t.Errorf("it gave a frame of %d bytes", len(frame))
		}
	})
}

func BenchmarkShrinkAndExpand(b *testing.B) {
	for name, frame := range map[string][]byte{"one payload": commands(64, 0), "random payloads": commands(0, 48)} {
		b.Run(name, func(b *testing.B) {
			var shrunk []byte
			for b.Loop() {
				shrunk = new(Shrinker).Shrink(frame)
				if _, err := Expand(shrunk); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(frame))/records, "plain-B/record")
			b.ReportMetric(float64(len(shrunk))/records, "sent-B/record")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*records), "ns/record")
		})
	}
}
