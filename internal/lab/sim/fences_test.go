package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const storyFence = 500 * ms

// fenceScript is script, on a group that fences soon.
func fenceScript(t *testing.T, replicas int, story func(w *World, cast []*machine)) *World {
	t.Helper()
	p := planOf(replicas)
	p.VSR.FenceAfter = storyFence
	return script(t, p, func(w *World, cast []*machine) {
		story(w, cast)
		for _, m := range w.machines {
			m.lost = false
		}
	})
}

// fence loses a site, and waits until it is excused.
func (w *World) fence(runsOn bool, site ...*machine) (back func()) {
	back = w.lose(runsOn, site...)
	w.until("the lost replicas were excused", func() bool { return w.excuses(site) })
	return back
}

func (w *World) expectNoStart() {
	for range 30 {
		w.runFor(100 * ms)
		w.expect(w.primary() == nil, "the group waited")
	}
}

func (w *World) emptyDisk(m *machine) { m.fs = vfs.NewMem(w.rand.Uint64()) }

func cutPower(machines []*machine) {
	each(machines, func(m *machine) { m.crash(true) })()
	each(machines, (*machine).start)()
}

func TestAGroupResumesWithoutItsExcusedReplicas(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *World, rest []*machine){
		"the primary restarts": func(_ *World, rest []*machine) { cutPower(rest[:1]) },
		"a backup restarts":    func(_ *World, rest []*machine) { cutPower(rest[1:2]) },
		"a power cut":          func(_ *World, rest []*machine) { cutPower(rest) },
		"old disks":            func(w *World, rest []*machine) { w.restartWithBadDisks(rest, w.rollBack) },
		"empty disks":          func(w *World, rest []*machine) { w.restartWithBadDisks(rest, w.emptyDisk) },
	} {
		for _, shape := range []struct{ replicas, lost int }{{5, 2}, {5, 1}, {3, 1}} {
			t.Run(fmt.Sprint(name, shape), func(t *testing.T) {
				t.Parallel()
				fenceScript(t, shape.replicas, func(w *World, cast []*machine) {
					w.keepCopies(cast...)
					rest := cast[:shape.replicas-shape.lost]
					w.fence(false, cast[len(rest):]...)
					for range 2 { // the excuse outlasts the start that used it
						w.put()
						fault(w, rest)
						w.expect(w.commitsWithin(2*time.Second), "the group resumed")
						w.until("its disks were good", func() bool { return !slices.ContainsFunc(rest, func(m *machine) bool { return m.bad }) })
					}
				})
			})
		}
	}
}

func TestAGroupResumesWithoutASiteThatBeatsAndStoresNothing(t *testing.T) {
	t.Parallel()
	losing := func(f pathFault) func(*World, []*machine) {
		return func(w *World, site []*machine) {
			var indexes []int
			each(site, func(m *machine) { indexes = append(indexes, m.index) })()
			w.impairSite(f, indexes...)
		}
	}
	for name, spoil := range map[string]func(w *World, site []*machine){
		"large packets are lost both ways": losing(pathFault{large: true, in: true, out: true}),
		"large packets are lost inward":    losing(pathFault{large: true, in: true}),
		"its disks hang":                   func(w *World, site []*machine) { each(site, func(m *machine) { m.stalledTil = w.now + time.Hour })() },
	} {
		for _, shape := range []struct{ replicas, lost int }{{5, 2}, {3, 1}} {
			t.Run(fmt.Sprint(name, shape), func(t *testing.T) {
				t.Parallel()
				p := planOf(shape.replicas)
				p.VSR.FenceAfter = 2 * linkSilence // by when a stalled connection has been replaced
				script(t, p, func(w *World, cast []*machine) {
					rest, site := cast[:shape.replicas-shape.lost], cast[shape.replicas-shape.lost:]
					spoil(w, site)
					for _, restarted := range [][]*machine{rest[1:2], rest[:1], rest} {
						w.commitLargeEntries(2 * p.VSR.FenceAfter)
						w.expect(w.excuses(site), "the site was excused")
						fences := w.Paths["fence: made"]
						w.commitLargeEntries(2 * p.VSR.FenceAfter)
						w.expect(w.excuses(site) && w.Paths["fence: made"] == fences, "the site stayed out")
						cutPower(restarted)
						w.expect(w.commitsWithin(2*time.Second) && w.excuses(site), "the group resumed without the site")
					}
					if w.network.site = nil; site[0].stalledTil > w.now {
						cutPower(site) // which frees a simulated disk
					}
					w.until("the fence was lifted", func() bool { return !w.oracle.last.Fenced })
					w.settle()
				})
			})
		}
	}
}

