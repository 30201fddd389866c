package catalog

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A catalog that was set back hears of the split again, perhaps from another group.
func TestANewGroupsObjectsStayUntilItHasSaidWhatItNeeds(t *testing.T) {
	c, object := &Catalog{Groups: make([]Group, 1), NextChain: 5}, Piece{Chain: 3, Group: 1, First: 100, Last: 200, Tag: 1}
	c.Learn(0, (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: 50}))
	if c.Keeper().KeepsThrough(object) == 0 {
		t.Error("an object may be deleted before its group has answered")
	}
	if c.Groups[1].Claim(300, nil); c.Keeper().KeepsThrough(object) != 0 {
		t.Error("an object stays that its group does not need")
	}
}
