package vsr

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
)

// loads is a Health in which the replicas with the lowest indexes are the most welcome sources.
type loads struct{ places }

func (loads) Load(i int) balance.Load { return balance.Backup(i, 0) }

// amongDoubts returns replica 2 of five members without a primary. All paths are in doubt, and all peers say that they are hindered.
func amongDoubts() *Replica {
	r := leaderless()
	r.health = loads{}
	for _, i := range []int{0, 1, 3, 4} {
		p := &r.peers[i]
		p.Member, p.Head, p.Hears, p.Checkpoint = true, r.log.head().Stamp(), 0b11111, 20
		r.paths.from[i] = path{stalledAt: r.now - 2*steadyAfter, doubt: longestDoubt}
	}
	return r
}

func (r *Replica) unsettle(peers ...int) {
	for _, i := range peers {
		r.paths.from[i].steadyAt = r.now + steadyAfter
	}
}

func TestWhereAllPathsAreInDoubtTheSteadyReplicasStandFirst(t *testing.T) {
	r := amongDoubts()
	if r.unsettle(0, 1); !r.able() {
		t.Error("it stands last, though it has steady paths to a quorum")
	}
	if r.unsettle(3); r.able() {
		t.Error("it stands like any other, though three of its paths have just stalled")
	}
}

func TestACandidateWithAnOlderLogSoonMakesWay(t *testing.T) {
	for _, newer := range []bool{false, true} {
		r := amongDoubts()
		r.election.failures = 3
		r.stand(false)
		if newer {
			r.peers[4].Head.Op++
		}
		r.watchCandidacy()
		if wait := r.election.deadline - r.now; (wait <= r.timeout()) != newer {
			t.Errorf("with a better candidate (%v), it waits %v for its votes", newer, wait)
		}
	}
}

func TestEntriesAreFetchedOverASteadyPath(t *testing.T) {
	r, w := amongDoubts(), new(window[Entry])
	all := &want{reach: func(int, *peer) uint64 { return 30 }}
	r.unsettle(0, 1)
	if source := w.source(r, all, 1); source != 3 {
		t.Errorf("it asks replica %d", source)
	}
	r.unsettle(3, 4)
	if source := w.source(r, all, 1); source != 0 {
		t.Errorf("with no steady path, it asks replica %d", source)
	}
}

func TestACheckpointsSourceIsGivenUpOnceItsPathHasFailedForLongerThanItWorked(t *testing.T) {
	r := amongDoubts()
	r.transfer = transfer{source: 0, tried: [MaxReplicas]bool{0: true}, chosen: r.now - 5*time.Second}
	r.unsettle(0)
	for failed, want := range map[time.Duration]bool{2 * time.Second: false, 3 * time.Second: true} {
		if r.transfer.steady = r.now - failed; r.sourceOutdone() != want {
			t.Errorf("after %v of 5 s, giving it up is not %v", failed, want)
		}
	}
}
