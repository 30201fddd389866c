package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// takeOverScript moves a backup of an idle group of each size. The site is the largest minority of the other backups.
func takeOverScript(t *testing.T, story func(w *World, old *machine, site []*machine)) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			script(t, planOf(size), func(w *World, cast []*machine) {
				w.runFor(3 * time.Second)
				story(w, cast[1], cast[2:2+size/2])
			})
		})
	}
}

// An idle disk shows no bad sign.
func TestNoMachineIsShutOutWhileTheOthersCannotCommitWithoutIt(t *testing.T) {
	t.Parallel()
	takeOverScript(t, func(w *World, old *machine, site []*machine) {
		free := hangDisks(site...)
		v := w.startMove(old)
		w.runFor(3 * time.Second)
		w.expect(!v.done, "the move waited")
		w.requireCommit("only a minority has failed")
		free()
		each(site, (*machine).start)()
		w.awaitMove(v)
	})
}

func TestAMinorityThatIsLostAsAMoveTakesOverCanBeReplaced(t *testing.T) {
	t.Parallel()
	takeOverScript(t, func(w *World, old *machine, site []*machine) {
		v := w.startMove(old)
		w.until("the old machine was revoked", func() bool { return w.oracle.revokedBefore(replicaName(old.index)) > 0 })
		b := &bench{w: w, patience: stopPatience}
		b.strike("dead", site)
		w.awaitMove(v)
		if !w.resumesWithin(stopPatience) {
			b.obeyStatus(vsr.Replace)
		}
	})
}
