package broker

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// unevenLog returns a primary whose entries have from no commands to more than are
// decoded ahead, and their answers. Some entries are damaged.
func unevenLog() (p *primary, answers [][]byte) {
	limits, random := DefaultLimits(), rand.New(rand.NewPCG(3, 4))
	limits.Sessions, limits.Receipts = 100, 700
	f := newFleet(1000, 300).yield(true)
	f.payload, f.tagged = f.payload[:8], true
	p, answers = f.start(limits), [][]byte{nil}
	for i, visits := range append(random.Perm(100), maxDecoded-1, maxDecoded, maxDecoded+1, 1, 2*maxDecoded/wire.MaxWindow) {
		if f.writes = random.IntN(wire.MaxWindow + 1); visits >= maxDecoded-1 {
			f.writes = 1
		}
		e := f.entry(nil, p.Broker, visits)
		if w := new(apply.Walker); i%10 == 5 {
			if w.Start(&e); w.Next() && w.WellFormed {
				w.Command.Body[0] += 1 << 3 // it claims one more write than it has
			}
		}
		parts := []Part{{Size: int(e.Length)}}
		p.Apply(e, parts)
		p.log.entries, answers = append(p.log.entries, e), append(answers, parts[0].Answers)
	}
	return p, answers
}

func TestDecodingAheadChangesNothing(t *testing.T) {
	p, answers := unevenLog()
	if c := p.table.Stats().Counts; p.Err() != nil || c.Applied < 10_000 || c.Forgotten == 0 || p.entry.Malformed == 0 {
		t.Fatalf("the log does too little: %+v, %v", c, p.Err())
	}
	entries := p.log.entries
	replay := func(t *testing.T, b *Broker, before func(i int)) {
		for i, e := range entries {
			before(i)
			b.Peek(nil, entries[(i+7)%len(entries)].Body())
			parts := []Part{{Size: int(e.Length)}}
			if b.Apply(e, parts); !bytes.Equal(parts[0].Answers, answers[i]) {
				t.Fatalf("the answers to op %d differ", e.Op)
			}
		}
		requireSameState(t, p.Broker, b)
	}
	t.Run("in time", func(t *testing.T) {
		b := New()
		replay(t, b, func(i int) {
			if b.DecodeAhead(&entries[i]); len(b.decoded.waiting) != 1 {
				t.Fatalf("%d entries are decoded before op %d", len(b.decoded.waiting), i+1)
			}
		})
	})
	t.Run("all at once", func(t *testing.T) {
		b := New()
		for i := range entries {
			b.DecodeAhead(&entries[i])
		}
		replay(t, b, func(int) {})
	})
	t.Run("after proposals that were replaced", func(t *testing.T) {
		b := New()
		replay(t, b, func(i int) {
			lost := entries[(i+1)%len(entries)]
			lost.Op = entries[i].Op
			if b.DecodeAhead(&lost); i%2 == 0 {
				b.DecodeAhead(&entries[i])
			}
		})
	})
	t.Run("beside apply", func(t *testing.T) {
		b := New()
		var decoder sync.WaitGroup
		defer decoder.Wait()
		next := make(chan *vsr.Entry, len(entries))
		defer close(next)
		for range 2 {
			decoder.Go(func() {
				for e := range next {
					b.DecodeAhead(e)
				}
			})
		}
		replay(t, b, func(i int) { next <- &entries[i] })
	})
}

func TestDecodedEntriesAreBoundedAndDroppedOncePassed(t *testing.T) {
	f := newFleet(100, 1).yield(true)
	f.payload = nil
	p := f.start(DefaultLimits())
	d := &p.decoded
	const entries = maxDecodedRoom / maxDecoded
	var last vsr.Entry
	for range entries {
		last = f.entry(nil, p.Broker, maxDecoded+100)
		p.DecodeAhead(&last)
	}
	if n := len(d.waiting); n == 0 || n > entries/2 || len(d.waiting[0].steps) != maxDecoded {
		t.Fatalf("%d of %d entries were decoded, with room for %d commands and writes", n, entries, d.room)
	}
	// A checkpoint takes the place of those entries.
	if a := d.take(&vsr.Entry{Header: vsr.Header{Op: last.Op}}); a != nil || len(d.waiting) != 0 || d.room != 0 {
		t.Fatalf("%d entries still wait, with room %d", len(d.waiting), d.room)
	}
	if p.DecodeAhead(&last); len(d.waiting) != 0 {
		t.Fatal("an entry was decoded after it had been applied")
	}
}
