package vsr

import (
	"testing"
	"time"
)

// places is a Health that knows only the order in which replicas should stand.
type places struct {
	Health
	of [MaxReplicas]int
}

func (p places) Place(i int) int { return p.of[i] }

// soundDisk is a Disk that knows only that it has no read errors.
type soundDisk struct{ Disk }

func (soundDisk) Provisional() bool { return false }

// leaderless returns replica 2 of a cluster that has long had no primary. Members 0 and 1
// have older logs than it has. Replicas 3 and 4 have the same log, and have yet to rejoin.
func leaderless() *Replica {
	r := &Replica{
		cfg: Config{Index: 2, Replicas: 5, Suspect: 150 * time.Millisecond}, health: places{of: [MaxReplicas]int{2: 1}},
		now: time.Minute, boot: 21, since: Stamp{1, 1}, meta: Meta{View: 2, Whole: true}, mode: waiting,
		log: tail{base: Header{View: 2, Op: 29}}, applier: applier{started: 29}, disk: soundDisk{},
	}
	for i, head := range map[int]Op{0: 28, 1: 23, 3: 29, 4: 29} {
		beat := Beat{Boot: uint64(10*i + 1), View: 2, Head: Stamp{2, head}, Member: head < 29, Complaining: true, Able: true, Whole: true}
		r.peers[i] = peer{Beat: beat, up: true, heard: r.now, echoed: r.now}
	}
	return r
}

func TestTheMemberWithTheNewestLogWaitsForNobody(t *testing.T) {
	r := leaderless()
	r.considerStanding()
	if r.mode != standing {
		t.Error("it left the first turn to a member that cannot win")
	}
}

func TestACandidateDoesNotWaitForVotesThatCannotBeCast(t *testing.T) {
	r := leaderless()
	r.stand(false)
	if _, undecided := r.tally(); undecided != 0b00111 {
		t.Errorf("it awaits the votes of replicas %05b", undecided)
	}
}
