package reads

import (
	"math/bits"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A replica that cannot give a reader its archived records is not shunned, since it serves all others as well as ever.

// archiveReading is what a reader has met in the archive since its last records.
type archiveReading struct {
	archived bool       // its next records are there
	unable   replicaSet // that could not fetch them
	damaged  replicaSet // that found them missing or damaged
}

type replicaSet uint32

func (s replicaSet) has(index int) bool { return s>>index&1 != 0 }

// lackedInArchive takes a reader's first piece, which was answered wire.Unfetched or wire.Damaged.
func (c *Core) lackedInArchive(r *reader, p *piece) {
	c.dropPieces(r)
	if r.archived, r.replica = true, p.replica; len(p.answer.Data) == 0 {
		return // the replica has waited for the store already, and goes on fetching
	}
	if p.answer.Result == wire.Damaged && !r.doubted { // the replica may have yet to learn that those records are released
		r.doubted, r.Fresh, r.client.barrier = true, true, c.proof.asked+1
		return
	}
	r.unable |= 1 << p.replica
	if p.answer.Result == wire.Damaged {
		r.damaged |= 1 << p.replica
	}
	// One replica's word may rest on one bad read. A gateway has nobody to tell, so it waits until the object is back.
	if witnesses := bits.OnesCount32(uint32(r.damaged)); !r.Gateway && p.answer.Result == wire.Damaged && (witnesses > 1 || r.Replica != 0) {
		if r.After > r.told.After {
			c.answer(r, &Answer{})
		} else {
			c.passRefusal(r, &p.answer)
		}
		return
	}
	if _, others := c.replicas.chooseBut(c.now, r.unable, c.scans.load); !others || r.Replica != 0 {
		r.unable, r.resume = 0, c.now+archivePause
	}
}

// archivePause follows the failure of every replica.
const archivePause = 10 * retryPause
