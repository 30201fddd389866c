package broker

import (
	"bytes"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// Receipts are forgotten, topics are deleted and their numbers used again, and the state is replaced, all after entries have been scouted.
func TestScoutedEntriesGiveTheSerialResult(t *testing.T) {
	limits := DefaultLimits()
	limits.Sessions, limits.Receipts, limits.Lease = 16, 280, session.MinLease
	serial, traffic := newSizedPrimary(wire.Format5, limits, Growth{Others: allAt(290)}), newFleet(300, 40).yield(true)
	traffic.tagged, traffic.rate = true, 1000
	for round := range 60 {
		traffic.head = serial.head
		traffic.fill(serial, 10, 1+round)
		serial.commitEntry(AppendDropTopics(nil, []string{"meters/00001", "meters/"}[round%2], true))
		if round%20 == 19 {
			serial.commitEntry(AppendDisown(nil))
		}
	}
	for _, concurrent := range []bool{false, true} {
		plain, scouted, entries, hinted := New(), New(), serial.log.entries, 0
		scouted.scouting.on = true
		const lead = 3
		for i, e := range entries {
			decoded := make(chan struct{})
			go func() {
				defer close(decoded)
				if i+lead < len(entries) {
					scouted.DecodeAhead(&entries[i+lead])
				}
			}()
			if !concurrent {
				<-decoded
			}
			want, got := []Part{{Size: int(e.Length)}}, []Part{{Size: int(e.Length)}}
			scouted.Apply(e, got)
			if hinted += scouted.ahead.scouted; i%50 == 0 {
				restart(t, scouted)
			}
			if plain.Apply(e, want); !bytes.Equal(got[0].Answers, want[0].Answers) || scouted.Digest() != plain.Digest() {
				t.Fatalf("they differ at op %d", e.Op)
			}
			<-decoded
		}
		requireSameState(t, plain, scouted)
		if !concurrent && hinted < traffic.turn*9/10 {
			t.Errorf("%d of %d commands were scouted", hinted, traffic.turn)
		}
	}
}
