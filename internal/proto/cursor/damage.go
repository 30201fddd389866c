package cursor

import (
	"strings"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The text of a wire.Damaged answer begins with the place of the last record that the damage takes.
const damagePrefix = "the records through "

// DamageThrough returns that beginning.
func DamageThrough(last wire.Place) string {
	return damagePrefix + Cursor{Groups: []wire.Place{last}}.String() + " are"
}

// PastDamage returns the place from which a reader that stands at another goes on without those records, if the text has one.
func PastDamage(text []byte, at wire.Place) (wire.Place, bool) {
	rest, has := strings.CutPrefix(string(text), damagePrefix)
	field, _, _ := strings.Cut(rest, " ")
	past, valid := parsePlace(field)
	past.Accepted = at.Accepted
	return past, has && valid && past.After > at.After
}
