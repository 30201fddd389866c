package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge sends each batch of writes to the backups as well as to the primary, which then
// only puts the batches in order. A commit waits for those copies, and so for every edge. So an
// edge sends a backup none while they arrive late, and the replicas pass its batches on instead.
const (
	// The cluster counts as short of capacity for a spell after writes have waited here for shortAfter.
	shortAfter = 20 * time.Millisecond
	// A copy is late if its backup has not counted it within copyPatience. Copies
	// resume a spell after the late ones have arrived.
	copyPatience = 100 * time.Millisecond
	// A spell is twice as long as the last if its cause came back within relapseTime of that one's end.
	leastSpell   = 250 * time.Millisecond
	longestSpell = 16 * time.Second
	relapseTime  = time.Second
	// A backup is sent no more while maxUncounted copies are on their way.
	maxUncounted = 1024
)

// A spell is the time for which some trouble is remembered. It is short after a hiccup, and
// grows while the trouble keeps coming back.
type spell struct{ length, ends time.Duration }

// renew sets the length, for trouble that began at the given time.
func (s *spell) renew(began time.Duration) {
	if s.length == 0 || began > s.ends+relapseTime {
		s.length = leastSpell
	} else {
		s.length = min(2*s.length, longestSpell)
	}
}

func (s *spell) runFrom(now time.Duration) { s.ends = now + s.length }

// A copier sends copies to one replica.
type copier struct {
	wanted  bool
	unsent  []*batch
	taken   []*batch        // the host may still be reading these
	made    []time.Duration // when each copy was, that the replica has yet to count
	counted uint64

	late  bool
	pause spell
}

func (c *copier) overdue(now time.Duration) bool {
	return len(c.made) > 0 && now-c.made[0] > copyPatience
}

func (c *copier) takes(now time.Duration) bool {
	return c.wanted && !c.late && !c.overdue(now) && now >= c.pause.ends && len(c.made) < maxUncounted
}

// count takes the replica's word on what has arrived.
func (c *copier) count(now time.Duration, m *wire.CopyCount) {
	if c.overdue(now) && !c.late {
		c.late = true
		c.pause.renew(c.made[0])
	}
	arrived := min(m.Received-c.counted, uint64(len(c.made)))
	c.wanted, c.counted, c.made = m.Wanted, m.Received, c.made[arrived:]
	if c.late && len(c.made) == 0 {
		c.late = false
		c.pause.runFrom(now)
	}
}

// worthCopying reports whether to spend packets on sparing the replicas' links. They are few while the primary's
// pace holds, and few enough for a heavy load. Otherwise they cost more than relaying does, unless capacity is short
// at the replicas rather than here.
func (u *Uplink) worthCopying(now time.Duration, b *batch) bool {
	return u.alwaysCopy || now < u.shortage.ends && now >= u.strainedUntil || u.paced() && b.patience == 0 || u.grant.Heavy && u.pace() >= time.Millisecond
}

// noteShortage follows the queue, whenever batches are sent.
func (u *Uplink) noteShortage(now time.Duration) {
	if !u.queue.stands || now-u.queue.since < shortAfter {
		return
	}
	if u.queue.since >= u.shortage.ends {
		u.shortage.renew(u.queue.since)
	}
	u.shortage.runFrom(now)
}

// copyToBackups has copies of a batch's commands sent, and appends the frame that tells the primary so.
func (u *Uplink) copyToBackups(now time.Duration, frames []byte, id uint64, b *batch) []byte {
	if !u.worthCopying(now, b) {
		return frames
	}
	copied := wire.Copied{ID: id}
	for i := range u.cluster.replicas {
		c := &u.cluster.replicas[i].copier
		if i == u.cluster.primary || !c.takes(now) {
			continue
		}
		c.unsent, c.made = append(c.unsent, b), append(c.made, now)
		b.lent++
		copied.Replicas |= 1 << i
	}
	if copied.Replicas == 0 {
		return frames
	}
	if len(b.copyHead) == 0 { // a batch keeps its number when it is sent again
		b.copyHead = (&wire.Copy{ID: id, Commands: b.commands()}).AppendHead(b.copyHead)
	}
	u.stats.Copied++
	return copied.Append(frames)
}

// CopiesDue returns the replicas that TakeCopies has copies for: bit i for replica i.
func (u *Uplink) CopiesDue() (replicas uint64) {
	for i := range u.cluster.replicas {
		if len(u.cluster.replicas[i].copier.unsent) > 0 {
			replicas |= 1 << i
		}
	}
	return replicas
}

// TakeCopies appends the pieces of the frames that are due on a backup's link. They are the
// batches' own bytes, and do not change before the next call for that replica.
func (u *Uplink) TakeCopies(pieces [][]byte, replica int) [][]byte {
	c := &u.cluster.replicas[replica].copier
	for _, b := range c.taken {
		b.lent--
		u.batches.recycle(b)
	}
	clear(c.taken)
	c.taken, c.unsent = c.unsent, c.taken[:0]
	for _, b := range c.taken {
		pieces = append(pieces, b.copyHead, b.commands())
	}
	return pieces
}
