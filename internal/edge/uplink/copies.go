package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge sends each batch of writes to the backups as well as to the primary, which then
// only puts the batches in order. A commit waits for those copies, and so for every edge. So an
// edge sends a backup none while they arrive late, and the replicas pass its batches on instead.
const (
	// The cluster counts as short of capacity for shortFor after writes have waited here for shortAfter.
	shortAfter = 20 * time.Millisecond
	shortFor   = 10 * time.Second
	// A copy is late if its backup has not counted it within copyPatience.
	copyPatience = 100 * time.Millisecond
	// Copies resume a pause after the late ones have arrived. The pause doubles whenever
	// they are late again within relapseTime.
	leastCopyPause = 250 * time.Millisecond
	maxCopyPause   = 16 * time.Second
	relapseTime    = time.Second
	// A backup is sent no more while maxUncounted copies are on their way.
	maxUncounted = 1024
)

// A copier sends copies to one replica.
type copier struct {
	wanted  bool
	unsent  []*batch
	taken   []*batch        // the host may still be reading these
	made    []time.Duration // when each copy was, that the replica has yet to count
	counted uint64

	late    bool
	pause   time.Duration
	resumes time.Duration
}

func (c *copier) overdue(now time.Duration) bool {
	return len(c.made) > 0 && now-c.made[0] > copyPatience
}

func (c *copier) takes(now time.Duration) bool {
	return c.wanted && !c.late && !c.overdue(now) && now >= c.resumes && len(c.made) < maxUncounted
}

// count takes the replica's word on what has arrived.
func (c *copier) count(now time.Duration, m *wire.CopyCount) {
	if c.overdue(now) && !c.late {
		c.late, c.pause = true, min(2*c.pause, maxCopyPause)
		if c.pause == 0 || c.made[0] > c.resumes+relapseTime {
			c.pause = leastCopyPause
		}
	}
	arrived := min(m.Received-c.counted, uint64(len(c.made)))
	c.wanted, c.counted, c.made = m.Wanted, m.Received, c.made[arrived:]
	if c.late && len(c.made) == 0 {
		c.late, c.resumes = false, now+c.pause
	}
}

// worthCopying weighs a copy's packets against the bytes that it spares the primary: a packet costs
// about as much as a third of a full batch. Smaller batches are copied too if the primary's pace
// keeps them few, or if capacity is short, since a thin link makes every batch small.
func (u *Uplink) worthCopying(now time.Duration, bytes int) bool {
	return bytes >= u.batches.maxBytes/3 || u.paced() || now < u.shortUntil
}

// copyToBackups has copies of a batch's commands sent, and appends the frame that tells the primary so.
func (u *Uplink) copyToBackups(now time.Duration, frames []byte, id uint64, b *batch) []byte {
	if !u.worthCopying(now, len(b.commands())) || u.Format() < wire.Format3 {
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
