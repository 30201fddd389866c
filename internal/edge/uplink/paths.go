package uplink

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge whose path to the primary has failed sends its clients away only if the replicas report another
// edge that is sound. If every edge's path fails, all keep their clients, and the primary gives way instead.

const (
	// TestEvery is how often a host calls AppendPathTest for each link.
	TestEvery = 250 * time.Millisecond
	// Replicas may disagree, so word of a sound edge stands until newer reports have lacked it for rivalMemory.
	rivalMemory = time.Second
	// After pardonAfter without a word from a primary, any other replica that the edge hears is a better one.
	pardonAfter = 2 * time.Second
)

// paths are the edge's ways to the replicas of one lineup.
type paths struct {
	to      []path
	primary int           // the last that was followed, even if its link has ended; or NoReplica
	now     time.Duration // of the last Tick
	work    meter
	rival   rival
}

func newPaths(replicas int) paths { return paths{to: make([]path, replicas), primary: NoReplica} }

// A rival is what the replicas report of the other edges.
type rival struct {
	reportedAt time.Duration
	soundAt    time.Duration // when a report last told of one that is sound; 0 if none has
	rate       int           // of the busiest, then
}

// soundSince reports whether another edge has been sound since about that time, and still is as far as the replicas have said.
func (r *rival) soundSince(t time.Duration) bool {
	return r.soundAt != 0 && r.soundAt >= t-TestEvery && r.reportedAt-r.soundAt < rivalMemory
}

// A meter measures the bytes of batches that complete in a second.
type meter struct {
	bytes int
	since time.Duration
	rate  uint32
}

func (m *meter) read(now time.Duration) uint32 {
	if elapsed := now - m.since; elapsed >= time.Second {
		*m = meter{since: now, rate: uint32(min(float64(m.bytes)/elapsed.Seconds(), math.MaxUint32))}
	}
	return m.rate
}

// AppendPathTest appends a test for a replica's link, unless one is under way.
func (u *Uplink) AppendPathTest(now time.Duration, frames []byte, replica int) []byte {
	p := &u.paths.to[replica]
	if p.link.awaiting {
		return frames
	}
	m := wire.PathTest{Sound: u.isSound(now), Lossy: p.loss.lossy, Rate: u.paths.work.read(now)}
	m.Padded = p.send(now)
	return m.Append(frames)
}

// appendDueTest follows batches, since a host that is held up by sending those calls nothing else for their link.
func (u *Uplink) appendDueTest(now time.Duration, frames []byte, replica int) []byte {
	if l := &u.paths.to[replica].link; l.tests == 1 || l.tests > 1 && now-l.sentAt >= TestEvery {
		return u.AppendPathTest(now, frames, replica)
	}
	return frames
}

func (u *Uplink) isSound(now time.Duration) bool {
	cl := &u.cluster
	return cl.primary != NoReplica && now-cl.primaryHeard < SilentAfter && u.paths.to[cl.primary].sound(now)
}

func (s *paths) reported(now time.Duration, from int, m *wire.PathReport) {
	s.rival.reportedAt = now
	if m.Sound {
		s.rival.soundAt, s.rival.rate = now, int(m.Rate)
	}
	if m.Answers {
		s.to[from].answered(now, m.Padded)
	}
}

// completed counts a batch that has been answered. One that was copied has used the backups' links too.
func (s *paths) completed(b *batch) {
	s.work.bytes += len(b.frame)
	for i := range s.to {
		if i == s.primary || len(b.copyHead) > 0 {
			s.to[i].link.carried += len(b.frame)
		}
	}
}

// Tick fails the paths whose tests are late. A full link delays tests too, so a path is spared if it completes
// as much as the busiest sound edge. Its clients would only fill that edge's share of the link.
func (u *Uplink) Tick(now time.Duration) {
	s := &u.paths
	paused := now - s.now
	s.now = now
	for i := range s.to {
		p := &s.to[i]
		if paused > promptSlack { // the edge itself has not run, so answers may lie unread
			p.link.sentAt = min(p.link.sentAt+paused, now)
		}
		rate, underWay := leastRate, 0
		if i == s.primary && len(u.batches.numbered) > 0 {
			underWay = len(u.batches.numbered[0].frame)
		}
		if s.noteLoss(now, p, underWay); !p.late(now) {
			continue
		}
		if i == s.primary && s.rival.soundSince(now) {
			rate = max(rate, s.rival.rate)
		}
		if !p.keepsUp(now, rate, underWay) {
			p.fail(now)
		}
	}
}

// HasBetterRival reports whether the path to the primary has failed, and another edge's is sound.
func (u *Uplink) HasBetterRival() bool {
	s := &u.paths
	return s.primary != NoReplica && s.to[s.primary].failed && s.rival.soundSince(s.to[s.primary].failedAt)
}

func (s *paths) stuck(now time.Duration) bool {
	return s.primary != NoReplica && s.to[s.primary].stuck(now)
}

// Unfit reports whether a replica should be sent [wire.TypeUnfit], and be spared reads.
func (u *Uplink) Unfit(now time.Duration, replica int) bool {
	s := &u.paths
	return s.to[replica].failed && (replica == s.primary || now-u.cluster.primaryHeard <= pardonAfter)
}
