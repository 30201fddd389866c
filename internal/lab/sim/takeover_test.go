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

// The entry that admits them would end their excuses, though it could not commit.
func TestEmptyReplicasKeepTheirExcusesBesideAnIdleDiskThatHangs(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		fenceScript(t, size, func(w *World, cast []*machine) {
			site := cast[size/2+1:]
			w.fence(false, site...)
			w.runFor(3 * time.Second)
			b := &bench{w: w, patience: stopPatience}
			b.strike("hung", cast[1:2])
			for _, m := range site {
				m.lost = false
				m.restartOn(w.emptyDisk)
			}
			w.runFor(2 * time.Second)
			w.expect(!w.resumesWithin(stopPatience), "the group had stopped")
			b.obeyStatus(vsr.Replace)
		})
	}
}

// It has yet to hear anybody, which says nothing of the connections.
func TestTheRemedyIsTheSameJustAfterAReplicaThatKeepsExitingHasStarted(t *testing.T) {
	t.Parallel()
	fenceScript(t, 3, func(w *World, cast []*machine) {
		back := w.fence(false, cast[2])
		mend := w.exitAtEachWrite(cast[1])
		w.runFor(stopPatience)
		for range 700 {
			w.runFor(ms / 2)
			w.expect(w.remedy().Step == vsr.Replace, "the remedy was to replace it")
		}
		mend()
		back()
	})
}
