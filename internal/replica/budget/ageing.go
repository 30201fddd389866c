package budget

import "time"

const (
	// maxStep bounds what one tick adds, so that a pause of the process, or a jump of its clock, ages nothing.
	maxStep = time.Second
	// maxOwed bounds the time that is lost when another primary takes over.
	maxOwed = time.Hour
)

// Ageing is the time that has passed on a full disk, and that the log does not show yet. Log time moves only with
// entries, and an entry each second would use up the reserve. So the primary counts the time, and logs it
// all at once when something is due to end by it. Leases do not age by that, since a full disk freezes them.
type Ageing struct {
	ticked, owed time.Duration
	started      bool // Tick has been called
}

// Tick adds the time since the last Tick, if it counts. The first adds none.
func (a *Ageing) Tick(now time.Duration, counts bool) {
	if counts && a.started {
		a.owed += min(now-a.ticked, maxStep)
	}
	a.ticked, a.started = now, true
}

// Reaches reports whether so much time has passed.
func (a *Ageing) Reaches(in time.Duration) bool { return a.owed >= in }

// Due reports whether an entry should be logged for something that ends after so much more log time.
func (a *Ageing) Due(in time.Duration) bool { return a.Reaches(min(in, maxOwed)) }

// Take returns the time for an entry to carry, and forgets it.
func (a *Ageing) Take() (owed time.Duration) {
	owed, a.owed = a.owed, 0
	return owed
}
