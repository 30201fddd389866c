package backup

import (
	"errors"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/backup/catalog"
)

// overlapWait bounds how long groups that have all caught up go on, for a time that their copies have in common.
const overlapWait = 30 * time.Second

var errNoCommonTime = errors.New("the groups' copies have no time in common, so only a restore without --until can use them; check the replicas' clocks")

// A finish ends all copiers of a backup that does not follow at the same moment. One that ended sooner might have no time in common with the others.
type finish struct {
	mu      sync.Mutex
	done    map[int]bool // by group
	since   time.Time    // when the last was
	reached bool
}

// reach notes whether a group has all that it needs, and reports whether the backup is to end, and if so with which error.
func (f *finish) reach(group int, done bool, all *catalog.Catalog) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if done && !f.done[group] {
		f.done[group], f.since = true, time.Now()
	}
	if !done || !f.reached && len(f.done) < len(all.Groups) {
		return false, nil
	}
	for group := range all.Groups {
		if by, err := all.SetBack(group); err != nil && !f.reached {
			return time.Since(f.since)+by > overlapWait, err
		}
	}
	if f.reached = f.reached || all.Overlap(); !f.reached && time.Since(f.since) > overlapWait {
		return true, errNoCommonTime
	}
	return f.reached, nil
}
