package cursor

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestACursorGrowsWithEachSplit(t *testing.T) {
	const id, view = "5f0c3c1e9d7a4b0aa1c2d3e4f5061728.", "-0000000000000007"
	fromOne := wire.Groups{Count: 3, Origins: []wire.Origin{{Parent: 0, At: 100}, {Parent: 1, At: 200}}}
	fromTwo := wire.Groups{Count: 3, Origins: []wire.Origin{{Parent: 1, At: 100}}}
	for _, c := range []struct {
		groups     wire.Groups
		text, want string // it is refused if that is empty
	}{
		{fromOne, "0", "0.0.0"},
		{fromOne, "50" + view, "50" + view + ".50" + view + ".50" + view},
		{fromOne, id + "50", id + "50.50.50"},
		{fromOne, "50", ""},
		{fromOne, "300.150", "300.150.150"},
		{fromOne, "101" + view, "101" + view + ".100.100"},
		{fromOne, "1.150" + view + "-900", "1.150" + view + "-900.150" + view + "-200"},
		{fromOne, "1.1.1.1", ""},
		{fromTwo, id + "50", ""},
		{fromTwo, "5.6", "5.6.6"},
	} {
		given, err := Parse(c.text)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := given.Fit(c.groups); (err != nil) != (c.want == "") || err == nil && got.String() != c.want {
			t.Errorf("%s became %s in %+v: %v", c.text, got, c.groups, err)
		}
	}
}

func TestACursorSkipsNothingInAClusterThatHasLostASplit(t *testing.T) {
	const view = "-0000000000000007"
	given, err := Parse("300" + view + ".150" + view + ".80" + view)
	if err != nil {
		t.Fatal(err)
	}
	for want, groups := range map[string]wire.Groups{
		"80" + view:                {Count: 1},
		"80" + view + ".80" + view: {Count: 3, Origins: []wire.Origin{{At: 100}, {Parent: 1, At: 9000}}},
		given.String():             {Count: 3, Origins: []wire.Origin{{At: 50}, {At: 70}}},
	} {
		if got := (Cursor{Groups: given.In([16]byte{1}, groups).Groups}); got.String() != want {
			t.Errorf("in %+v it goes on from %s", groups, got)
		}
	}
}

func FuzzGroups(f *testing.F) {
	f.Add([]byte{3, 0, 100, 0, 0, 0, 0, 0, 0, 0, 1, 200, 0, 0, 0, 0, 0, 0, 0}, "7.8")
	f.Fuzz(func(t *testing.T, body []byte, text string) {
		var groups wire.Groups
		given, err := Parse(text)
		if err != nil || groups.Decode(body) != nil {
			return
		}
		if m := NewMerge(given); m.Learn(groups) == nil {
			if m.Widen(int(groups.Count)); len(m.Groups) < int(groups.Count) || groups.Writer(len(m.Groups)-1, 1) >= max(1, len(m.Groups)) {
				t.Errorf("%s became %s in %+v", text, m.Cursor, groups)
			}
		}
	})
}
