package broker

import (
	"slices"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An agenda is a run of commands, decoded and with their keys filled in.
// Making one needs no state.
type agenda struct {
	op     vsr.Op       // of their entry, if it was decoded ahead
	walk   apply.Walker // goes on after the run
	steps  []apply.Step
	writes []wire.Write // of all the steps
	topics []uint64     // the topiclog.Hash of each write

	// Its first steps may have been scouted. found then has the topic of each of their writes, or 0, while topiclog.Prefetcher.Numbering stays the same.
	scouted   int
	found     []flat.Ref
	numbering uint64
}

// fill replaces the run with the next one, of about so many commands and writes at most.
func (a *agenda) fill(most int) {
	steps, writes, topics := a.steps[:0], a.writes[:0], a.topics[:0]
	a.scouted, a.found = 0, a.found[:0]
	for len(steps) < most && len(writes) < most {
		steps, writes = slices.Grow(steps, 1), slices.Grow(writes, wire.MaxWindow)
		s := &steps[:len(steps)+1][len(steps)]
		s.Submit.Writes, s.FirstTopic = writes[len(writes):], len(writes)
		if !a.walk.Read(s) {
			break
		}
		s.ReceiptHint, s.TagHint = 0, 0
		flat.FetchBytes(a.walk.Rest())
		s.Command.FillKey()
		_, chosen := wire.ChosenGroup(s.Command.Name)
		s.Ordinary = s.WellFormed && s.Submit.MQTT == nil && !chosen
		for i := range s.Submit.Writes {
			s.Ordinary = s.Ordinary && !wire.IsAudit(s.Submit.Writes[i].Topic)
			topics = append(topics, topiclog.Hash(s.Submit.Writes[i].Topic))
		}
		steps, writes = steps[:len(steps)+1], writes[:len(topics)]
	}
	// What is left of a longer run would keep its entry in memory.
	clear(a.steps[min(len(steps), len(a.steps)):])
	clear(a.writes[min(len(writes), len(a.writes)):])
	a.steps, a.writes, a.topics = steps, writes, topics
}

// room returns how many commands and writes it has memory for.
func (a *agenda) room() int { return cap(a.steps) + cap(a.writes) }

const (
	// An entry's first maxDecoded commands, or writes, are decoded ahead. Apply decodes the rest.
	maxDecoded = 4096
	// No more entries are decoded while those that wait have maxDecodedRoom: about 16 MiB.
	maxDecodedRoom = 1 << 17
)

var spareAgendas = sync.Pool{New: func() any { return new(agenda) }}

// recycle offers a's memory to another entry, unless most of it was not needed.
func (a *agenda) recycle() {
	if a.room() <= 8*(len(a.steps)+len(a.writes)+groupSize) {
		spareAgendas.Put(a)
	}
}

// decoded holds the agendas of entries that Apply has yet to reach.
type decoded struct {
	reached atomic.Uint64 // the op that Apply last began

	mu      sync.Mutex
	waiting []*agenda // by op
	room    int       // theirs
}

// DecodeAhead does the part of applying a committed entry that changes no state.
// It is optional and has no effect but on speed: Apply never waits for it. One
// other goroutine may call it, with entries in their order.
func (b *Broker) DecodeAhead(e *vsr.Entry) {
	d := &b.decoded
	d.mu.Lock()
	full := d.room >= maxDecodedRoom
	d.mu.Unlock()
	if full || uint64(e.Op) <= d.reached.Load() {
		return
	}
	a := spareAgendas.Get().(*agenda)
	a.op = e.Op
	a.walk.Start(e)
	a.fill(maxDecoded)
	b.scout(a)
	d.mu.Lock()
	d.waiting, d.room = append(d.waiting, a), d.room+a.room()
	d.mu.Unlock()
}

// take returns the agenda of op, or nil. It drops those that came too late.
func (d *decoded) take(op vsr.Op) *agenda {
	d.reached.Store(uint64(op))
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.waiting) > 0 && d.waiting[0].op <= op {
		a := d.waiting[0]
		d.waiting, d.room = slices.Delete(d.waiting, 0, 1), d.room-a.room()
		if a.op == op {
			return a
		}
		a.recycle()
	}
	return nil
}
