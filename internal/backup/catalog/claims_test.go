package catalog

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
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

func TestAVolumeOfASalvagedParentDoesNotStandForItsChildsEntries(t *testing.T) {
	inherited := archived.Claims{{First: 10, Last: 20}}
	split := func(parent, child [16]byte) *Catalog {
		c := &Catalog{Groups: make([]Group, 1)}
		c.Learn(0, (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: 50}))
		for group, history := range [][16]byte{parent, child} {
			c.Begin(group, history, Sighting{Keep: 30}, 40)
			c.Newest(group).Head = 40
			c.Groups[group].Claim(40, inherited)
			c.Newest(group).AddBase(Base{Op: 40}, Sighting{40, 30, inherited}, c.Groups[group].Archive)
		}
		return c
	}
	// has reports whether a group need not copy those entries. Verify must agree, though the names show a volume of them.
	has := func(c *Catalog, group int) bool {
		bound := len(inherited.Without(c.BoundFor(group)...)) == 0
		if lacking := c.WholeTimes(inherited, nil).Newest(group).Bases[0].lacking; bound == (len(lacking) > 0 && lacking[0].Through.Equal(never)) {
			t.Errorf("group %d has the entries: %v, and its base lacks the times %v", group, bound, lacking)
		}
		return bound
	}
	for copier := range 2 {
		for _, salvaged := range []bool{false, true} {
			c := split([16]byte{wire.Flag(salvaged, 1)}, [16]byte{})
			if c.Bind(copier, inherited...); !has(c, copier) || has(c, 1-copier) == salvaged {
				t.Errorf("the parent is salvaged: %v, and group %d's copy serves the other: %v", salvaged, copier, has(c, 1-copier))
			}
		}
	}
	c := split([16]byte{}, [16]byte{})
	c.Bind(0, inherited...)
	c.Inherit(1)
	if c.Begin(0, [16]byte{1}, Sighting{Keep: 30}, 40); !has(c, 1) {
		t.Error("the parent's salvage has the child copy what the store has")
	}
}
