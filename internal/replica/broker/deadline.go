package broker

import (
	"cmp"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// Deadline returns the earliest deadline among an entry's writes that it would not refuse as late, or 0.
func Deadline(e *vsr.Entry) (earliest uint64) {
	var w walker
	for w.start(e); w.next(); {
		for i := 0; w.wellFormed && i < len(w.submit.Writes); i++ {
			if deadline := w.submit.Writes[i].Deadline; deadline != 0 && deadline >= e.Clock {
				earliest = min(cmp.Or(earliest, deadline), deadline)
			}
		}
	}
	return earliest
}
