package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// loseThirdDuringCopy replaces a fenced site, and loses a further backup for good so long after the new replicas' start.
func (w *World) loseThirdDuringCopy(after time.Duration, replaced bool) {
	w.start()
	w.put()
	w.settle()
	first := w.primary().index
	cast := slices.Concat(w.machines[first:], w.machines[:first])
	site, third := cast[len(cast)/2+1:], cast[1]
	back := w.fence(false, site...)
	w.releaseAndHold(1 << 19)
	w.churn(100)
	each(site, func(m *machine) { m.bad = true; w.emptyDisk(m) })()
	back()
	w.runFor(after)
	third.bad = true
	if back = w.lose(false, third); replaced {
		w.emptyDisk(third)
		back()
	}
}

func TestStatusSaysToWaitJustIfCopyingWillEndTheStop(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		for _, replaced := range []bool{false, true} {
			t.Run(fmt.Sprint(size, replaced), func(t *testing.T) {
				t.Parallel()
				awaited := false
				for after := 50 * ms; after <= 500*ms; after += 75 * ms {
					p := planOf(size)
					p.VSR.FenceAfter, p.Peers.Delay = storyFence, 20*ms
					w := newWorld(rand.New(rand.NewPCG(1, 2)), p, nil)
					w.guard(func() {
						w.loseThirdDuringCopy(after, replaced)
						worst := vsr.Wait
						for range 60 {
							w.runFor(50 * ms)
							remedy := w.remedy()
							worst, awaited = max(worst, remedy.Step), awaited || remedy.Step == vsr.Wait && remedy.Replicas != 0
						}
						if w.resumesWithin(stopPatience) {
							w.expect(worst < vsr.BringBack, fmt.Sprint("a group that resumes by itself was never told to take step ", worst))
						} else {
							w.expect(w.remedy().Step != vsr.Wait, "a group that stays stopped is not told to wait")
						}
					})
					if w.Err != nil {
						t.Errorf("after %v: %v", after, w.Err)
					}
				}
				if !awaited {
					t.Error("the loss never came during the copying")
				}
			})
		}
	}
}
