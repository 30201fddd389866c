package edge

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAConsumerMustKnowOfEveryGroup(t *testing.T) {
	for name, test := range map[string]struct {
		first   wire.Message
		refused bool
	}{
		"it chooses among all three": {&wire.Choose{Count: 3}, false},
		"it knows of two":            {&wire.Choose{Count: 2}, true},
		"it knows of four":           {&wire.Choose{Count: 4}, true},
		"it reads without choosing":  {&wire.Fetch{ID: 1}, true},
	} {
		w := newWorld(t, 10, Config{Group: wire.Group{Count: 3}})
		c := w.open(Identity{Name: "billing", Role: Consumer}, StreamTerms)
		if c.send(test.first.Append(nil)); (c.reason != nil) != test.refused || test.refused && !strings.Contains(c.reason.Text, "3 groups") || len(c.reads) > 0 {
			t.Errorf("%s: it is closed with %v, after %d reads", name, c.reason, len(c.reads))
		}
	}
}
