package uplink

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// CommandOverhead is about what an edge spends on a command beside its bytes.
const CommandOverhead = 96

// maxSpareBatches bounds the answered batches kept for their buffers.
const maxSpareBatches = 32

// A Lane is a sort of batch. A command is never overtaken by a later one of its
// own lane, or of a lane that follows in this list.
type Lane uint8

// The lanes.
const (
	PriorityLane Lane = iota // passes the others, here and at the primary
	ControlLane              // as that, and logged even when the disk is nearly full
	ProbeLane                // answered without the log
	LightLane
	BulkLane // takes what the others leave; see Uplink.HasBulkRoom
	laneCount
)

// A batch is commands for the primary.
type batch struct {
	lane   Lane
	oldest time.Duration // when the command that has waited longest reached the edge
	sent   time.Duration // to the present primary
	frame  []byte        // wire.BatchHeadSize bytes, then the commands
	items  []item
}

// An item is one command of a batch. Its body is frame[body:end].
type item struct {
	ticket    any
	body, end int32
}

func (b *batch) size() int { return len(b.frame) + len(b.items)*CommandOverhead }

// batches holds every batch from its first command until its answer. A batch is
// open, then closed, and then numbered when it is first sent.
type batches struct {
	maxBytes int
	open     [laneCount]*batch
	// urgent holds the closed batches of the lanes before LightLane, and ordinary the rest.
	urgent, ordinary []*batch
	numbered         []*batch // nil once answered
	firstID          uint64   // of numbered[0]
	sent             int      // how many of numbered the present primary has been sent
	flying           int      // how many of those are unanswered
	// bytes is the size of all batches, flyingBytes of the flying ones, and
	// bulkBytes of those in BulkLane.
	bytes, flyingBytes, bulkBytes int
	spare                         []*batch
}

// Add copies a command, which reached the edge at the given time, into a batch.
// Clients.Answered gets the ticket back once, however many primaries it is sent to.
func (u *Uplink) Add(arrived time.Duration, lane Lane, cmd *wire.Command, ticket any) {
	s := &u.batches
	if b := s.open[lane]; b != nil && len(b.frame)+cmd.Size() > s.maxBytes {
		if cap(b.frame) > 2*len(b.frame) {
			b.frame = slices.Clone(b.frame) // it may wait long, and is charged by its length
		}
		s.close(lane)
	}
	b := s.open[lane]
	if b == nil {
		b = s.begin(lane, arrived)
	}
	b.frame, b.oldest = cmd.Append(b.frame), min(b.oldest, arrived)
	end := len(b.frame)
	b.items = append(b.items, item{ticket: ticket, body: int32(end - len(cmd.Body)), end: int32(end)}) //nolint:gosec // Within a batch.
	s.count(lane, cmd.Size()+CommandOverhead)
}

// PendingBytes returns the size of the commands that await their answers.
func (u *Uplink) PendingBytes() int { return u.batches.bytes }

func (s *batches) count(lane Lane, bytes int) {
	if s.bytes += bytes; lane == BulkLane {
		s.bulkBytes += bytes
	}
}

func (s *batches) begin(lane Lane, arrived time.Duration) *batch {
	var b *batch
	if last := len(s.spare) - 1; last >= 0 {
		b, s.spare = s.spare[last], s.spare[:last]
	} else {
		b = &batch{frame: make([]byte, wire.BatchHeadSize)}
	}
	b.lane, b.oldest = lane, arrived
	s.open[lane] = b
	s.count(lane, b.size())
	return b
}

// close closes the open batch of a lane, after those that it must not overtake.
func (s *batches) close(through Lane) {
	for lane, b := range s.open[:through+1] {
		switch s.open[lane] = nil; {
		case b == nil:
		case b.lane < LightLane:
			s.urgent = append(s.urgent, b)
		default:
			s.ordinary = append(s.ordinary, b)
		}
	}
}

// isOpen reports whether any of these lanes has an open batch.
func (s *batches) isOpen(from, through Lane) bool {
	return slices.ContainsFunc(s.open[from:through+1], func(b *batch) bool { return b != nil })
}

// number gives the first batch of a queue its id.
func (s *batches) number(queue *[]*batch) {
	s.numbered = append(s.numbered, (*queue)[0])
	*queue = slices.Delete(*queue, 0, 1)
}

// rewind has every unanswered batch sent again, in its first order.
func (s *batches) rewind() { s.sent, s.flying, s.flyingBytes = 0, 0, 0 }

// find returns the index of an unanswered batch that has been sent, or -1.
func (s *batches) find(id uint64) int {
	i := id - s.firstID
	if i >= uint64(len(s.numbered)) || s.numbered[i] == nil {
		return -1
	}
	return int(i) //nolint:gosec // Below a length.
}

// retire forgets the batch at index i, which has been answered.
func (s *batches) retire(i int) {
	b := s.numbered[i]
	s.numbered[i] = nil
	s.count(b.lane, -b.size())
	if i < s.sent {
		s.flying--
		s.flyingBytes -= b.size()
	}
	answered := 0
	for answered < len(s.numbered) && s.numbered[answered] == nil {
		answered++
	}
	s.numbered = s.numbered[answered:]
	s.firstID += uint64(answered)
	s.sent = max(0, s.sent-answered)

	if len(s.spare) < maxSpareBatches {
		clear(b.items)
		b.frame, b.items = b.frame[:wire.BatchHeadSize], b.items[:0]
		s.spare = append(s.spare, b)
	}
}

// UrgentBytes is the part of PendingBytes that is not in BulkLane.
func (u *Uplink) UrgentBytes() int { return u.batches.bytes - u.batches.bulkBytes }
