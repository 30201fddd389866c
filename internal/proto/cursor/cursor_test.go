package cursor

import (
	"reflect"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

const id = "5f0c3c1e9d7a4b0aa1c2d3e4f5061728"

func TestParse(t *testing.T) {
	for text, want := range map[string][]wire.Place{
		"0":                              {{}},
		id + ".1200.988":                 {{After: 1200}, {After: 988}},
		id + ".01200":                    {{After: 1200}}, // as version 0.4.0 marked some
		id + ".12-00000000000000ab.0":    {{View: 0xab, After: 12}, {}},
		id + ".12-00000000000000ab-31":   {{View: 0xab, After: 12, Accepted: 31}},
		id + ".12-0000000000000000-31":   {{After: 12, Accepted: 31}},
		id:                               nil,
		id + ".":                         nil,
		id + ".-12":                      nil,
		id + ".12-ab":                    nil,
		id + ".12-00000000000000ab-":     nil,
		id + ".12-00000000000000ab-31-4": nil,
		id + ".18446744073709551616":     nil,
		id + strings.Repeat(".1", 256):   nil,
	} {
		if got, err := Parse(text); !reflect.DeepEqual(got.Groups, want) || (err != nil) != (want == nil) {
			t.Errorf("%q is read as %+v, %v", text, got.Groups, err)
		}
	}
}

func TestTextSurvivesAndDamageIsRefused(t *testing.T) {
	for text, groups := range map[string]int{"": 0, "12": 1, "0.7": 2, id + ".1200": 1, id + ".1.0.18446744073709551615": 3} {
		if c, err := Parse(text); err != nil || len(c.Groups) != groups || c.String() != text {
			t.Errorf("%q was read as %q, with %d groups: %v", text, c, len(c.Groups), err)
		}
	}
	for _, text := range []string{"." + id, id[1:] + ".4", "1..2", "-1", "+1", " 1", "18446744073709551616", strings.Repeat("1.", maxGroups) + "1"} {
		if c, err := Parse(text); err == nil {
			t.Errorf("%q was read as %q", text, c)
		}
	}
}

func TestInAnotherClusterOnlyPlacesWithViewsStay(t *testing.T) {
	from, _ := Parse("12-00000000000000ab.34")
	if got, want := from.In([16]byte{15: 1}, wire.Groups{Count: 2}).String(), "00000000000000000000000000000001.12-00000000000000ab.0"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(id + ".12-00000000000000ab-31.0.7")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(parsed.String()); err != nil || !reflect.DeepEqual(again, parsed) {
			t.Errorf("%q is written as %q, which is read as %+v, %v", text, parsed, again, err)
		}
	})
}

func TestAZeroMarksOnlyABareNumber(t *testing.T) {
	got, err := ParseMarked(id + ".012.0.12.012-00000000000000ab")
	want := []wire.Place{{After: 12, Accepted: wire.BeforeFormat5}, {}, {After: 12}, {View: 0xab, After: 12}}
	if err != nil || !reflect.DeepEqual(got.Groups, want) || got.String() != id+".012.0.12.12-00000000000000ab" {
		t.Errorf("got %+v, which is %s: %v", got.Groups, got, err)
	}
}
