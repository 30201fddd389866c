package reads

import "time"

// speedLife is how long a replica's speed is remembered. One that was slow then gets another piece.
const speedLife = 2 * time.Second

// speeds has, by replica, how long each has lately taken for a piece that was read ahead. Pieces go where
// they would be done soonest, so a reader that waits for disks uses every backup's, but for any that is much slower.
type speeds map[int]speed

type speed struct{ piece, measured time.Duration }

// note takes the time between a replica's answer and the one before, during which it had work.
func (s *speeds) note(now time.Duration, replica int, took time.Duration) {
	if *s == nil {
		*s = speeds{}
	}
	if usual := s.of(now, replica); usual > 0 {
		took = usual + (took-usual)/4
	}
	(*s)[replica] = speed{took, now}
}

// of returns 0 if the speed is not known.
func (s speeds) of(now time.Duration, replica int) time.Duration {
	if known := s[replica]; now-known.measured < speedLife {
		return known.piece
	}
	return 0
}

// waits returns for each replica, given the pieces that it owes, about how many milliseconds one more would take.
// One whose speed is not known is tried with a single piece.
func (s speeds) waits(now time.Duration, owed []int) []int {
	waits, slowest := make([]int, len(owed)), 1
	for i := range owed {
		waits[i] = int(s.of(now, i).Milliseconds())
		slowest = max(slowest, waits[i])
	}
	for i, each := range waits {
		if waits[i] = (owed[i] + 1) * max(1, each); s.of(now, i) == 0 {
			waits[i] = owed[i]*slowest + 1
		}
	}
	return waits
}
