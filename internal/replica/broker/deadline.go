package broker

import (
	"cmp"

	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Deadline returns the earliest deadline among an entry's writes that it would not refuse as late, or 0.
func Deadline(e *vsr.Entry) (earliest uint64) {
	var w apply.Walker
	for w.Start(e); w.Next(); {
		for i := 0; w.WellFormed && i < len(w.Submit.Writes); i++ {
			if deadline := w.Submit.Writes[i].Deadline; deadline != 0 && deadline >= e.Clock {
				earliest = min(cmp.Or(earliest, deadline), deadline)
			}
		}
	}
	return earliest
}
