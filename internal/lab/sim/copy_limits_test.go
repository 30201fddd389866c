package sim

import (
	"errors"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// One new replica has the fork, which is committed, so it could give the others all that they lack.
func TestAResizeEndsAfterAPowerCutAtItsForkThoughAnOldMachineStaysDown(t *testing.T) {
	t.Parallel()
	var shown error
	script(t, planOf(3), func(w *World, old []*machine) {
		w.put()
		c := w.startResize(3)
		w.awaitProposal(c, each(c.machines[1:], func(m *machine) { m.crash(true) }))
		w.until("a new replica had the fork", func() bool { return !c.machines[0].dead })
		all := slices.Concat(old, c.machines)
		each(all, func(m *machine) { m.crash(true) })()
		each(all[1:], (*machine).start)()
		if w.runFor(2 * stopPatience); !w.resizedTo(c) {
			shown = errors.New("five sound disks of six have no primary")
		}
		old[0].start()
		w.awaitResize(c)
	})
	knownbug.Expect(t, shown)
}
