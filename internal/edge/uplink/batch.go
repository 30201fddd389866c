package uplink

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// CommandOverhead is about what an edge spends on a command beside its bytes.
const CommandOverhead = 96

// The answered batches that are kept for their buffers have these bounds. One entry
// of the log can answer scores of full batches at once.
const (
	maxSpareBatches = 128
	maxSpareBytes   = 8 << 20
)

// A Class is a sort of batch. Commands of one class keep their order.
type Class uint8

// The classes.
const (
	ControlClass Class = iota // logged even when the disk is nearly full
	ProbeClass                // answered without the log
	WriteClass                // see Uplink.HasRoom
	classCount
)

// A batch is commands for the primary.
type batch struct {
	class    Class
	oldest   time.Duration // when the command that has waited longest reached the edge
	sent     time.Duration // to the present primary
	sends    int           // to any primary
	patience time.Duration // the least of its commands'
	frame    []byte        // wire.BatchHeadSize bytes, then the commands
	items    []item

	copyHead []byte // what goes before the commands in a copy
	lent     int    // to so many copiers
	answered bool
}

func (b *batch) commands() []byte { return b.frame[wire.BatchHeadSize:] }

// An item is one command of a batch. Its body is frame[body:end].
type item struct {
	waiter    any
	body, end int32
}

// batches holds every batch from its first command until its answer. A batch is
// open until it is full or due, and is then numbered.
type batches struct {
	maxBytes   int
	open       [classCount]*batch
	numbered   []*batch // nil once answered
	firstID    uint64   // of numbered[0]
	sent       int      // how many of numbered the present primary has been sent
	inFlight   int      // how many of those are unanswered
	bytes      int      // the size of all batches
	writeBytes int      // the commands of those in WriteClass
	spare      []*batch
	spareBytes int // the capacity of their frames
	pacing     pacing
}

// Add copies a command, which reached the edge at the given time, into a batch.
// Clients.Answered gets the waiter back once, however many primaries it is sent to.
func (u *Uplink) Add(arrived time.Duration, class Class, cmd *wire.Command, waiter any) {
	s := &u.batches
	if b := s.open[class]; b != nil && len(b.frame)+cmd.Size() > s.maxBytes {
		if cap(b.frame) > 2*len(b.frame) {
			b.frame = slices.Clone(b.frame) // it may wait long, and is charged by its length
		}
		s.close()
	}
	b := s.open[class]
	if b == nil {
		b = s.begin(class, arrived)
	}
	b.frame, b.oldest = cmd.Append(b.frame), min(b.oldest, arrived)
	b.patience = min(b.patience, s.pacing.senders.patience(arrived, cmd))
	end := len(b.frame)
	b.items = append(b.items, item{waiter: waiter, body: int32(end - len(cmd.Body)), end: int32(end)})
	s.count(class, cmd.Size(), 1)
}

// PendingBytes returns the size of the commands that await their answers.
func (u *Uplink) PendingBytes() int { return u.batches.bytes }

func (s *batches) count(class Class, bytes, commands int) {
	s.bytes += bytes + commands*CommandOverhead
	if class == WriteClass {
		s.writeBytes += bytes
	}
}

func (s *batches) begin(class Class, arrived time.Duration) *batch {
	var b *batch
	if last := len(s.spare) - 1; last >= 0 {
		b, s.spare = s.spare[last], s.spare[:last]
		s.spareBytes -= cap(b.frame)
	} else {
		b = &batch{frame: make([]byte, wire.BatchHeadSize)}
	}
	b.class, b.oldest, b.patience = class, arrived, wire.MaxPatience
	s.open[class] = b
	return b
}

// close numbers the open batches.
func (s *batches) close() {
	for class, b := range s.open {
		if b != nil {
			s.open[class], s.numbered = nil, append(s.numbered, b)
		}
	}
}

// rewind has every unanswered batch sent again, in its first order and without a wait.
func (s *batches) rewind() {
	s.sent, s.inFlight = 0, 0
	s.pacing.earliest, s.pacing.alarm, s.pacing.cadence.keeps = 0, 0, false
	for _, b := range s.numbered {
		if b != nil {
			b.patience = 0
		}
	}
}

// find returns the index of an unanswered batch that has been sent, or -1.
func (s *batches) find(id uint64) int {
	i := id - s.firstID
	if i >= uint64(len(s.numbered)) || s.numbered[i] == nil {
		return -1
	}
	return int(i)
}

// retire forgets the batch at index i, which has been answered.
func (s *batches) retire(i int) {
	b := s.numbered[i]
	s.numbered[i] = nil
	s.count(b.class, wire.BatchHeadSize-len(b.frame), -len(b.items))
	if i < s.sent {
		s.inFlight--
	}
	answered := 0
	for answered < len(s.numbered) && s.numbered[answered] == nil {
		answered++
	}
	s.numbered = s.numbered[answered:]
	s.firstID += uint64(answered)
	s.sent = max(0, s.sent-answered)

	clear(b.items)
	b.answered = true
	s.recycle(b)
}

// recycle keeps a batch for its buffers, if nothing needs them any more.
func (s *batches) recycle(b *batch) {
	if b.answered && b.lent == 0 && len(s.spare) < maxSpareBatches && s.spareBytes+cap(b.frame) <= maxSpareBytes {
		*b = batch{frame: b.frame[:wire.BatchHeadSize], items: b.items[:0], copyHead: b.copyHead[:0]}
		s.spare, s.spareBytes = append(s.spare, b), s.spareBytes+cap(b.frame)
	}
}

// Unanswered returns how long the oldest batch that is ready for the primary has been at this edge, or 0.
func (u *Uplink) Unanswered(now time.Duration) time.Duration {
	if len(u.batches.numbered) == 0 {
		return 0
	}
	return now - u.batches.numbered[0].oldest
}
