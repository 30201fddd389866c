// Package edgetest stands in for the replicas in tests of an edge.
package edgetest

import (
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Primary is the real state machine over a log in memory, which commits each
// batch at once. Only Serve may run beside other calls.
type Primary struct {
	Broker *broker.Broker
	// Now is the log time of the next entry.
	Now time.Duration
	// Forget drops entries once they are applied. Then nothing can be read.
	Forget bool
	// Logged counts the commands that edges have put in the log.
	Logged int

	log     memoryLog
	last    vsr.Header
	buffer  []byte
	settled vsr.Op
}

// New returns a primary whose table has the given number of slots.
func New(sessions int) *Primary {
	p := &Primary{Broker: broker.New()}
	limits := broker.DefaultLimits()
	limits.Sessions = sessions
	p.Control(broker.AppendInitialLimits(nil, limits))
	return p
}

// Control commits one of the primary's own commands.
func (p *Primary) Control(command []byte) { p.commit(command, 1, nil) }

func (p *Primary) commit(commands []byte, numbers int, parts []broker.Part) {
	header := vsr.Header{
		Parent: p.last.Sum, Op: p.last.Op + 1, Time: p.Now, Kind: vsr.KindBatch, Format: uint8(wire.LatestFormat),
		Clock: uint64(time.Now().UnixMilli()),                          //nolint:gosec // After 1970.
		Last:  p.last.Last + uint64(numbers), Numbers: uint32(numbers), //nolint:gosec // A count.
	}
	p.buffer = append(append(p.buffer[:0], make([]byte, vsr.HeaderSize)...), commands...)
	entry := vsr.Seal(header, p.buffer)
	if p.last = entry.Header; !p.Forget {
		p.log.add(entry)
		p.buffer = nil
	}
	p.Broker.Apply(entry, parts)
}

// Answer appends the Answers frame for a batch.
func (p *Primary) Answer(dst []byte, batch *wire.Batch) ([]byte, error) {
	numbers, err := wire.CheckCommands(batch.Commands)
	if err != nil {
		return nil, err
	}
	frame := wire.BeginAnswers(dst, batch.ID)
	if batch.Probe {
		return wire.End(p.Broker.Probe(frame, batch.Commands), len(dst)), nil
	}
	for rest := batch.Commands; len(rest) > 0; p.Logged++ {
		rest, _ = new(wire.Command).Next(rest)
	}
	parts := []broker.Part{{Size: len(batch.Commands), Answers: frame}}
	p.commit(batch.Commands, numbers, parts)
	if p.Forget && p.last.Op > p.settled+64 {
		var verdicts []byte
		if verdicts, p.settled = p.Broker.AppendVerdicts(nil, p.settled, 1<<20); len(verdicts) > 0 {
			p.Control(verdicts)
		}
	}
	return wire.End(parts[0].Answers, len(dst)), nil
}

// State returns what the primary of a view would tell its only edge.
func (p *Primary) State(view uint64) wire.State {
	a := p.Broker.Admission()
	reserved := min(a.Room.Reserved, a.Room.Available)
	return wire.State{
		Format: a.Format, View: view, Commit: p.last.Last, Serving: true, Primary: true, Pressure: a.Pressure,
		Lease:   uint32(a.Limits.Lease.Milliseconds()),                                  //nolint:gosec // Validated.
		Credits: uint32(a.Room.Available - reserved), PriorityCredits: uint32(reserved), //nolint:gosec // Counts.
	}
}

// Revoked returns every revocation so far.
func (p *Primary) Revoked() wire.Revoked {
	var m wire.Revoked
	for _, r := range p.Broker.Revocations() {
		m.List = append(m.List, r.Revocation)
	}
	return m
}

// Serve answers a query from what has been applied.
func (p *Primary) Serve(q *logread.Query) error { return p.Broker.NewReader(&p.log).Serve(q) }

type memoryLog struct {
	mu      sync.Mutex
	entries []vsr.Entry
}

func (l *memoryLog) add(entry vsr.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, entry)
}

func (l *memoryLog) Read(from vsr.Op, _ int) ([]vsr.Entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries[from-1 : from : from], nil
}

func (l *memoryLog) Locate(number uint64) vsr.Op {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.entries {
		if l.entries[i].Last >= number {
			return l.entries[i].Op
		}
	}
	return 0
}
