// Package madelog makes a group's log without a cluster, for tests of what reads one.
package madelog

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Log is entries, and the state that has applied them. It implements logread.Log.
type Log struct {
	State   *broker.Broker
	Entries []vsr.Entry // by op, from 1
	Now     time.Time   // of the next entry
	Payload int         // the bytes of each record

	random  *rand.ChaCha8
	judged  vsr.Op
	request wire.RequestNum
}

// New returns one in the latest format, which has no record.
func New(seed uint64) *Log {
	l := &Log{State: broker.New(), Now: time.Unix(1<<30, 0).UTC(), Payload: 100, random: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), request: 1}
	limits := broker.DefaultLimits()
	limits.Topics, limits.Lease = 1<<22, time.Hour
	_ = l.Add(broker.AppendInitialLimits(nil, limits), 1)
	return l
}

// Add logs commands that use so many commit numbers, and returns why any of the primary's own changed nothing.
func (l *Log) Add(commands []byte, numbers int) error {
	var last vsr.Header
	if n := len(l.Entries); n > 0 {
		last = l.Entries[n-1].Header
	}
	e := vsr.Seal(vsr.Header{
		Parent: last.Sum, Op: last.Op + 1, Last: last.Last + wire.Commit(numbers), Numbers: uint32(numbers), Kind: vsr.KindBatch,
		Format: uint8(wire.LatestFormat), Clock: uint64(l.Now.UnixMilli()), Time: last.Time + time.Millisecond,
	}, append(make([]byte, vsr.HeaderSize), commands...))
	parts := []broker.Part{{Size: len(commands)}}
	l.State.Apply(e, parts)
	if err := l.State.Err(); err != nil {
		panic(err)
	}
	l.Entries = append(l.Entries, e)
	return parts[0].Err
}

// Write logs one entry with a record for each topic. If it judges, it also carries the verdicts of the earlier ones.
func (l *Log) Write(judges bool, topics ...string) {
	var commands []byte
	numbers, before := 0, l.State.Stats().Table.Counts.Applied
	if judges {
		if commands, l.judged = l.State.AppendVerdicts(nil, l.judged, vsr.MaxBody/2); len(commands) > 0 {
			numbers++
		}
	}
	for _, topic := range topics {
		w := wire.Write{Topic: []byte(topic), Payload: make([]byte, l.Payload)}
		_, _ = l.random.Read(w.Payload)
		s := wire.Submit{Nonce: wire.KeyOf("writer"), Since: 1, Window: wire.MaxWindow, First: l.request, Writes: []wire.Write{w}}
		cmd := wire.Command{Kind: wire.KindSubmit, Key: wire.KeyOf("writer"), Name: []byte("writer"), Body: s.AppendBody(nil)}
		commands, numbers, l.request = cmd.Append(commands), numbers+2, l.request+1
	}
	if err := l.Add(commands, numbers); err != nil || l.State.Stats().Table.Counts.Applied != before+uint64(len(topics)) {
		panic(fmt.Sprint("the writes did not all run: ", err))
	}
}

// Read implements logread.Log.
func (l *Log) Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	if from == 0 || int(from) > len(l.Entries) {
		return nil, vsr.ErrMissing
	}
	end := int(from)
	for size := l.Entries[from-1].Size(); end < len(l.Entries) && size < maxBytes; end++ {
		size += l.Entries[end].Size()
	}
	return l.Entries[from-1 : end : end], nil
}

// Locate implements logread.Log.
func (l *Log) Locate(number wire.Commit) vsr.Op {
	return vsr.Op(min(len(l.Entries), 1+sort.Search(len(l.Entries), func(i int) bool { return l.Entries[i].Last >= number })))
}
