package uplink

import (
	"cmp"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxOutbound is about the most that one call of AppendOutbound adds.
	maxOutbound = 1 << 20
	// firstGrant holds until a primary has said otherwise.
	firstGrant = 256 << 10
	// A grant that is in full use lasts for about one trip, and at least leastTrip.
	leastTrip = 10 * time.Millisecond
	// A link need not keep to the primary's pace after sending ampleBytes.
	ampleBytes = 32 << 10
	// One part in tripParts of a trip is not worth noticing.
	tripParts = 32
)

// Grant returns how many bytes of WriteClass the primary wants to have on their way.
func (u *Uplink) Grant() int { return cmp.Or(u.fixedGrant, int(u.grant.Bytes), firstGrant) }

// HasRoom reports whether the grant has room for another command of WriteClass. If not, commands
// should wait with the caller, who can put them in order. Room returns when a batch is answered.
func (u *Uplink) HasRoom() bool { return u.batches.writeBytes < u.Grant() }

// Queued says that a command waits for room. The primary is told for how long that goes on.
func (u *Uplink) Queued(now time.Duration) {
	if !u.queue.stands {
		u.queue = queue{stands: true, formed: true, since: now}
	}
}

// Drained says that no command waits for room any more.
func (u *Uplink) Drained() { u.queue.stands = false }

// queue is what the uplink knows of the commands that wait for room.
type queue struct {
	stands bool
	since  time.Duration
	formed bool // since the last batch was sent
}

// waited returns a batch's wire.Batch.Waited.
func (q *queue) waited(now time.Duration) uint32 {
	if q.stands {
		return uint32(max(1, (now - q.since).Milliseconds()))
	}
	return uint32(wire.Flag(q.formed, 1))
}

// Takes returns about how long so many bytes take to pass, while commands wait.
func (u *Uplink) Takes(bytes int) time.Duration {
	return time.Duration(float64(max(u.trip, leastTrip)) * float64(bytes) / float64(u.Grant()))
}

// Due returns the replica that AppendOutbound has frames for, if any, unless they can wait for the end of the host's Rest.
func (u *Uplink) Due() (replica int, ok bool) {
	s := &u.batches
	due := s.sent < len(s.numbered) || s.open != [classCount]*batch{} || u.demand.due
	due = due && (s.pacing.alarm == 0 || u.sendAt() < s.pacing.alarm)
	return u.cluster.primary, due && u.cluster.primary != NoReplica
}

// AppendOutbound appends the batches that are due on a replica's link. The
// host calls it when that link can take more, so batches grow while it is busy.
func (u *Uplink) AppendOutbound(now time.Duration, frames []byte, replica int) []byte {
	if replica != u.cluster.primary {
		return frames
	}
	s, start, waited := &u.batches, len(frames), u.queue.waited(now)
	interval, commands := now-u.sentAt, 0
	if s.close(); s.sent < len(s.numbered) {
		u.wasBusy, u.sentAt = s.inFlight > 0, now
	}
	u.noteShortage(now)
	s.pacing.patience, s.pacing.earliest, s.pacing.alarm = 0, 0, 0
	for ; s.sent < len(s.numbered) && len(frames)-start < maxOutbound; s.sent++ {
		b := s.numbered[s.sent]
		if b == nil {
			continue
		}
		if waited > 0 {
			b.patience = 0 // any wait would use up more of the grant
		}
		s.pacing.patience = b.patience
		head := wire.Batch{
			ID: s.firstID + uint64(s.sent), View: u.cluster.view, Probe: b.class == ProbeClass, Control: b.class == ControlClass,
			Waited: waited, Patience: b.patience,
		}
		if b.class == WriteClass {
			frames = u.copyToBackups(now, frames, head.ID, b)
		}
		frames, b.sent = append(frames, head.Seal(b.frame)...), now
		b.sends++
		commands += len(b.items)
		s.inFlight++
		u.stats.Batches++
		u.queue.formed = false
	}
	if size := len(frames) - start; size > 0 && size < ampleBytes && u.paced() {
		s.pacing.earliest = now + u.pace()
	}
	patient := s.pacing.patience == wire.MaxPatience && s.pacing.senders.least == wire.MaxPatience && u.cluster.format.Has(rule.Turns)
	if commands > 0 && s.pacing.cadence.sent(now, interval, commands, len(frames)-start, u.Grant(), patient) {
		frames = new(wire.Turn).Append(frames)
	}
	return u.appendDueTest(now, u.demand.appendDue(now, frames), replica)
}

// pacing decides when the link to the primary next sends.
type pacing struct {
	senders  senders
	cadence  cadence
	patience time.Duration // of the last batch that was sent
	earliest time.Duration // by the primary's pace
	alarm    time.Duration // when the host's rest ends, or 0
}

// sendAt returns when the commands that wait are to be sent, or would be if they were like the last.
func (u *Uplink) sendAt() time.Duration {
	s := &u.batches
	patience := s.pacing.patience
	if s.open != [classCount]*batch{} {
		patience = wire.MaxPatience
	}
	for _, b := range s.open {
		if b != nil {
			patience = min(patience, b.patience)
		}
	}
	if s.sent < len(s.numbered) || u.queue.stands {
		patience = 0
	}
	if c := &s.pacing.cadence; c.keeps && patience == wire.MaxPatience {
		return c.sendAt()
	}
	return max(s.pacing.earliest, u.sentAt+min(patience, maxHold))
}

// Rest returns how long a host should wait before it calls AppendOutbound for a replica's link, so that
// batches grow. The host must call Rest again when that time is up, or sooner if Due says so.
func (u *Uplink) Rest(now time.Duration, replica int) time.Duration {
	if replica != u.cluster.primary {
		return 0
	}
	p := &u.batches.pacing
	if p.alarm = u.sendAt(); p.alarm <= now {
		p.alarm = 0
	}
	return max(0, p.alarm-now)
}

// Leeway returns how long a door may hold a write back to save work, without its client noticing:
// a small part of the usual trip, or of the pause that it would meet between batches anyway.
func (u *Uplink) Leeway() time.Duration {
	return max(u.trip/tripParts, u.pace()/2, u.batches.pacing.senders.least/4)
}

func (u *Uplink) pace() time.Duration { return time.Duration(u.grant.Pace) * time.Microsecond }

// paced reports whether the link is busy, and the primary's pace is one that timers are fine enough to keep.
func (u *Uplink) paced() bool { return u.wasBusy && u.pace() >= time.Millisecond }
