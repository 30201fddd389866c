package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/healing"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// stopPatience is many times what any start of a story's group takes.
const stopPatience = 5 * time.Second

// resumeAtMostByAStart requires that the group commits, if need be after the "start --without" that an operator is told.
func (w *World) resumeAtMostByAStart() {
	if !w.commitsWithin(stopPatience) {
		(&bench{w: w, patience: stopPatience}).obeyStatus(vsr.StartWithout)
	}
}

func (w *World) expectFence(site []*machine) {
	w.commitLargeEntries(4 * w.plan.VSR.FenceAfter)
	w.expect(w.excuses(site), "the site was fenced")
}

// hangDisks returns what frees them, which in the simulator takes a restart.
func hangDisks(machines ...*machine) (free func()) {
	each(machines, func(m *machine) { m.stalledTil = m.w.now + time.Hour })()
	return func() { cutPower(machines) }
}

// lateFenceScript fences only after a stalled connection has been replaced.
func lateFenceScript(t *testing.T, story func(w *World, cast []*machine)) {
	t.Helper()
	p := calmPlan()
	p.VSR.FenceAfter = 2 * linkSilence
	script(t, p, story)
}

func TestAnUnreadableLogBesideAFenceStopsNoWrites(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		w.holdLog(1 << 20)
		w.churn(50)
		w.fence(false, cast[3:]...)
		cast[2].crash(true)
		mend := cast[2].failReads(refusal{"l", 0, roomyDisk})
		cast[2].start()
		w.requireCommit("every replica that is not excused runs")
		mend()
	})
}

func TestARestartJustAfterASitesDisksHangHasARemedy(t *testing.T) {
	t.Parallel()
	lateFenceScript(t, func(w *World, cast []*machine) {
		free := hangDisks(cast[3:]...)
		w.commitLargeEntries(w.plan.VSR.FenceAfter / 3)
		cutPower(cast[2:3])
		w.resumeAtMostByAStart()
		free()
	})
}

func TestAHalfWorkingSiteIsFencedThoughOneOfItsReplicasIsHeardOnlyByTheOther(t *testing.T) {
	t.Parallel()
	lateFenceScript(t, func(w *World, cast []*machine) {
		neighbour, hidden := cast[3].index, cast[4].index
		w.impairSite(pathFault{large: true, in: true, out: true}, neighbour, hidden)
		w.network.intercept = func(from, to int, _ vsr.Message) bool {
			return (from == hidden || to == hidden) && from != neighbour && to != neighbour
		}
		w.expectFence(cast[3:])
		w.network.site, w.network.intercept = nil, nil
	})
}

func TestWritesResumeWhenASiteReturnsThoughADiskHungJustAfterItsLoss(t *testing.T) {
	t.Parallel()
	lateFenceScript(t, func(w *World, cast []*machine) {
		back := w.lose(true, cast[3:]...)
		w.commitLargeEntries(w.plan.VSR.FenceAfter / 3)
		free := hangDisks(cast[2])
		w.commitLargeEntries(w.plan.VSR.FenceAfter)
		back()
		w.resumeAtMostByAStart()
		free()
	})
}

func TestDisksThatAreOnlySlowAreNotFenced(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		each(cast[3:], func(m *machine) { m.writeRate = feedRate / 4 })()
		f := w.feed(4)
		w.runFor(stopPatience)
		w.expect(w.Paths["fence: made"] == 0, "disks that store a quarter of what the log gains were not fenced")
		f.commands = 0
		each(cast[3:], func(m *machine) { m.writeRate = 0 })()
	})
}

func TestFencedReplicasThatReturnWithHungDisksStopNoStart(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(true, cast[3:]...)
		each(cast[:3], func(m *machine) { m.crash(true) })()
		w.runFor(time.Second)
		back()
		free := hangDisks(cast[3:]...)
		each(cast[:3], (*machine).start)()
		w.requireCommit("every replica that is not excused runs")
		free()
	})
}

func TestReplicasThatKeepExitingAtTheirFirstWriteAreFenced(t *testing.T) {
	t.Parallel()
	lateFenceScript(t, func(w *World, cast []*machine) {
		mend := w.exitAtEachWrite(cast[3:]...)
		w.expectFence(cast[3:])
		mend()
	})
}

