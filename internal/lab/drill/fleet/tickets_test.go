package fleet

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestEveryGroupCanBeProbedAfterGroup0GaveAwayItsGateways(t *testing.T) {
	logs := (&wire.Map{Roots: 4}).With(wire.GroupSplit{Parent: 0, All: true})
	for group := range 5 {
		if name := probeName(logs, group); wire.Owner(logs, name) != group {
			t.Errorf("%s, for group %d, is of group %d", name, group, wire.Owner(logs, name))
		}
	}
}