// commitLargeEntries keeps logging commands that do nothing, and do not fit a packet.
func (w *World) commitLargeEntries(d time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(200 * ms) {
		w.offerLargeEntry(func() {})
	}
}

func (w *World) offerLargeEntry(committed func()) {
	var commands []byte
	count := 0
	for ; len(commands) <= packetSize; count++ {
		commands = broker.AppendEndSession(commands, "a-credential-that-nobody-has-with-a-long-name", 0)
	}
	if m := w.primary(); m != nil {
		m.run(func() {
			m.node.Commit(commands, count, func(commit wire.Commit, _ error) {
				if commit != 0 {
					committed()
				}
			})
		})
	}
}

// restartWithBadDisks cuts the power of some replicas, and harms as many of their disks as P9 allows.
func (w *World) restartWithBadDisks(machines []*machine, harm func(*machine)) {
	each(machines, func(m *machine) { m.crash(true) })()
	each(machines[:len(w.machines)/2], func(m *machine) { m.restartOn(harm) })()
	each(machines, (*machine).start)()
}

func TestOldDisksThatShowALiftedFenceStartNothing(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(true, cast[3:]...)
		w.keepCopies(cast...)
		back()
		w.put()
		w.until("the fence was lifted", func() bool { return !w.oracle.last.Fenced })
		w.settle()
		cast[2].crash(true)
		w.put()
		w.lose(false, cast[3:]...)
		w.restartWithBadDisks(cast[:3], w.rollBack)
		w.expectNoStart()
	})
}

// The one good disk has only its vote to show that the excuse has ended.
func TestAVoteForAColdStartEndsAnExcuse(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(false, cast[3:]...)
		w.keepCopies(cast...)
		witness := cast[2]
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			_, invites := m.(*vsr.Invite)
			return from == witness.index && invites || to == witness.index && m.Channel() != vsr.ChannelControl
		}
		each(cast, func(m *machine) { m.crash(true) })()
		back()
		w.runFor(100 * ms)
		each(cast, (*machine).start)()
		w.put()
		w.expect(!w.oracle.last.Fenced, "the start took the site back")
		w.lose(false, cast[3:]...)
		w.restartWithBadDisks(cast[:3], w.rollBack)
		// The others would not ask if they heard of the vote.
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			beat, beats := m.(*vsr.Beat)
			if beats && from == witness.index {
				silent := *beat
				silent.Recalled = vsr.Recalls{}
				w.machines[to].deliver(from, &silent)
			}
			return beats && from == witness.index
		}
		w.expectNoStart()
		w.network.intercept = nil
		w.expectNoStart()
		w.expect(len(cast[0].node.Status().Waiting) == 2, "the replicas said whom they waited for")
	})
}

// The run was admitted before its fence, and learns that only as it catches up.
func TestAFencedRunRejoinsUnderANewBootID(t *testing.T) {
	t.Parallel()
	fenceScript(t, 3, func(w *World, cast []*machine) {
		late := cast[2]
		w.network.intercept = func(_, to int, m vsr.Message) bool { return to == late.index && m.Channel() != vsr.ChannelControl }
		cutPower(cast[2:])
		w.runFor(200 * ms)
		run, back := late.node.Status().Run, w.fence(true, late)
		back()
		w.runFor(100 * ms)
		w.network.intercept = nil
		w.settle()
		w.expect(late.node.Status().Run != run, "it had a new boot id")
	})
}

func TestAFencedMemberThatHearsItsPrimaryRejoinsOnceItIsHeard(t *testing.T) {
	t.Parallel()
	fenceScript(t, 3, func(w *World, cast []*machine) {
		w.network.intercept = func(from, _ int, m vsr.Message) bool {
			_, beats := m.(*vsr.Beat)
			return beats && from == cast[2].index
		}
		w.until("it had left", func() bool { return !cast[2].node.Status().Member })
		w.network.intercept = nil
		w.settle()
	})
}

func TestNoVoteGoesUnsavedWhileAFenceStands(t *testing.T) {
	t.Parallel()
	fenceScript(t, 3, func(w *World, cast []*machine) {
		w.holdLog(1 << 20)
		w.churn(150)
		back := w.fence(false, cast[2])
		w.churn(50)
		each(cast, func(m *machine) { m.crash(true) })()
		w.self.after(2*time.Second, cast[1].failReads(refusal{"l", 0, roomyDisk}))
		back()
		each(cast, (*machine).start)()
		w.put()
		w.expect(len(w.oracle.unsavedIn) == 0, "every vote was saved")
	})
}