func TestHealingTurnsFromASpareThatDiesSoonAfterEachStart(t *testing.T) {
	t.Parallel()
	healScript(t, "a5 a6", func(w *World, h *ward) {
		w.lose(false, w.machines[3])
		w.until("a spare had the seat", func() bool { return h.seat(3).Stage == healing.Copying })
		dying := h.spares[slices.IndexFunc(h.spares, func(s *spare) bool { return s.Name == h.seat(3).Spare })]
		h.refuses = true // a simulated take-over is so quick that no death could come between the copy and it
		for end := w.now + 1400*healPeriod; w.now < end && h.seat(3).Spare == dying.Name; w.runFor(10 * healPeriod) {
			dying.kill(2 * healPeriod)
		}
		h.refuses = false
		w.expect(h.seat(3).Spare != dying.Name, "it kept its seat no longer than one that gains nothing, beside a free spare")
		w.until("the replica was rebuilt", func() bool { return w.machines[3].seated })
	})
}

func TestReplicasOfTheLastReleaseAreNotFenced(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.UpgradeBy, p.VSR.FenceAfter = year, storyFence
	script(t, p, func(w *World, cast []*machine) {
		each(cast[:3], (*machine).upgradeNow)()
		w.until("an upgraded replica led", func() bool {
			_ = w.primary().node.Handover(cast[0].index) // it refuses while one is under way
			w.runFor(100 * ms)
			return cast[0].leads()
		})
		w.commitLargeEntries(10 * storyFence)
		w.expect(w.Paths["fence: made"] == 0, "nobody was fenced")
		w.fence(false, cast[3:]...)()
		w.settle()
		each(cast[3:], (*machine).upgradeNow)()
	})
}

func TestMembersThatOnlyLackRoomAreNotFenced(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		w.shrink(cast[3:]...)
		w.holdLog(smallBudget)
		w.churn(1000)
		w.expect(cast[4].node.Status().Head < cast[0].node.Status().Head/2 && w.Paths["fence: made"] == 0, "they stood aside, and were not fenced")
		w.releaseAll()
	})
}

// The replica restarts while its disk is over its budget, so it cannot store the entry that admits it.
func TestAReplicaThatAFullDiskKeepsFromRejoiningHoldsUpNoRebuild(t *testing.T) {
	t.Parallel()
	healScript(t, "a5", func(w *World, h *ward) {
		full, lost := w.machines[4], w.machines[3]
		w.shrink(full)
		w.holdLog(smallBudget)
		w.churn(500)
		cutPower([]*machine{full})
		w.lose(false, lost)
		w.until("both were excused, so no take-over waits for either", func() bool { return w.excuses([]*machine{full, lost}) })
		h.awaitRebuilt(3, "a5")
		w.releaseAll()
	})
}

func TestAReadmittedReplicaIsNotFencedAgainWhileItCopies(t *testing.T) {
	t.Parallel()
	for _, failedStarts := range []int{0, 4} {
		fenceScript(t, 3, func(w *World, cast []*machine) {
			w.holdLog(1 << 20)
			back := w.fence(false, cast[2])
			w.commitLargeEntries(6 * storyFence)
			back()
			for range failedStarts {
				hangDisks(cast[2])
				w.runFor(200 * ms)
				cutPower(cast[2:])
			}
			cast[2].writeRate = 4000
			began := w.now
			w.until("it had rejoined", func() bool { return cast[2].node.Status().Member })
			w.expect(w.now-began > 4*storyFence, "it took several times the fence's delay")
			w.expect(w.Paths["fence: made"] == 1, "it was fenced only once")
			cast[2].writeRate = 0
		})
	}
}

// The readmission would end the excuses of two empty disks, and one more bad disk would then stop every start.
func TestNoExcuseEndsWhileTheReadmissionCouldNotCommit(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(false, cast[3:]...)
		hangDisks(cast[2])
		w.commitLargeEntries(2 * time.Second)
		each(cast[3:], func(m *machine) { m.bad = true; w.emptyDisk(m) })()
		back()
		w.runFor(2 * time.Second)
		w.expect(w.excuses(cast[3:]), "the excuses stood")
		cutPower(cast[2:3])
	})
}

func TestAFencedReplicaIsNotReadmittedUntilEntriesReachIt(t *testing.T) {
	t.Parallel()
	fenceScript(t, 3, func(w *World, cast []*machine) {
		w.network.intercept = func(_, to int, m vsr.Message) bool { return to == cast[2].index && m.Channel() != vsr.ChannelControl }
		w.commitLargeEntries(10 * storyFence)
		w.expect(w.excuses(cast[2:]) && w.Paths["fence: made"] == 1, "it was fenced, and stayed so")
		w.network.intercept = nil
	})
}

