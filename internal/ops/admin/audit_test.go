package admin

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func TestALongListIsRecordedByItsStart(t *testing.T) {
	for _, c := range []struct{ names, nameLength, want int }{{100, 10, 100}, {101, 10, 3}, {100, 128, 3}} {
		change := Change{Revoke: slices.Repeat([]Revocation{{strings.Repeat("<", c.nameLength), 1}}, c.names)}
		var entry struct {
			Operator string
			Change   Change
			LeftOut  int `json:"left_out"`
		}
		text := Describe("night", change, 32<<10)
		if err := json.Unmarshal(text, &entry); err != nil || entry.Operator != "night" || len(entry.Change.Revoke) != c.want || entry.LeftOut != c.names-c.want {
			t.Errorf("%+v is recorded as %.200s: %v", c, text, err)
		}
	}
}