func TestAnOperatorsStartUsesNoExcuse(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		w.fence(false, cast[4])
		w.lose(false, cast[3])
		cast[0].restartOn(w.emptyDisk)
		cutPower(cast[1:3])
		w.runFor(time.Second)
		var runs vsr.Runs
		each(cast[:3], func(m *machine) { runs[m.index] = m.node.Status().Run })()
		err := cast[1].node.StartWithout(runs)
		w.expect(err != nil && strings.Contains(err.Error(), "3 of 5"), "the excused replica counted as a bad disk")
	})
	fenceScript(t, 5, func(w *World, cast []*machine) {
		w.fence(false, cast[4])
		w.lose(false, cast[3])
		cutPower(cast[:3])
		w.expectNoStart()
		w.startWithoutNow(cast[3:]...)
		w.until("both were excused", func() bool { return w.excuses(cast[3:]) })
		cutPower(cast[:3])
		w.put()
	})
}

func (w *World) startWithoutNow(absent ...*machine) {
	var gone [vsr.MaxReplicas]bool
	for _, m := range absent {
		gone[m.index], m.bad = true, true
	}
	if err := w.giveLeave(gone); err != nil {
		w.failf("the start was refused: %v", err)
	}
	w.put()
}

// This is the price of a fence: without one, the four would elect a primary.
func TestAFencedSiteCannotStandInForAReplicaThatHasDied(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(true, cast[3:]...)
		cast[2].crash(true)
		w.runFor(time.Second)
		back()
		w.expectNoStart()
		for _, m := range slices.Concat(cast[:2], cast[3:]) {
			s := m.node.Status()
			w.expect(slices.Equal(s.Waiting, []int{cast[2].index}) && s.CandidaciesLost == 0, "each waited quietly for the dead one")
		}
		w.startWithoutNow(cast[2])
	})
}

func TestAQuorumOverrulesAFenceThatOnlyItsPrimaryHas(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.lose(true, cast[3:]...)
		w.runFor(storyFence - 100*ms)
		w.network.intercept = func(from, _ int, m vsr.Message) bool {
			return from == cast[0].index && m.Channel() != vsr.ChannelControl && cast[0].node.Status().Fences > 0
		}
		w.until("the primary had made the fence", func() bool { return cast[0].node.Status().Fences == 2 })
		cast[1].crash(true)
		w.runFor(time.Second)
		w.network.intercept = nil
		w.network.far[cast[3].index], w.network.far[cast[4].index] = 10*ms, 10*ms // so the old primary's vote comes first
		back()
		w.put()
	})
}

func TestAColdStartTakesBackAFencedSiteIfNothingCommitsWithoutIt(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(true, cast[3:]...)
		w.network.intercept = func(_, to int, m vsr.Message) bool {
			_, probes := m.(*vsr.Probe)
			return to == cast[2].index && m.Channel() != vsr.ChannelControl && !probes
		}
		back()
		w.put()
	})
}

func TestExcusedReplicasEmptyDisksHoldUpNoStart(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(false, cast[3:]...)
		each(cast, func(m *machine) { m.crash(true) })()
		each(cast[2:], func(m *machine) { m.restartOn(w.emptyDisk) })()
		back()
		w.network.intercept = func(_, _ int, m vsr.Message) bool { _, invites := m.(*vsr.Invite); return invites }
		each(cast, (*machine).start)()
		w.runFor(time.Second) // by when all five are in touch
		w.network.intercept = nil
		w.put()
	})
}

func TestThreeEmptyDisksStartNothingBesideAnExcusedFourth(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		w.fence(false, cast[4])
		each(cast, func(m *machine) { m.crash(true) })()
		own := []*vfs.Mem{cast[1].fs, cast[2].fs, cast[3].fs}
		each(cast[1:4], func(m *machine) { m.restartOn(w.emptyDisk) })()
		cast[0].start()
		w.expectNoStart()
		for i, m := range cast[1:4] {
			m.restartOn(func(m *machine) { m.fs = own[i] })
		}
	})
}

