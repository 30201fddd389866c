package sim

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestOnlyANewAndOlderRecordCountsAsProgressTowardsAnAwaitedOne(t *testing.T) {
	t.Parallel()
	awaited := &write{commit: 10}
	for commit, counts := range map[wire.Commit]bool{5: false, 6: true, 11: false} {
		c := new(mqttClient)
		c.gotLast = map[wire.Commit]bool{5: true}
		before := c.waitFor(awaited)
		if c.gotLast[commit] = true; (c.waitFor(awaited) != before) != counts {
			t.Errorf("record %d counts as progress: %v", commit, !counts)
		}
	}
}
