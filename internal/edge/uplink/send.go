package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/base/window"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxOutbound is about the most that one call of AppendOutbound adds.
	maxOutbound = 1 << 20
	// maxInFlightBytes is about the most that the primary is sent before it
	// answers: less than it will keep for one link. The last eighth is for the
	// urgent classes.
	maxInFlightBytes = 12 << 20
	// lightBytes may be sent beyond twice the bulk window. What exceeds that
	// waits here, where an urgent batch can pass it, and not in the link.
	lightBytes = 2 << 20

	// After sending less than AmpleBytes, a link rests for half the time that its
	// oldest batch has waited, if that comes to MinRest, and at most for maxRest.
	AmpleBytes = 16 << 10
	MinRest    = 2500 * time.Microsecond
	maxRest    = 8 * time.Millisecond
)

// bulkWindow allows for more delay than the primary's own window, so that the
// primary always has some bulk waiting.
var bulkWindow = window.Window{Floor: 128 << 10, Ceiling: 8 << 20, Slack: 30 * time.Millisecond}

// HasBulkRoom reports whether another command may be added to BulkClass now. The
// class takes about as much as keeps the primary busy, so the rest of a backlog
// waits with the caller, who can share it out. Room returns when a batch is answered.
func (u *Uplink) HasBulkRoom() bool { return u.bulk.Admits(u.batches.bulkBytes) }

// BulkTime returns about how long so many bytes of a backlog take to pass.
func (u *Uplink) BulkTime(bytes int) time.Duration { return u.bulk.Duration(bytes) }

// Due returns the replica that AppendOutbound has frames for, if any.
func (u *Uplink) Due() (replica int, ok bool) {
	s := &u.batches
	due := s.sent < len(s.numbered) || u.urgentDue() || u.ordinaryDue()
	return u.cluster.primary, due && u.cluster.primary != NoReplica
}

func (u *Uplink) urgentDue() bool {
	s := &u.batches
	return (len(s.urgent) > 0 || s.isOpen(PriorityClass, ProbeClass)) && s.inFlightBytes < maxInFlightBytes
}

func (u *Uplink) ordinaryDue() bool {
	s := &u.batches
	return (len(s.ordinary) > 0 || s.isOpen(LightClass, BulkClass)) &&
		s.inFlightBytes < min(2*u.bulk.Size()+lightBytes, maxInFlightBytes-maxInFlightBytes/8)
}

// AppendOutbound appends the Batch frames that are due on a replica's link. The
// host calls it when that link can take more, so batches grow while it is busy.
func (u *Uplink) AppendOutbound(now time.Duration, frames []byte, replica int) []byte {
	if replica != u.cluster.primary {
		return frames
	}
	s := &u.batches
	for start := len(frames); len(frames)-start < maxOutbound; s.sent++ {
		switch {
		case s.sent < len(s.numbered):
		case u.urgentDue():
			s.close(ProbeClass)
			s.number(&s.urgent)
		case u.ordinaryDue():
			if len(s.ordinary) == 0 {
				s.close(BulkClass)
			}
			s.number(&s.ordinary)
		default:
			return frames
		}
		b := s.numbered[s.sent]
		if b == nil {
			continue
		}
		head := wire.Batch{
			ID: s.firstID + uint64(s.sent), View: u.cluster.view,
			Probe: b.class == ProbeClass, Control: b.class == ControlClass, Priority: b.class == PriorityClass, Bulk: b.class == BulkClass,
			Waited: uint32(u.waited(now, b).Milliseconds()),
		}
		frames, b.sent = append(frames, head.Seal(b.frame)...), now
		s.inFlight++
		s.inFlightBytes += b.size()
		u.stats.Batches++
	}
	return frames
}

// waited returns what a batch tells the primary of this edge's queue. A backlog serves
// newcomers first, so it counts by how long it has stood, not by the age of what leaves it.
func (u *Uplink) waited(now time.Duration, b *batch) time.Duration {
	since := min(now, b.oldest, u.batches.numbered[0].oldest)
	if u.bulkFull {
		since = min(since, u.bulkFilled)
	}
	return now - since
}

// watchBacklog follows an answer, when the caller has had its chance to refill BulkClass.
func (u *Uplink) watchBacklog(now time.Duration) {
	if full := u.batches.bulkBytes >= u.bulk.Size(); full != u.bulkFull {
		u.bulkFull, u.bulkFilled = full, now
	}
}

// timeTrip learns from the answer to a batch that the present primary was sent.
func (u *Uplink) timeTrip(now time.Duration, b *batch) {
	switch {
	case b.class == ProbeClass || u.cluster.full: // not by way of the log
	case b.class == BulkClass:
		u.bulk.Passed(now, now-b.sent)
	default:
		if u.bulk.Overtook(now - b.sent); b.class == PriorityClass {
			u.bulk.Hurry(now)
		}
	}
}

// Rest returns how long a host should leave the primary's link alone after
// sending so many bytes. Dozens of edges that each sent all they had, as soon as
// they had it, would slow the primary with packets more than with requests.
func (u *Uplink) Rest(now time.Duration, sent int) time.Duration {
	s := &u.batches
	if sent == 0 || sent >= AmpleBytes || len(s.numbered) == 0 {
		return 0
	}
	waited := now - s.numbered[0].oldest
	// An edge that fills ample batches within MinRest would only hold its clients up.
	if waited/2 < MinRest || s.inFlightBytes >= AmpleBytes*int(waited/MinRest) {
		return 0
	}
	return min(waited/2, maxRest)
}