func TestHealingRebuildsAReplicaThatStoresAndAlwaysEndsBeforeItHasRejoined(t *testing.T) {
	t.Parallel()
	healScript(t, "a5", func(w *World, h *ward) {
		failing := w.machines[3]
		w.holdLog(1 << 20)
		failing.restartOn(w.emptyDisk)
		w.network.intercept = func(_, to int, m vsr.Message) bool {
			fetched, is := m.(*vsr.Fetched)
			return w.machines[to] == failing && is && fetched.Repair
		}
		for end := w.now + 20*time.Second; h.seat(3).Stage == ""; failing.start() {
			w.expect(w.now < end, "a rebuild began")
			w.commitLargeEntries(400 * ms)
			failing.crash(false)
			w.runFor(storyHealAfter / 3)
		}
		h.awaitRebuilt(3, "a5")
	})
}

// The disk has had nothing to write when the fence falls due, so it has shown no bad sign.
func TestAnIdleGroupMakesNoFenceThatItCannotCommit(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		w.runFor(5 * time.Second)
		back := w.lose(true, cast[3:]...)
		w.runFor(storyFence / 2)
		free := hangDisks(cast[2])
		w.runFor(4 * storyFence)
		back()
		w.requireCommit("four replicas kept running, and have sound disks")
		free()
	})
}

func TestTheLastDisksToRecoverFromAStallThatAllShareAreNotFenced(t *testing.T) {
	t.Parallel()
	fenceScript(t, 5, func(w *World, cast []*machine) {
		each(cast[1:3], func(m *machine) { m.stalledTil = w.now + 10*storyFence })()
		each(cast[3:], func(m *machine) { m.stalledTil = w.now + 10*storyFence + storyFence/2 })()
		w.commitLargeEntries(14 * storyFence)
		w.expect(w.Paths["fence: made"] == 0, "nobody was fenced")
	})
}

// An election that has long failed turns into a cold start, which needs every vote.
func TestNoColdStartIsTriedBesideAReplicaThatHearsNobody(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, cast []*machine) {
		w.network.intercept = func(_, _ int, _ vsr.Message) bool { return true }
		w.runFor(3 * time.Second)
		w.network.intercept = func(_, to int, _ vsr.Message) bool { return to == cast[2].index }
		w.expect(w.commitsWithin(2*time.Second), "the two others elected a primary")
		w.network.intercept = nil
	})
}

// Each failure doubles the time that a candidate waits for its votes.
func TestAColdStartDoesNotWaitForTheVoteOfARunThatHasEnded(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, cast []*machine) {
		cast[2].crash(true)
		w.put() // so it has the oldest log, and does not stand
		cast[1].crash(true)
		w.command(broker.AppendEndSession(nil, "nobody at all", 0))
		w.runFor(50 * ms)
		w.network.intercept = func(from, _ int, m vsr.Message) bool {
			_, votes := m.(*vsr.Vote)
			return votes && from == cast[2].index
		}
		cutPower(cast)
		w.until("five candidacies had failed", func() bool { return cast[0].node.Status().CandidaciesLost >= 5 })
		w.runFor(time.Second)
		w.network.intercept = nil
		cutPower(cast[2:])
		w.expect(w.commitsWithin(2*time.Second), "the group started")
	})
}

// Until a new run hears the primary, it looks like one that lacks only that link.
func TestReplicasThatKeepExitingAreFencedThoughEachRunMeetsTheBackupsFirst(t *testing.T) {
	t.Parallel()
	lateFenceScript(t, func(w *World, cast []*machine) {
		site, began := cast[3:], map[*process]time.Duration{}
		isNew := func(i int) bool {
			m := w.machines[i]
			if _, known := began[m.process]; !known {
				began[m.process] = w.now
			}
			return slices.Contains(site, m) && w.now-began[m.process] < 100*ms
		}
		w.network.intercept = func(from, to int, _ vsr.Message) bool {
			return isNew(from) && to == cast[0].index || isNew(to) && from == cast[0].index
		}
		mend := w.exitAtEachWrite(site...)
		w.expectFence(site)
		w.network.intercept = nil
		mend()
	})
}
