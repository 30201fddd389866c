package sim

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// readLimit returns how long the readers may take once all is written. An idle one learns where the log
// ends after its keep-alive, and one with small answers needs a round trip to a replica's disk for each record.
func (w *World) readLimit() time.Duration {
	var keepAlive time.Duration
	for _, f := range w.consumers {
		keepAlive = max(keepAlive, f.config.KeepAlive)
	}
	trip := 2 * (w.plan.Clients.Delay + w.plan.Peers.Delay + w.plan.Disk)
	return comebackLimit + keepAlive + time.Duration(len(w.oracle.records))*trip
}

// finishReading requires that every reader gets to the end, and that none stands still on the way.
func (w *World) finishReading() {
	type progress struct {
		position wire.Commit
		at       time.Duration
	}
	seen := map[*follower]progress{}
	w.await(w.readLimit(), func() (lacking string) {
		for _, f := range w.consumers {
			what, position := f.lacking(), min(f.position, w.oracle.lastRecord())
			switch last, known := seen[f]; {
			case what == "":
				delete(seen, f)
				continue
			case !known || position != last.position:
				seen[f] = progress{position, w.now}
			case w.now-last.at > comebackLimit+f.config.KeepAlive:
				w.failf("a reader has stood still for %v: %s", w.now-last.at, what)
			}
			lacking = what
		}
		return lacking
	})
}

// isStored reports whether a named position is at the last record. On a full disk a commit that passes
// no record of its prefix succeeds without being stored, so the one that its reader has may stand for it.
func (o *oracle) isStored(prefix string, stored, readers wire.Commit) bool {
	last := o.lastRecord()
	return stored >= last || o.fullAt >= last && stored != 0 && readers >= last && len(o.between([]byte(prefix), stored, last)) == 0
}
