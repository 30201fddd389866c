package vsr

import "testing"

// Replica 0 made op 8 in view 6, committed it with replica 1, and lost its disk. Replica 2 still led view 5,
// and admitted 0's next run there. That run comes before op 8 by its stamp, and knows nothing of it.
func TestARunThatADeposedPrimaryAdmittedDoesNotSpeakForItsPredecessor(t *testing.T) {
	const oldRun, newRun = 100, 101
	for _, running := range []uint64{oldRun, newRun} {
		r := &Replica{cfg: Config{Index: 1, Replicas: 3}, commit: 7}
		r.log.base = Header{View: 6, Op: 7}
		r.log.push(Entry{Header: Header{View: 6, Op: 8}}, nil)
		r.roster[0] = Incarnation{Boot: oldRun, Since: Stamp{4, 1}}
		r.peers[0].Beat = Beat{Boot: running, View: 7, Commit: 5}
		deposed := &Vote{Roster: r.roster}
		deposed.Roster[0] = Incarnation{Boot: running, Since: Stamp{5, 6}}

		if kept := r.mayBeCommitted([]*Vote{nil, nil, deposed}) == 8; kept != (running == newRun) {
			t.Errorf("with run %d of replica 0, op 8 is kept: %t", running, kept)
		}
	}
}
