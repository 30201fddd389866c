package reads

import "time"

const (
	// maxLag is about how far behind a backup may be and still get reads.
	maxLag = 100 * time.Millisecond
	// shunTime is how long a replica that has failed a read gets no more, while others can take them.
	shunTime = time.Second
)

// A Cluster is what an edge knows of the replicas.
type Cluster struct {
	Replicas []Replica
	Commit   uint64 // the highest heard of
	// CutOff says that another edge may do better.
	CutOff bool
}

// A Replica is what an edge last heard from one.
type Replica struct {
	Serves, Primary bool
	Commit          uint64
}

// replicas decides where reads go.
type replicas struct {
	Cluster
	shunned []time.Duration // until when
	turn    int

	// Commit as it was at the last two multiples of maxLag.
	older, recent uint64
	nextMark      time.Duration
}

func (s *replicas) observe(now time.Duration, cluster Cluster) {
	if s.Cluster = cluster; now >= s.nextMark {
		s.older, s.recent, s.nextMark = s.recent, cluster.Commit, now+maxLag
	}
}

func (s *replicas) shun(now time.Duration, index int) { s.shunned[index] = now + shunTime }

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
	case now < s.shunned[index]:
		return failing
	case s.Replicas[index].Commit < s.older:
		return lagging
	case s.Replicas[index].Primary:
		return currentPrimary
	}
	return currentBackup
}

// choose returns one of the best replicas: last if that is one, and otherwise
// the one to which this edge has given the least load.
func (s *replicas) choose(now time.Duration, last int, load []int) (index int, ok bool) {
	best := unfit
	s.turn++
	for n := range s.Replicas {
		i := (s.turn + n) % len(s.Replicas)
		if rank := s.rank(now, i); rank < best || rank == best && index != last && (i == last || load[i] < load[index]) {
			best, index = rank, i
		}
	}
	return index, best != unfit
}
