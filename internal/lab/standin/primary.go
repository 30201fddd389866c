// Package standin is the real broker over a log in memory, with no replication and no
// network. A Primary stands in for the replicas in tests of an edge, and a Cluster
// for the edges too in tests of a client.
package standin

import (
	"slices"
	"sort"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Primary commits each batch at once. Only Serve may run beside other calls.
type Primary struct {
	Broker *broker.Broker
	// Now is the log time of the next entry.
	Now time.Duration
	// Forget drops entries once they are applied. Then nothing can be read.
	Forget bool
	// Logged counts the commands that edges have put in the log.
	Logged int

	clock  func() uint64 // the cluster's time, in Unix milliseconds
	log    memoryLog
	last   vsr.Header
	buffer []byte
	logged vsr.Op
	skip   wire.Commit // before the next entry
}

// NewPrimary returns a primary whose table has the given number of slots.
func NewPrimary(sessions int) *Primary {
	p := &Primary{clock: func() uint64 { return uint64(time.Now().UnixMilli()) }}
	p.start(func(limits *broker.Limits) { limits.Sessions = sessions })
	return p
}

func (p *Primary) start(adjust func(*broker.Limits)) {
	limits := broker.DefaultLimits()
	if adjust != nil {
		adjust(&limits)
	}
	p.Broker = broker.New()
	p.Control(broker.AppendInitialLimits(nil, limits))
}

// Control commits one of the primary's own commands.
func (p *Primary) Control(command []byte) { p.commit(command, 1, nil) }

func (p *Primary) commit(commands []byte, numbers int, parts []broker.Part) {
	header := vsr.Header{
		Parent: p.last.Sum, Op: p.last.Op + 1, Time: p.Now, Kind: vsr.KindBatch, Format: uint8(wire.LatestFormat),
		Clock: p.clock(), Last: p.last.Last + p.skip + wire.Commit(numbers), Numbers: uint32(numbers),
	}
	p.buffer = append(append(p.buffer[:0], make([]byte, vsr.HeaderSize)...), commands...)
	entry := vsr.Seal(header, p.buffer)
	p.last, p.skip = entry.Header, 0
	if !p.Forget {
		p.log.add(entry)
		p.buffer = nil
	}
	p.Broker.Apply(entry, parts)
}

// Answer appends the Answers frame for a batch.
func (p *Primary) Answer(dst []byte, batch *wire.Batch) ([]byte, error) {
	survey, err := wire.SurveyCommands(batch.Commands)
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
	p.commit(batch.Commands, survey.Numbers, parts)
	if p.Forget && p.last.Op > p.logged+64 {
		var verdicts []byte
		verdicts, p.logged = p.Broker.AppendVerdicts(nil, p.logged, 1<<20)
		if len(verdicts) > 0 {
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
		Clock:   p.clock(),
		Lease:   uint32(a.Limits.Lease.Milliseconds()),
		Credits: uint32(a.Room.Available - reserved), PriorityCredits: uint32(reserved),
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
	return slices.Clip(l.entries[from-1:]), nil
}

func (l *memoryLog) Locate(number wire.Commit) vsr.Op {
	l.mu.Lock()
	defer l.mu.Unlock()
	return vsr.Op(sort.Search(len(l.entries), func(i int) bool { return l.entries[i].Last >= number }) + 1)
}
