package vsr

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A replica that holds a committed entry which its group lacks stops, and so keeps its disk as it is. It is also proof that the group
// runs on old disks. The two messages here carry such proof between the replicas' hosts, and a Replica ignores them.

// A Contradiction says that the receiver's log lacks something that was committed. It is sent from version 8 on.
type Contradiction struct {
	control
	Seen wire.Commit // a number that was committed
	// View, unless it is 0, is one whose primary lacks the entry in which the sender's committed log ends. That ends with Seen.
	View View
}

// Heeded answers a Contradiction once the group has logged that it stops, or an operator has overruled the proof.
type Heeded struct{ control }

// checkHistory stops the replica if a working view has committed a later view's entry in the place of one that is committed here.
// The beat of a backup shows that as well as the primary's, which may be out of reach.
func (r *Replica) checkHistory(m *Beat) {
	if m.View < r.meta.View || !m.Leading && (m.Follows == 0 || m.Complaining) {
		return
	}
	committed := r.log.header(r.commit).Stamp()
	check := func(theirs Stamp) {
		if theirs.Op <= min(m.Commit, committed.Op) && theirs.View > committed.View {
			r.stopAtFork(m.View)
		}
	}
	check(m.Head)
	for _, admitted := range m.Roster {
		check(admitted.Since)
	}
}

// stopAtFork stops a replica whose committed log is not all in that of a view.
func (r *Replica) stopAtFork(v View) {
	r.stop(&ForkError{Op: r.commit, Last: r.log.header(r.commit).Last, View: v})
}

// A ForkError stops a replica that holds a committed entry which its cluster has lost.
type ForkError struct {
	Op   Op
	Last wire.Commit // of that entry
	View View        // that lacks it
}

func (e *ForkError) Error() string {
	return fmt.Sprintf("op %d is committed here, and the cluster has gone on without it. This data folder may hold the only copy of acknowledged writes, so keep it. "+
		"If \"harrowgate status\" says STOPPED, more disks were absent, empty or old than the cluster tolerates: salvage it, best from this folder, or confirm its disks. "+
		"If not, it has been salvaged, restored, promoted or confirmed without this folder: start the replica on an empty one", e.Op)
}

// Is makes it an [ErrDiverged], since starting again on the same data cannot help.
func (e *ForkError) Is(target error) bool { return target == ErrDiverged }
