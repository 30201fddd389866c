package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// These have a primary whose quorum sends beats and stores nothing.

// starveOfEntries loses all but the control messages from one replica to some others.
func (w *World) starveOfEntries(from *machine, to ...*machine) {
	w.network.intercept = func(sender, receiver int, m vsr.Message) bool {
		for _, starved := range to {
			if sender == from.index && receiver == starved.index && m.Channel() != vsr.ChannelControl {
				return true
			}
		}
		return false
	}
}

func TestAPrimaryWhoseBareQuorumStoresNothingIsReplaced(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	stall := func(w *World, m *machine) { m.stalledTil = w.now + 10*time.Second }
	for name, fault := range map[string]func(w *World, cast []*machine){
		"a path loses entries":   func(w *World, cast []*machine) { w.starveOfEntries(cast[0], cast[3]) },
		"two paths lose entries": func(w *World, cast []*machine) { w.starveOfEntries(cast[0], cast[3], cast[4]) },
		"a backup's disk stalls": func(w *World, cast []*machine) { stall(w, cast[3]) },
		"its own disk stalls":    func(w *World, cast []*machine) { stall(w, cast[0]) },
	} {
		for _, cut := range []string{"in", "out", "both"} {
			t.Run(name+", cut "+cut, func(t *testing.T) {
				script(t, tempoPlan(), func(w *World, cast []*machine) {
					p := cast[0].index
					for _, m := range cast[1:3] {
						w.network.cut[m.index][p], w.network.cut[p][m.index] = cut != "out", cut != "in"
					}
					w.runFor(2 * time.Second)
					w.expect(cast[0].leads(), "the cut alone changed nothing")
					fault(w, cast)
					gap := w.longestGap(8 * time.Second)
					w.expect(gap < 3*time.Second, fmt.Sprintf("writes went on, but none was answered for %v", gap))
					w.network.intercept = nil
				})
			})
		}
	}
}

func TestAPrimaryStaysIfNoOtherCouldHaveABetterQuorum(t *testing.T) {
	t.Parallel()
	script(t, tempoPlan(), func(w *World, cast []*machine) {
		view := cast[0].node.Status().View
		cast[1].crash(true)
		cast[2].crash(true)
		cast[3].stalledTil = w.now + 8*time.Second
		w.longestGap(7 * time.Second)
		w.expect(cast[0].leads() && cast[0].node.Status().View == view, "the view stayed")
	})
}

func TestAPrimaryStaysWhileItsBareQuorumIsMerelySlow(t *testing.T) {
	t.Parallel()
	script(t, tempoPlan(), func(w *World, cast []*machine) {
		view := cast[0].node.Status().View
		for _, m := range cast {
			m.syncTime = 400 * ms
		}
		w.longestGap(3 * time.Second)
		for _, m := range cast[1:3] {
			w.network.cut[m.index][cast[0].index], w.network.cut[cast[0].index][m.index] = true, true
		}
		w.longestGap(8 * time.Second)
		w.expect(cast[0].leads() && cast[0].node.Status().View == view, "the view stayed")
		for _, m := range cast {
			m.syncTime = 0
		}
	})
}

// The primary hears all, but only one backup that it would choose as its heir can store entries.
func TestThreeReplicasGoOnThoughOnePathAmongThemLosesEntries(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for starved := 3; starved <= 4; starved++ {
		script(t, tempoPlan(), func(w *World, cast []*machine) {
			cast[1].crash(true)
			cast[2].crash(true)
			w.runFor(time.Second)
			w.starveOfEntries(cast[0], cast[starved])
			gap := w.longestGap(10 * time.Second)
			w.expect(gap < 5*time.Second, fmt.Sprintf("writes went on, but none was answered for %v", gap))
			w.network.intercept = nil
		})
	}
}

// The fault keeps coming back, each time soon after the same replica has been made the primary again.
func TestAPrimaryThatIsHinderedAgainAndAgainStillResignsInTime(t *testing.T) {
	t.Parallel()
	script(t, tempoPlan(), func(w *World, cast []*machine) {
		p := cast[0].index
		cut := func(on bool) {
			for _, m := range cast[1:3] {
				w.network.cut[m.index][p], w.network.cut[p][m.index] = on, on
			}
		}
		for round := range 7 {
			cut(true)
			w.runFor(2 * time.Second)
			w.expect(cast[0].leads(), "it led when the fault began")
			w.starveOfEntries(cast[0], cast[3], cast[4])
			began, write := w.now, w.devices[0].write(topics[0])
			for !write.told {
				w.expect(w.now-began < 25*time.Second, fmt.Sprint("a write was answered in time in round ", round))
				w.runFor(100 * ms)
			}
			cut(false)
			w.network.intercept = nil
			w.runFor(2 * time.Second)
			heir := w.primary()
			heir.run(func() { _ = heir.node.Handover(p) })
			w.until("it led again", cast[0].leads)
		}
	})
}
