package audit

import (
	"slices"
	"testing"
)

func TestWhichFatesASightingAllows(t *testing.T) {
	for seen, want := range map[Sighting][]string{
		{}:                          {"pending", "expired", "cancelled"},
		{Asked: true}:               {"pending", "expired", "cancelled", "may_have_had"},
		{Asked: true, Spared: true}: {"expired", "cancelled"},
		{Asked: true, Commit: 7}:    {"pending", "delivered", "may_have_had"},

		{Asked: true, Commit: 7, Confirmed: true}: {"delivered"},
		{Asked: true, Commit: 7, Spared: true}:    nil,
		{Asked: true, Commit: 7, Twice: true}:     nil,
		{Asked: true, Commit: 7, Late: true}:      nil,
	} {
		fates := []string{"pending", "delivered", "expired", "cancelled", "may_have_had"}
		if got := slices.DeleteFunc(fates, func(fate string) bool { return seen.Contradicts(fate) != "" }); !slices.Equal(got, want) {
			t.Errorf("%+v allows %v, want %v", seen, got, want)
		}
	}
}
