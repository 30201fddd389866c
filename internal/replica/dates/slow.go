package dates

import (
	"time"

	"corvale.example/harrowgate/internal/proto/question"
)

// SlowSpells returns the times in which the date was behind what it is now known to have been.
func (d *Calendar) SlowSpells() (spells []question.SlowSpell) {
	for i := 1; i < len(d.eras); i++ {
		lead := d.eras[len(d.eras)-1].lead
		if behind := d.eras[i-1].lead - lead; behind > time.Second {
			spells = append(spells, question.SlowSpell{Behind: behind, Ended: time.Unix(0, int64(d.eras[i].clock-lead)).UTC()})
		}
	}
	return spells
}
