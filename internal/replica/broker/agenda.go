package broker

import (
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An agenda is a run of commands, decoded and with their keys filled in.
// Making one needs no state.
type agenda struct {
	// These are set if it is decoded ahead. The entry may never be committed, and then another has its op.
	op       vsr.Op
	sum      uint64
	decoding sync.WaitGroup
	scratch  scoutScratch

	run
}

type run struct {
	walk      apply.Walker // goes on after the run
	steps     []apply.Step
	summaries []summary    // one for each step
	writes    []wire.Write // of all the steps
	topics    []uint64     // the topiclog.Hash of each write
	keys      []wire.Key   // of the recipients of fleet commands; a step's are from its summary's firstKey on

	// Its first steps may have been scouted. found then has the topic of each of their writes, or 0, while topiclog.Prefetcher.Numbering stays the same.
	scouted   int
	found     []flat.Ref
	numbering uint64
}

// fill replaces the run with the next one, of about so many commands and writes at most.
// A key takes as long to make as the rest of a confirmation. So if the commands are not an entry's, it leaves
// out those of recipients, and those of positions whose edges had heard of the latest revocation.
func (a *run) fill(most int, logged bool, revoked wire.Commit) {
	steps, writes, topics := a.steps[:0], a.writes[:0], a.topics[:0]
	a.scouted, a.found, a.summaries, a.keys = 0, a.found[:0], a.summaries[:0], a.keys[:0]
	for len(steps) < most && len(writes) < most && len(a.keys) < keysPerWrite*most {
		steps, writes = withRoom(steps, 1), withRoom(writes, wire.MaxWindow)
		s := &steps[:len(steps)+1][len(steps)]
		s.Submit.Writes, s.FirstTopic = writes[len(writes):], len(writes)
		if !a.walk.Read(s) {
			break
		}
		flat.FetchBytes(a.walk.Rest())
		if logged || s.Command.Kind != wire.KindPosition || s.Command.Heard < revoked {
			s.Command.FillKey()
		}
		if s.WellFormed && s.Submit.MQTT == nil {
			_, chosen := wire.ChosenGroup(s.Command.Name)
			s.Ordinary = !chosen
		}
		for i := range s.Submit.Writes {
			s.Ordinary = s.Ordinary && !wire.IsAudit(s.Submit.Writes[i].Topic)
			topics = append(topics, topiclog.Hash(s.Submit.Writes[i].Topic))
		}
		steps, writes = steps[:len(steps)+1], writes[:len(topics)]
		a.summaries = withRoom(a.summaries, 1)[:len(steps)]
		a.summaries[len(steps)-1].fill(s)
		if a.summaries[len(steps)-1].firstKey = uint32(len(a.keys)); logged && s.Command.Kind == wire.KindFleet {
			a.keys = appendRecipientKeys(a.keys, s.Command.Body)
		}
	}
	// What is left of a longer run would keep its entry in memory.
	clear(a.steps[min(len(steps), len(a.steps)):])
	clear(a.writes[min(len(writes), len(a.writes)):])
	a.steps, a.writes, a.topics = steps, writes, topics
}

// keysPerWrite keys take about the memory of one write.
const keysPerWrite = 8

// appendRecipientKeys appends one for each name in a fleet request.
func appendRecipientKeys(keys []wire.Key, request []byte) []wire.Key {
	var m wire.FleetRequest
	if m.Decode(request) == nil {
		for _, name := range m.Part.Names.All() {
			keys = append(keys, wire.KeyOf(string(name)))
		}
	}
	return keys
}

// withRoom is slices.Grow, but doubles. Growing by a quarter at a time made an eighth of a primary's garbage.
func withRoom[T any](list []T, n int) []T {
	if cap(list)-len(list) < n {
		return slices.Grow(list, max(n, len(list)))
	}
	return list
}

// room returns how many commands and writes it has memory for.
func (a *run) room() int { return cap(a.steps) + cap(a.writes) + cap(a.keys)/keysPerWrite }

const (
	// An entry's first maxDecoded commands, or writes, are decoded ahead. Apply decodes the rest.
	maxDecoded = 4096
	// No more entries are decoded while those that wait have maxDecodedRoom: about 60 MiB, which holds all that can wait in a peak.
	maxDecodedRoom = 1 << 18
)

var spareAgendas = sync.Pool{New: func() any { return new(agenda) }}

// recycle offers a's memory to another entry, unless most of it was not needed.
func (a *agenda) recycle() {
	if a.room() <= 8*(len(a.steps)+len(a.writes)+len(a.keys)/keysPerWrite+groupSize) {
		spareAgendas.Put(a)
	}
}

// decoded holds the agendas of entries that Apply has yet to reach.
type decoded struct {
	mu      sync.Mutex
	reached vsr.Op    // the op that Apply last began
	waiting []*agenda // some may still be being filled
	room    int       // of those that have been filled
}

// DecodeAhead does the part of applying an entry that changes no state. It is optional and has no effect but on speed.
// Any goroutines may call it, with any entries. Apply waits for it only if it has begun on the very entry that Apply needs.
func (b *Broker) DecodeAhead(e *vsr.Entry) {
	d := &b.decoded
	a := d.begin(e)
	if a == nil {
		return
	}
	defer a.decoding.Done()
	a.walk.Start(e)
	a.fill(maxDecoded, true, 0)
	b.scout(a)
	d.mu.Lock()
	d.room += a.room()
	d.mu.Unlock()
}

// begin returns the agenda to fill for an entry, or nil if it is too late or there is no room.
func (d *decoded) begin(e *vsr.Entry) *agenda {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.room >= maxDecodedRoom || e.Op <= d.reached {
		return nil
	}
	a := spareAgendas.Get().(*agenda)
	a.op, a.sum = e.Op, e.Sum
	a.decoding.Add(1)
	d.waiting = append(d.waiting, a)
	return a
}

// take returns the agenda of an entry, or nil. It drops those of earlier entries, and of others with its op.
func (d *decoded) take(e *vsr.Entry) (found *agenda) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reached = e.Op
	for {
		i := slices.IndexFunc(d.waiting, func(a *agenda) bool { return a.op <= e.Op })
		if i < 0 {
			return found
		}
		a := d.waiting[i]
		d.waiting = slices.Delete(d.waiting, i, i+1)
		d.mu.Unlock()
		a.decoding.Wait()
		d.mu.Lock()
		if d.room -= a.room(); found == nil && a.op == e.Op && a.sum == e.Sum {
			found = a
		} else {
			a.recycle()
		}
	}
}
