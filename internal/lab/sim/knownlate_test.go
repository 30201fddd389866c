package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// Every backup stops just after the primary has made one of the entries that the write needs.
func TestAWriteInFlightAsTheQuorumGoesDoesNotRunLate(t *testing.T) {
	var shown error
	for entries := range 2 {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			w.expect(w.runs(time.Second), "a command ran")
			w.runFor(100 * ms)
			head, command := cast[0].node.Status().Head, w.valve(time.Second)
			w.until("the entry was made", func() bool { return int(cast[0].node.Status().Head-head) > entries })
			for _, m := range cast[1:] {
				m.paused = true
			}
			w.runFor(4 * time.Second)
			waited := command.commit == 0
			for _, m := range cast[1:] {
				m.resume()
			}
			if w.runFor(2 * time.Second); waited && command.commit != 0 {
				shown = fmt.Errorf("a write with a deadline of 1 s committed after 4 s, as number %d", command.commit)
			}
		})
	}
	knownbug.Expect(t, shown)
}
