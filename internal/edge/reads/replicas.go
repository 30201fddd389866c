package reads

import (
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxLag is about how far behind a backup may be and still get reads.
	maxLag = 100 * time.Millisecond
	// shunTime is how long a replica that has failed a read gets no more, while others can take them.
	shunTime = time.Second
	// One that still announces itself, but has left a read link silent for muteAfter, may lose large packets. Each
	// try costs readers seconds, so it is shunned for muteTime, and twice as long after each relapse, up to longestMute.
	muteAfter   = time.Second
	muteTime    = 20 * time.Second
	longestMute = 5 * time.Minute
	// cutOffTime is how long an edge must have been cut off before its readers are told.
	cutOffTime = 500 * time.Millisecond
)

// A Cluster is what an edge knows of the replicas.
type Cluster struct {
	Lineup   uint16 // whose they are
	Replicas []Replica
	Commit   wire.Commit // the highest heard of
	// Generation is the group's latest: see wire.Fetch.Generation.
	Generation uint8
	Map        *wire.Map // of the cluster's groups, or nil if none has been split
	// CutOff says that another edge may do better.
	CutOff bool
	// AnswerWait is how long the answer to a logged command is worth waiting for.
	AnswerWait time.Duration
	// ExpiryClock and Date are the edge's own count of the cluster's times at one instant, in milliseconds. It may be behind.
	ExpiryClock, Date uint64
	// Revoked has the wire.ReaderOf each credential of which a certificate has been revoked since the last Tick.
	Revoked []uint64
	// Revocations counts all those so far.
	Revocations uint64
}

// A Replica is what an edge last heard from one.
type Replica struct {
	Serves, Primary bool
	Unfit           bool // the path to it has failed its tests
	Commit          wire.Commit
	Load            uint8 // a balance.Load
	Withheld        wire.Withheld
}

// replicas decides where reads go.
type replicas struct {
	Cluster
	observed time.Duration   // when Cluster came
	shunned  []time.Duration // until when
	mutes    []mute
	turn     int
	cutOffAt time.Duration // since when the edge has been cut off; 0 while it is not

	// Commit as it was at the last two multiples of maxLag.
	older, recent wire.Commit
	nextMark      time.Duration
}

// A mute is the last time that a replica was shunned for its silence.
type mute struct{ until, length time.Duration }

func (s *replicas) observe(now time.Duration, cluster Cluster) {
	if !cluster.CutOff {
		s.cutOffAt = 0
	} else if s.cutOffAt == 0 {
		s.cutOffAt = now
	}
	cluster.CutOff = cluster.CutOff && now-s.cutOffAt >= cutOffTime
	s.Cluster, s.observed = cluster, now
	if now >= s.nextMark {
		s.older, s.recent, s.nextMark = s.recent, cluster.Commit, now+maxLag
	}
}

func (s *replicas) shun(now time.Duration, index int) {
	s.shunned[index] = max(s.shunned[index], now+shunTime)
}

// linkFailed shuns a replica whose link has ended, after owing an answer for so long.
func (s *replicas) linkFailed(now time.Duration, index int, silence time.Duration) {
	s.shun(now, index)
	m := &s.mutes[index]
	if silence < muteAfter || !s.serves(index) || now < m.until {
		return
	}
	if now-m.until > longestMute {
		m.length = 0
	}
	m.length = min(max(2*m.length, muteTime), longestMute)
	m.until = now + m.length
	s.shunned[index] = m.until
}

func (s *replicas) serves(index int) bool { return index < len(s.Replicas) && s.Replicas[index].Serves }

// How good a replica is for reads, best first.
const (
	currentBackup = iota
	currentPrimary
	lagging
	failing
	unfit
)

func (s *replicas) rank(now time.Duration, index int) int {
	switch {
	case !s.serves(index):
		return unfit
	case now < s.shunned[index] || s.Replicas[index].Unfit:
		return failing
	case s.Replicas[index].Commit < s.older:
		return lagging
	case s.Replicas[index].Primary:
		return currentPrimary
	}
	return currentBackup
}

// chooseBut returns the best replica that is not in a set.
func (s *replicas) chooseBut(now time.Duration, set replicaSet, mine []int) (index int, ok bool) {
	index = balance.Pick(len(s.Replicas), s.turn, func(i int) (balance.Load, int, bool) {
		return balance.Load(s.Replicas[i].Load), mine[i], !set.has(i) && s.rank(now, i) != unfit
	})
	return index, index >= 0
}

// own returns the current backup that falls to this edge when all edges spread evenly, or else last.
func (s *replicas) own(now time.Duration, seed uint64, last int) int {
	var backups []int
	for i := range s.Replicas {
		if s.rank(now, i) == currentBackup {
			backups = append(backups, i)
		}
	}
	if len(backups) == 0 {
		return last
	}
	return backups[seed%uint64(len(backups))]
}

// choose returns one of the best replicas: last if that is one, so that a feed
// or a convoy stays where it is, and otherwise the least loaded.
func (s *replicas) choose(now time.Duration, last int, mine []int) (index int, ok bool) {
	best := unfit
	for i := range s.Replicas {
		best = min(best, s.rank(now, i))
	}
	if best == unfit || last >= 0 && s.rank(now, last) == best {
		return last, best != unfit
	}
	s.turn = (s.turn + 1) % len(s.Replicas)
	return balance.Pick(len(s.Replicas), s.turn, func(i int) (balance.Load, int, bool) {
		return balance.Load(s.Replicas[i].Load), mine[i], s.rank(now, i) == best
	}), true
}