func TestOnlyReplicasThatAWorkingGroupMissesAreFenced(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *World, cast []*machine){
		"the last to return from an outage": func(w *World, cast []*machine) {
			w.network.intercept = func(_, _ int, _ vsr.Message) bool { return true }
			w.runFor(10 * storyFence)
			w.network.intercept = nil
			w.isolate(cast[3].index, cast[4].index)
			w.until("a primary was elected", func() bool { return w.primary() != nil })
			w.runFor(100 * ms)
		},
		"those that only the primary's site misses": func(w *World, _ []*machine) {
			w.network.intercept = func(from, to int, _ vsr.Message) bool {
				primary := w.primary()
				return primary != nil && to == primary.index && (from == (to+1)%5 || from == (to+2)%5)
			}
			w.runFor(10 * storyFence)
		},
		"those that get entries, and cannot send any": func(w *World, cast []*machine) {
			w.impairSite(pathFault{large: true, out: true}, cast[3].index, cast[4].index)
			w.longestCommitGap(10 * storyFence)
			w.network.site = nil
		},
		"those that get entries only through other backups": func(w *World, _ []*machine) {
			w.network.intercept = func(from, to int, m vsr.Message) bool {
				primary := w.primary()
				return primary != nil && from == primary.index && (to == (from+1)%5 || to == (from+2)%5) && m.Channel() != vsr.ChannelControl
			}
			w.longestCommitGap(10 * storyFence)
		},
		"those whose paths have stalled, and that fetch every entry": func(w *World, cast []*machine) {
			w.network.intercept = func(_, to int, m vsr.Message) bool {
				return m.Channel() == vsr.ChannelLog && (to == cast[3].index || to == cast[4].index)
			}
			w.longestCommitGap(10 * storyFence)
		},
		"one of five, soon": func(w *World, cast []*machine) {
			cast[4].crash(true)
			w.runFor(5 * storyFence)
		},
		"the silent, while another has yet to rejoin": func(w *World, cast []*machine) {
			w.lose(true, cast[3:]...)
			w.runFor(storyFence - 100*ms)
			cutPower(cast[2:3])
			w.runFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fenceScript(t, 5, func(w *World, cast []*machine) {
				fault(w, cast)
				w.expect(w.Paths["fence: made"] == 0, "nobody was fenced")
			})
		})
	}
}

// The old machine was fenced before it was shut out, so it has missed both.
func TestAFencedReplicaMovesWhileItsOldProcessRunsOn(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(true, cast[3:]...)
		v := w.startMove(cast[3])
		w.until("the new machine had taken over", func() bool { return v.done })
		back()
		w.put()
		w.settle()
		w.expect(!w.oracle.last.Fenced, "no fence stood")
	})
}

func TestExcusesEndAtAFork(t *testing.T) {
	t.Parallel()
	for _, cold := range []bool{false, true} {
		fenceScript(t, 3, func(w *World, old []*machine) {
			w.fence(false, old[2])
			c := w.startResize(3)
			w.until("the fork was committed", func() bool { return c.parent.heir == c })
			if cold {
				w.network.intercept = func(_, _ int, m vsr.Message) bool { _, invites := m.(*vsr.Invite); return invites }
				w.runFor(time.Second)
				back := w.lose(false, c.machines[old[2].index])
				cutPower(c.machines)
				w.network.intercept = nil
				w.runFor(2 * time.Second)
				w.expect(!w.resizedTo(c), "the new replicas waited for all three")
				back()
			}
			w.awaitResize(c)
			w.expect(!w.oracle.last.Fenced, "no fence stood")
		})
	}
}

// With so short a delay, the sound replicas store nothing for that long before the primary has handed over.
func TestAPrimaryThatLosesWhatItSendsFencesNoSoundReplica(t *testing.T) {
	t.Parallel()
	p := planOf(5)
	p.VSR.FenceAfter = 60 * ms
	script(t, p, func(w *World, _ []*machine) {
		for range 60 {
			w.until("a primary leads, and nobody is fenced", func() bool { return w.primary() != nil && !w.oracle.last.Fenced })
			lossy := []int{w.primary().index, (w.primary().index + 1) % 5}
			sound := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(lossy, m.index) })
			w.impairSite(pathFault{loss: 0.3, out: true}, lossy...)
			for range 20 {
				w.longestCommitGap(100 * ms)
				w.expect(!slices.ContainsFunc(sound, func(m *machine) bool { return m.node.Status().State == vsr.StateRecovering }), "the sound replicas stayed members")
			}
			w.network.site = nil
			w.longestCommitGap(3 * time.Second)
		}
	})
}
