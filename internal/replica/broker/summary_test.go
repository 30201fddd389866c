package broker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// visitors makes the visits of meters. Each way for one to be unusual is rare, so that it often comes alone.
type visitors struct {
	*rand.Rand
	last    []wire.Nonce
	tags    []uint64
	rare    int         // one in so many
	foreign wire.Commit // a since of another history, or 0
}

func newVisitors(count, rare int) *visitors {
	return &visitors{Rand: rand.New(rand.NewPCG(5, 6)), last: make([]wire.Nonce, count), tags: make([]uint64, count), rare: rare}
}

func meterName(meter int) string { return fmt.Sprint("meter-", meter) }

func (v *visitors) append(dst []byte, meter int, heard wire.Commit) []byte {
	name := meterName(meter)
	s := wire.Submit{Nonce: wire.VoucherNonce([4]byte{1}, 2, v.Uint64()), Since: heard, Finished: v.last[meter], Window: 4, Tenure: wire.Yield, First: 1}
	for range 1 + meter%3 {
		v.tags[meter]++
		s.Writes = append(s.Writes, wire.Write{Checksum: v.Uint64(), Topic: []byte("meters/" + name), Tag: v.tags[meter]})
	}
	c, w := wire.Command{Gateway: true, Heard: heard, Name: []byte(name)}, &s.Writes[len(s.Writes)-1]
	for _, differ := range []func(){
		func() { w.Topic = fmt.Append(nil, "other/", v.IntN(20)) }, func() { w.Deadline = 1 }, func() { w.Tag = 0 }, func() { c.Denied = 1 },
		func() { s.AsksTag = true }, func() { s.Tenure = wire.LeaseOrYield }, func() { s.Finished = wire.Nonce{} }, func() { s.First = 2 },
		func() { s.Window = 1 }, func() { s.Since -= min(s.Since-1, 2000) }, func() { c.Priority = true },
	} {
		if v.IntN(v.rare) == 0 {
			differ()
		}
	}
	if v.foreign != 0 && meter%10 == 0 {
		s.Since = v.foreign
	}
	v.last[meter] = s.Nonce
	c.Pack(&s, nil)
	return c.Append(dst)
}

func newMetersPrimary(receipts int) *primary {
	limits := DefaultLimits()
	limits.Sessions, limits.Receipts = 4, receipts
	return newSizedPrimary(wire.LatestFormat, limits, Growth{Others: allAt(receipts)})
}

// replayBoth applies a log to two brokers, which must agree after each entry. Each has its own preparation for an entry.
func replayBoth(t *testing.T, entries []vsr.Entry, prepare [2]func(b *Broker, e *vsr.Entry)) {
	brokers := [2]*Broker{New(), New()}
	for _, e := range entries {
		var answers [2][]byte
		for i, b := range brokers {
			prepare[i](b, &e)
			parts := []Part{{Size: int(e.Length)}}
			b.Apply(e, parts)
			answers[i] = parts[0].Answers
		}
		if !bytes.Equal(answers[0], answers[1]) || brokers[0].Digest() != brokers[1].Digest() {
			t.Fatalf("they differ at op %d", e.Op)
		}
	}
	requireSameState(t, brokers[0], brokers[1])
}

func TestSummariesGiveTheResultOfSteps(t *testing.T) {
	const meters, rounds = 90, 60
	p, v := newMetersPrimary(1000), newVisitors(meters, 60)
	for round := range rounds {
		heard := p.heard()
		p.now, p.head.Clock, v.foreign = p.now+6*time.Second, uint64(1.8e12+6000*round), 0
		switch round % 20 {
		case 5:
			for i := range 5 {
				name := meterName(round + i)
				p.commitEntry(AppendRevokeKey(nil, wire.Revocation{Key: wire.KeyOf(name), IssuedBefore: p.head.Clock * 1e6}, name))
			}
		case 10:
			p.head.Last += 100
			p.commitEntry(nil)
			heard, v.foreign = p.heard(), p.heard()-90
		}
		if round == rounds-10 {
			p.split(t, unsplit)
			p.head.View = vsr.Lineup(1).FirstView()
		}
		var commands []byte
		for _, meter := range v.Perm(meters) {
			commands = v.append(commands, meter, heard)
		}
		p.commitEntry(commands)
	}
	plain := 0
	for _, scouted := range []bool{false, true} {
		replayBoth(t, p.log.entries, [2]func(*Broker, *vsr.Entry){
			func(b *Broker, e *vsr.Entry) {
				if b.scouting.on = scouted; scouted {
					b.DecodeAhead(e)
				}
			},
			func(b *Broker, e *vsr.Entry) {
				b.DecodeAhead(e)
				for i, s := range b.decoded.waiting[0].summaries {
					b.decoded.waiting[0].summaries[i].plain, plain = false, plain+int(wire.Flag(s.plain, 1))
				}
			},
		})
	}
	if c := p.table.Stats().Counts; plain < meters*rounds || c.Passed < meters*rounds/2 {
		t.Errorf("only %d commands were plain, and the table counts %+v", plain, c)
	}
}

// The fleet is large enough for another goroutine to enter the notes.
func TestNobodyCanTellThatTagsAreNotedLater(t *testing.T) {
	const meters, together = 67_000, 1000
	p, v := newMetersPrimary(2*meters), newVisitors(meters, 3000)
	for first := 0; first < meters+20*together; first += together {
		var commands []byte
		for i := range together {
			meter := first + i
			if meter >= meters { // the same few again and again, beside some who ask
				meter, v.rare = i%700, 200
			}
			commands = v.append(commands, meter, p.heard())
		}
		p.now += time.Second
		p.commitEntry(commands)
	}
	w := wire.Write{Topic: []byte("late"), Tag: 77}
	s := wire.Submit{Nonce: wire.Nonce{1}, Since: p.heard(), Window: 1, Tenure: wire.Yield, AsksTag: true, First: 1, Writes: []wire.Write{w}}
	if a := p.answered(t, command("newcomer", wire.KindSubmit, s.Append(nil))); a.LastTag.Tag != w.Tag {
		t.Errorf("the last tag is %+v, just after a write with %d", a.LastTag, w.Tag)
	}
	replayBoth(t, p.log.entries, [2]func(*Broker, *vsr.Entry){
		func(*Broker, *vsr.Entry) {},
		func(b *Broker, e *vsr.Entry) {
			if b.tags.Len(); int(e.Op) == len(p.log.entries)-10 {
				restart(t, b)
			}
		},
	})
}
