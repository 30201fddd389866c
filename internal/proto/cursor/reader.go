package cursor

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Reader is one reader's progress through one group. The Go client and the edge's doors all go on by it.
type Reader struct {
	wire.Place
	// skips says that its next read passes over every loss so far. An edge of 0.4.0 cannot say
	// what the reader has accepted, and asks for this instead while lost records lie ahead.
	skips bool
}

// Ask puts the reader's place into a read.
func (r *Reader) Ask(read *wire.Fetch) {
	read.SetPlace(r.Place)
	read.Onward = r.skips
}

// Take moves the reader past an answer that is OK.
func (r *Reader) Take(answer *wire.Delivery) {
	if answer.Through >= r.After {
		r.Place = answer.Place()
	}
	r.skips = answer.Onward
}

// Skip agrees to go on without the records that are gone. The next answer says wire.Delivery.Released.
func (r *Reader) Skip() { r.skips = true }

// Skips reports whether no answer has yet put that agreement into its place.
func (r *Reader) Skips() bool { return r.skips }

// Missed describes a loss to a reader, which is told no more than the cluster knows.
func Missed(sure bool) string {
	if sure {
		return "records that were not yet read have been dropped"
	}
	return "the reader may have missed records: some have been dropped, and the cluster no longer knows whether it had read them all"
}

// Lost describes the refusal of a place as another history's, given the commit number through which the two agree.
// Unless sure is set, the place is a bare number among a salvaged disk's last entries.
func Lost(after, shared wire.Commit, sure bool) string {
	if !sure {
		return fmt.Sprintf("position %d is a bare commit number among the last entries of a salvaged disk. The old cluster may have given that number to another record, "+
			"so only a cursor can say which was read. Go on with cursors, from one after commit %d: any bare number among those entries is refused again", after, shared)
	}
	const lost = "position %d is from a history that the cluster does not have: "
	if shared == 0 {
		return fmt.Sprintf(lost+"it is from a part of the log that a restore or a salvage has lost, from an earlier installation, or made up. "+
			"The cluster cannot tell where the two histories part, so only a read from the oldest record is sure to skip nothing", after)
	}
	return fmt.Sprintf(lost+"it was restored or salvaged from disks that end at commit %d, "+
		"so any records after that are gone, and its newer ones follow %[2]d", after, shared)
}
