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

// A Class is a sort of batch. A command is never overtaken by a later one of its
// own class, or of a class that follows in this list.
type Class uint8

// The classes.
const (
	PriorityClass Class = iota // passes the others, here and at the primary
	ControlClass               // as that, and logged even when the disk is nearly full
	ProbeClass                 // answered without the log
	LightClass
	BulkClass // takes what the others leave; see Uplink.HasBulkRoom
	classCount
)

// A batch is commands for the primary.
type batch struct {
	class  Class
	oldest time.Duration // when the command that has waited longest reached the edge
	sent   time.Duration // to the present primary
	frame  []byte        // wire.BatchHeadSize bytes, then the commands
	items  []item
}

// An item is one command of a batch. Its body is frame[body:end].
type item struct {
	waiter    any
	body, end int32
}

func (b *batch) size() int { return len(b.frame) + len(b.items)*CommandOverhead }

// batches holds every batch from its first command until its answer. A batch is
// open, then closed, and then numbered when it is first sent.
type batches struct {
	maxBytes int
	open     [classCount]*batch
	// urgent holds the closed batches of the classes before LightClass, and ordinary the rest.
	urgent, ordinary []*batch
	numbered         []*batch // nil once answered
	firstID          uint64   // of numbered[0]
	sent             int      // how many of numbered the present primary has been sent
	inFlight         int      // how many of those are unanswered
	// bytes is the size of all batches, inFlightBytes of those in flight, and
	// bulkBytes of those in BulkClass.
	bytes, inFlightBytes, bulkBytes int
	spare                           []*batch
	spareBytes                      int // the capacity of their frames
}

// Add copies a command, which reached the edge at the given time, into a batch.
// Clients.Answered gets the waiter back once, however many primaries it is sent to.
func (u *Uplink) Add(arrived time.Duration, class Class, cmd *wire.Command, waiter any) {
	s := &u.batches
	if b := s.open[class]; b != nil && len(b.frame)+cmd.Size() > s.maxBytes {
		if cap(b.frame) > 2*len(b.frame) {
			b.frame = slices.Clone(b.frame) // it may wait long, and is charged by its length
		}
		s.close(class)
	}
	b := s.open[class]
	if b == nil {
		b = s.begin(class, arrived)
	}
	b.frame, b.oldest = cmd.Append(b.frame), min(b.oldest, arrived)
	end := len(b.frame)
	b.items = append(b.items, item{waiter: waiter, body: int32(end - len(cmd.Body)), end: int32(end)})
	s.count(class, cmd.Size()+CommandOverhead)
}

// PendingBytes returns the size of the commands that await their answers.
func (u *Uplink) PendingBytes() int { return u.batches.bytes }

func (s *batches) count(class Class, bytes int) {
	if s.bytes += bytes; class == BulkClass {
		s.bulkBytes += bytes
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
	b.class, b.oldest = class, arrived
	s.open[class] = b
	s.count(class, b.size())
	return b
}

// close closes the open batch of a class, after those that it must not overtake.
func (s *batches) close(through Class) {
	for class, b := range s.open[:through+1] {
		switch s.open[class] = nil; {
		case b == nil:
		case b.class < LightClass:
			s.urgent = append(s.urgent, b)
		default:
			s.ordinary = append(s.ordinary, b)
		}
	}
}

// isOpen reports whether any of these classes has an open batch.
func (s *batches) isOpen(from, through Class) bool {
	return slices.ContainsFunc(s.open[from:through+1], func(b *batch) bool { return b != nil })
}

// number gives the first batch of a queue its id.
func (s *batches) number(queue *[]*batch) {
	s.numbered = append(s.numbered, (*queue)[0])
	*queue = slices.Delete(*queue, 0, 1)
}

// rewind has every unanswered batch sent again, in its first order.
func (s *batches) rewind() { s.sent, s.inFlight, s.inFlightBytes = 0, 0, 0 }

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
	s.count(b.class, -b.size())
	if i < s.sent {
		s.inFlight--
		s.inFlightBytes -= b.size()
	}
	answered := 0
	for answered < len(s.numbered) && s.numbered[answered] == nil {
		answered++
	}
	s.numbered = s.numbered[answered:]
	s.firstID += uint64(answered)
	s.sent = max(0, s.sent-answered)

	if len(s.spare) < maxSpareBatches && s.spareBytes+cap(b.frame) <= maxSpareBytes {
		clear(b.items)
		b.frame, b.items = b.frame[:wire.BatchHeadSize], b.items[:0]
		s.spare, s.spareBytes = append(s.spare, b), s.spareBytes+cap(b.frame)
	}
}

// UrgentBytes is the part of PendingBytes that is not in BulkClass.
func (u *Uplink) UrgentBytes() int { return u.batches.bytes - u.batches.bulkBytes }
