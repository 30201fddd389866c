package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/slow"
)

// Which stories show it depends on their timing. See journal/bugs/slow-links-hide-the-best-primary.md.
func TestTheOnlyReplicaWithAQuickLinkSoonLeads(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	var shown error
	for story := 0; story < 64 && shown == nil; story++ {
		script(t, busyPlan(), func(w *World, cast []*machine) {
			quick := cast[1+story%4]
			w.runFor(time.Duration(story/4) * 37 * ms)
			w.feed(4)
			w.narrowAll(feedRate / 2)
			w.network.narrow[quick.index] = 0
			if w.runFor(50 * time.Second); w.primary() != quick {
				shown = fmt.Errorf("in story %d, a replica with a slow link leads after 50 s", story)
			}
		})
	}
	knownbug.Expect(t, shown)
}

func TestLinksThatAllTurnSlowChangeNoPrimary(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	var shown error
	script(t, busyPlan(), func(w *World, _ []*machine) {
		w.feed(4)
		w.narrowAll(feedRate / 2)
		if w.runFor(20 * time.Second); w.gaveWay() > 0 {
			shown = fmt.Errorf("%d primaries gave way", w.gaveWay())
		}
	})
	knownbug.Expect(t, shown)
}
