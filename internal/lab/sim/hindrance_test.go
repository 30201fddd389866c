package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/health"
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

// sites are the places in a cast of the replicas of three sites. The primary is in the first.
var sites = [][]int{{0, 1}, {2, 3}, {4}}

// Both replicas of the site hold entries that the others lack, so theirs are the newest logs.
func TestASiteThatLosesLargePacketsLeadsNoMoreUntilItIsMended(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"in", "out", "both"} {
		t.Run(direction, func(t *testing.T) {
			script(t, tempoPlan(), func(w *World, cast []*machine) {
				w.longestGap(time.Second)
				w.impairSite(pathFault{large: true, out: direction != "in", in: direction != "out"}, cast[0].index, cast[1].index)
				gap := w.longestGap(3 * time.Second)
				w.expect(gap < 1500*ms, fmt.Sprintf("writes went on, but none was answered for %v", gap))
				heir := w.primary()
				view := heir.node.Status().View
				w.expect(heir != cast[0] && heir != cast[1], "a replica of another site led")
				w.expect(heir.node.Status().Health.Margin == 0, "the margin showed the fault")
				w.expect(heir.node.Handover(cast[1].index) != nil, "a replica of that site was no heir")
				w.longestGap(15 * time.Second)
				w.expect(w.primary().node.Status().View == view, "the view stayed")

				w.network.site = nil
				w.runFor(3 * time.Second)
				heir.run(func() { _ = heir.node.Handover(cast[1].index) })
				w.until("a replica of the mended site led", cast[1].leads)
			})
		})
	}
}

// Lost beats bring an election anyway. But the site would lead again at the next change.
func TestALossySiteSoonLeadsNoMore(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for _, loss := range []float64{0.05, 0.1, 0.2, 0.4, 0.6} {
		for _, direction := range []string{"in", "out", "both"} {
			t.Run(fmt.Sprint(loss, " ", direction), func(t *testing.T) {
				script(t, tempoPlan(), func(w *World, cast []*machine) {
					w.impairSite(pathFault{loss: loss, out: direction != "in", in: direction != "out"}, cast[0].index, cast[1].index)
					gap := w.longestGap(5 * time.Second)
					w.expect(gap < halfWorkingGap, fmt.Sprintf("writes went on, but none was answered for %v", gap))
					for range 6 {
						w.until("a replica led", func() bool { return w.primary() != nil })
						before := w.primary()
						before.run(func() { _ = before.node.Handover(-1) })
						w.longestGap(500 * ms)
						w.expect(loss < 0.3 || w.primary() != cast[0] && w.primary() != cast[1], "a replica of another site led")
					}
				})
			})
		}
	}
}

// No single stall lasts long enough to depose the primary.
func TestASiteWhosePathsKeepStallingIsLeft(t *testing.T) {
	t.Parallel()
	script(t, tempoPlan(), func(w *World, cast []*machine) {
		inside, began := func(i int) bool { return i == cast[0].index || i == cast[1].index }, w.now
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			return inside(to) && !inside(from) && m.Channel() != vsr.ChannelControl && (w.now-began)%(3*time.Second) < 620*ms
		}
		w.runFor(10 * time.Second)
		w.expect(!inside(w.primary().index), "a replica of another site led")
		w.network.intercept = nil
	})
}

// A connection needs both directions, so in a ring of one-way cuts no two sites have one.
func TestWritesResumeOnceOneLinkOfARingOfCutsIsMended(t *testing.T) {
	t.Parallel()
	for mended := range sites {
		script(t, tempoPlan(), func(w *World, cast []*machine) {
			cut := func(site int, on bool) {
				for _, a := range sites[site] {
					for _, b := range sites[(site+1)%len(sites)] {
						w.network.cut[cast[a].index][cast[b].index], w.network.cut[cast[b].index][cast[a].index] = on, on
					}
				}
			}
			for site := range sites {
				cut(site, true)
			}
			w.runFor(10 * time.Second)
			cut(mended, false)
			began := w.now
			w.until("a replica led", func() bool { return w.primary() != nil && w.primary().leads() })
			w.expect(w.now-began < time.Second, fmt.Sprintf("that took under a second, not %v", w.now-began))
			w.put()
			w.isolate()
		})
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
			w.expect(gap < 3*time.Second, fmt.Sprintf("writes went on, but none was answered for %v", gap))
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
				w.expect(w.now-began < 3*time.Second, fmt.Sprint("a write was answered in time in round ", round))
				w.runFor(100 * ms)
			}
			cut(false)
			w.network.intercept = nil
			w.runFor(2 * time.Second)
			heir := w.primary()
			w.until("it led again", func() bool {
				heir.run(func() { _ = heir.node.Handover(p) }) // it is refused while the paths are in doubt
				return cast[0].leads()
			})
		}
	})
}

// Only the primary's paths are loaded, so only they stall when every link dips. Each successor fares the same.
func TestDipsOfAllLinksInAShortageDoNotKeepChangingThePrimary(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for _, dip := range []time.Duration{250 * ms, 500 * ms, 750 * ms} {
		script(t, busyPlan(), func(w *World, _ []*machine) {
			w.feed(4)
			w.narrowAll(feedRate / 2)
			w.runFor(40 * time.Second)
			hindered, gaveWay := 0, map[*machine]uint64{}
			w.self.every(20*ms, func() {
				for _, m := range w.machines {
					h := m.node.Status().Health
					if h.GaveWay != gaveWay[m] && h.Cause == health.Hindered {
						hindered++
					}
					gaveWay[m] = h.GaveWay
				}
			})
			for range 30 {
				// Lowering the links' rate would slow a burst that is sent in the dip for long after it.
				for i := range w.machines {
					n := &w.network
					n.out[i], n.in[i] = max(n.out[i], w.now)+dip, max(n.in[i], w.now)+dip
				}
				w.runFor(2 * time.Second)
			}
			w.expect(hindered == 0, fmt.Sprintf("no primary gave way for its paths, but %d did", hindered))
		})
	}
}

func TestASiteThatLosesLargePacketsInAShortageIsLeftInTime(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		w.feed(4)
		w.narrowAll(feedRate / 2)
		w.runFor(40 * time.Second)
		w.until("a replica led", func() bool { return w.primary() != nil })
		site := func(i int) bool { return i == cast[0].index || i == cast[1].index }
		first := slices.Index(cast, w.primary())
		cast = slices.Concat(cast[first:], cast[:first])
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			return site(from) != site(to) && m.Channel() != vsr.ChannelControl
		}
		w.runFor(2200 * ms)
		w.expect(w.primary() != nil && !site(w.primary().index), "a replica of another site led")
	})
}

// The two others have had stalls between them, so its paths are the best.
func TestNobodyWaitsForACandidateWhoseLogIsTooOldToWin(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		behind, a, b := cast[2], cast[3].index, cast[4].index
		for _, cut := range slices.Repeat([]bool{true, false}, 4) {
			w.network.cut[a][b], w.network.cut[b][a] = cut, cut
			w.runFor(300 * ms)
		}
		w.network.intercept = func(_, to int, m vsr.Message) bool { return to == behind.index && m.Channel() != vsr.ChannelControl }
		w.put()
		w.expect(behind.node.Status().Head < min(cast[3].node.Status().Head, cast[4].node.Status().Head), "its log was the oldest")
		cast[0].crash(true)
		cast[1].crash(true)
		w.network.intercept = nil
		lost := behind.node.Status().CandidaciesLost
		w.put()
		w.expect(behind.node.Status().CandidaciesLost == lost, "it did not stand")
	})
}
