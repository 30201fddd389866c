package cursor

import (
	"strings"
	"testing"
)

func TestTextSurvivesAndDamageIsRefused(t *testing.T) {
	const id = "5f0c3c1e9d7a4b0aa1c2d3e4f5061728"
	for text, groups := range map[string]int{"": 0, "12": 1, "0.7": 2, id + ".1200": 1, id + ".1.0.18446744073709551615": 3} {
		if c, err := Parse(text); err != nil || len(c.After) != groups || c.String() != text {
			t.Errorf("%q was read as %q, with %d groups: %v", text, c, len(c.After), err)
		}
	}
	for _, text := range []string{id, id + ".", "." + id, id[1:] + ".4", "1..2", "-1", "+1", " 1", "18446744073709551616", strings.Repeat("1.", maxGroups) + "1"} {
		if c, err := Parse(text); err == nil {
			t.Errorf("%q was read as %q", text, c)
		}
	}
}
