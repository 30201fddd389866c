package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/healing"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const storyHealAfter = time.Second

// healScript is fenceScript with spares at some hosts. Replicas 0 and 3 are in site a, 1 and 4 in b, and 2 in c.
func healScript(t *testing.T, hosts string, story func(w *World, h *ward)) {
	t.Helper()
	fenceScript(t, 5, func(w *World, _ []*machine) {
		h := w.addWard(storyHealAfter, strings.Fields(hosts)...)
		w.until("the spares were enrolled", func() bool { return len(h.facts().Spares) > 0 })
		for range 40 {
			w.put()
		}
		story(w, h)
	})
}

func (h *ward) seat(index int) healing.Seat { return h.facts().Seats[replicaName(index)] }

// awaitRebuilt waits until a replica is whole and current on a spare at a host.
func (h *ward) awaitRebuilt(index int, host string) {
	h.w.until(fmt.Sprintf("replica %d was rebuilt at %s", index, host), func() bool {
		m := h.w.machines[index]
		return m.seated && h.hostOf(index, m.issued) == host && m.lacking() == "" && !m.bad
	})
}

// expectHold requires that a replica is not rebuilt for a good while, and for this reason.
func (h *ward) expectHold(index int, hold healing.Hold) {
	before := h.seat(index)
	h.w.runFor(4 * storyHealAfter)
	waits := h.status().Waits
	h.w.expect(h.seat(index) == before, "no rebuild began")
	h.w.expect(slices.ContainsFunc(waits, func(w healing.Wait) bool { return w.Replica == replicaName(index) && w.Hold == hold }), fmt.Sprintf("%+v has the hold %s", waits, hold))
}

func (s *spare) hasCopied() bool {
	return s.move != nil && !s.move.next.dead && strings.Contains(s.move.next.following.doing, "primary is new")
}

func TestHealingGoesOnThroughAKillAtEveryStep(t *testing.T) {
	t.Parallel()
	const lost = 0 // the other of its site waits, and then has no place
	for step, reached := range map[string]func(*ward, *spare) bool{
		"claimed": func(h *ward, _ *spare) bool {
			return slices.ContainsFunc(h.status().Waits, func(w healing.Wait) bool { return w.Hold == healing.HoldTurn })
		},
		"logged": func(h *ward, _ *spare) bool { return h.seat(lost).Stage == healing.Copying },
		"taken":  func(_ *ward, s *spare) bool { return s.held != nil },
		"copying": func(_ *ward, s *spare) bool {
			return s.move != nil && strings.HasPrefix(s.move.next.following.doing, "copying")
		},
		"copied":     func(_ *ward, s *spare) bool { return s.hasCopied() },
		"proposed":   func(h *ward, _ *spare) bool { return h.w.machines[lost].leaving },
		"shut out":   func(h *ward, _ *spare) bool { return h.seat(lost).Stage == healing.Seated },
		"taken over": func(h *ward, _ *spare) bool { return h.w.machines[lost].seated },
	} {
		for _, victims := range []string{"primary", "spare", "primary and spare", "every replica and spare"} {
			t.Run(step+", "+victims, func(t *testing.T) {
				t.Parallel()
				healScript(t, "c8", func(w *World, h *ward) {
					s := h.spares[0]
					w.fence(false, w.machines[0], w.machines[3])
					w.until("it was "+step, func() bool { return reached(h, s) })
					if strings.Contains(victims, "every") {
						cutPower(w.machines)
					} else if strings.Contains(victims, "primary") {
						cutPower([]*machine{w.primary()})
					}
					if strings.Contains(victims, "spare") {
						s.kill(100 * ms)
					}
					w.put()
					h.awaitRebuilt(lost, "c8")
					w.expect(w.Paths["healing: copying"] == 1, "one attempt was enough")
				})
			})
		}
	}
}

func TestHealingLeavesTwoAndTwoAfterASiteAndThenMendsAnotherLoss(t *testing.T) {
	t.Parallel()
	healScript(t, "b7 c2 c8 c9 b1", func(w *World, h *ward) {
		back := w.lose(true, w.machines[0], w.machines[3])
		h.awaitRebuilt(0, "c8")
		h.expectHold(3, healing.HoldSites)
		w.lose(false, w.machines[4])
		w.put()
		h.awaitRebuilt(4, "b7")
		back()
		w.settle()
	})
}

func TestHealingCopiesNothingForAShortAbsence(t *testing.T) {
	t.Parallel()
	healScript(t, "a5", func(w *World, h *ward) {
		for range 4 {
			back := w.lose(true, w.machines[3])
			w.runFor(storyHealAfter * 3 / 4)
			back()
			w.until("the primary had seen it work", func() bool { return w.primary().node.Status().Peers[3].Idle == 0 })
		}
		w.expect(h.seat(3).Stage == "", "no rebuild began")
	})
}

func TestHealingWaitsForThePauseAndTheNetwork(t *testing.T) {
	t.Parallel()
	healScript(t, "a5 b7", func(w *World, h *ward) {
		h.pause(healing.Pause{Host: "a3"}, 14*time.Second)
		h.stranded = 1 << 4
		w.lose(true, w.machines[3], w.machines[4])
		h.expectHold(4, healing.HoldNetwork)
		h.expectHold(3, healing.HoldPause)
		h.stranded = 0
		h.awaitRebuilt(4, "b7")
		w.expect(h.seat(3).Stage == "", "the paused host was left alone")
		h.awaitRebuilt(3, "a5")
	})
}

// The old machine returns at each moment around the take-over. Either it stays, or the spare does.
func TestHealingIsCalledOffOrFinishedButNeverBoth(t *testing.T) {
	t.Parallel()
	outcomes := map[healing.Stage]int{}
	for delay := time.Duration(0); delay < 400*ms; delay += 20 * ms {
		healScript(t, "a5", func(w *World, h *ward) {
			back := w.lose(true, w.machines[3])
			w.until("the spare had copied", h.spares[0].hasCopied)
			w.runFor(delay)
			back()
			w.until("the rebuild had ended", func() bool { return h.lacking() == "" })
			outcomes[h.seat(3).Stage]++
		})
	}
	if outcomes[healing.Seated] == 0 || outcomes[healing.CalledOff] == 0 {
		t.Errorf("the outcomes were only %v", outcomes)
	}
}

// The take-over's entry is slow to commit, and meanwhile the old machine is heard again.
func TestHealingDoesNotCallOffASeatThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		h, old := w.addWard(storyHealAfter, "d9"), cast[1]
		back := w.lose(true, old)
		w.until("the take-over was proposed", func() bool { return old.leaving })
		w.network.intercept = func(_, _ int, m vsr.Message) bool { return m.Channel() != vsr.ChannelControl }
		back()
		w.runFor(4 * healPeriod)
		w.network.intercept = nil
		w.until("the rebuild had ended", func() bool { return h.lacking() == "" })
	})
}

func TestHealingTurnsFromASpareThatIsLostOrTaken(t *testing.T) {
	t.Parallel()
	healScript(t, "a5 a6 a7 a8", func(w *World, h *ward) {
		w.lose(false, w.machines[3])
		var last healing.Seat
		// next returns the spare of the next seat, as soon as that is at a stage.
		next := func(stage healing.Stage) *spare {
			w.until("another spare was "+string(stage), func() bool { return h.seat(3).Key != last.Key && h.seat(3).Stage == stage })
			last = h.seat(3)
			return h.spare(last.Spare)
		}
		rival := healing.Key{Group: 1}
		taken := next(healing.Copying)
		taken.answer(healing.Call{Group: 1, Offer: &healing.Seat{Key: rival}})
		w.expect(*taken.held == rival, "another group won the race")
		for _, stage := range []healing.Stage{healing.Copying, healing.Seated} {
			s := next(stage)
			s.lost = true
			s.kill(0)
		}
		h.awaitRebuilt(3, next(healing.Seated).Host)
		taken.answer(healing.Call{Group: 1, Release: &rival})
	})
}

func TestHealingNeedsAQuorum(t *testing.T) {
	t.Parallel()
	healScript(t, "a5 b7 c8", func(w *World, h *ward) {
		w.lose(false, w.machines[2:]...)
		w.runFor(5 * storyHealAfter)
		w.expect(!slices.ContainsFunc(h.spares, func(s *spare) bool { return s.held != nil }), "no spare had a seat")
	})
}

func TestHealingLendsNothingForASeatThatTheLogLacks(t *testing.T) {
	t.Parallel()
	healScript(t, "a5", func(w *World, h *ward) {
		s, key := h.spares[0], healing.Key{Replica: replicaName(3), Since: 7}
		s.stolen, h.forged = true, map[healing.Key]bool{key: true}
		s.answer(healing.Call{Offer: &healing.Seat{Key: key, Index: 3, Spare: s.Name}})
		w.runFor(3 * time.Second)
		w.expect(s.move.next.node == nil && !w.machines[3].leaving, "the spare had no copy")
		s.stolen = false
		w.runFor(3 * time.Second)
		w.expect(s.held == nil, "an honest spare was freed of that seat")
	})
}

func TestHealingUnderRandomFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	run, _ := Focused("healing")
	sum := Sweep(run, 1, 100, 1)
	for _, f := range sum.Failures {
		t.Fatalf("%v\nreplay it with: go run ./cmd/harrowgate-sim -focus healing -replay %d", f.Err, f.Seed)
	}
	for _, path := range []string{"healing: seated under faults", "healing: copy deleted", "healing: a machine that was lost for good is rebuilt", "healing: a replica that is heard is rebuilt"} {
		if sum.Paths[path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
	var first, second strings.Builder
	run(1, &first)
	if run(1, &second); first.String() != second.String() {
		t.Error("a seed ran in two ways")
	}
}

// Each new primary makes the spare turn to another source. While it waited for a silent one, the others would release the log.
func TestHealingCopiesFromNoReplicaThatIsKnownToBeLost(t *testing.T) {
	t.Parallel()
	healScript(t, "d9", func(w *World, h *ward) {
		w.lose(true, w.machines[2], w.machines[3])
		w.until("the spare had copied", h.spares[0].hasCopied)
		following := h.spares[0].move.next.following
		for _, heir := range []int{4, 0, 1, 4, 0, 1} {
			_ = w.primary().node.Handover(heir) // it fails if that one leads already
			for end := w.now + 2*healPeriod; w.now < end; w.put() {
			}
		}
		for end := w.now + time.Second; w.now < end; w.runFor(ms) {
			w.expect(!strings.Contains(following.doing, "timeout"), "it waited for no lost replica")
		}
	})
}

// hang stalls a backup's disk for good.
func (w *World) hang(m *machine) {
	w.until("it was no primary", func() bool {
		if w.primary() == m {
			_ = m.node.Handover((m.index + 1) % len(w.machines)) // it is asked again
		}
		return w.primary() != nil && w.primary() != m
	})
	m.stalledTil = w.now + time.Hour
	w.put()
}

func TestHealingRebuildsAReplicaWhoseDiskHangsBeforeOneThatIsLost(t *testing.T) {
	t.Parallel()
	healScript(t, "a5 b7", func(w *World, h *ward) {
		h.pause(healing.Pause{}, 5*time.Second)
		w.hang(w.machines[4])
		w.fence(false, w.machines[3])
		w.until("a rebuild began", func() bool { return len(h.facts().Seats) > 0 })
		w.expect(h.seat(4).Stage == healing.Copying, "the one that is heard went first")
		h.awaitRebuilt(4, "b7")
		h.awaitRebuilt(3, "a5")
	})
}

// A group that can spare it fences it only after a minute.
func TestHealingRebuildsAReplicaWhoseDiskHangsBeforeItIsFenced(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		h := w.addWard(storyHealAfter, "d9")
		w.until("the spare was enrolled", func() bool { return len(h.facts().Spares) > 0 })
		w.hang(cast[1])
		h.awaitRebuilt(cast[1].index, "d9")
	})
}

func TestHealingRebuildsAReplicaThatIsHeardAndNeverRejoins(t *testing.T) {
	t.Parallel()
	healScript(t, "a5", func(w *World, h *ward) {
		clone := w.machines[3]
		w.network.intercept = func(_, to int, _ vsr.Message) bool { return w.machines[to] == clone }
		clone.restartOn(func(*machine) {})
		h.awaitRebuilt(3, "a5")
		w.expect(w.Paths["healing: a replica that is heard is rebuilt"] == 1, "it was heard all along")
	})
}

func TestHealingLeavesAReplicaAloneWhoseDiskStallsOften(t *testing.T) {
	t.Parallel()
	healScript(t, "a5", func(w *World, h *ward) {
		for range 12 {
			w.machines[3].stalledTil = w.now + 1400*ms
			w.put()
			w.runFor(1400*ms + 4*healPeriod)
		}
		w.expect(h.seat(3).Stage == "", "no rebuild began")
	})
}

func TestHealingRebuildsAReplicaThatCanBelieveNoneOfItsPeers(t *testing.T) {
	t.Parallel()
	healScript(t, "a5 a6 b7 b8 c9", func(w *World, h *ward) {
		h.stranded = 1 << 3
		w.fence(true, w.machines[3])
		for _, index := range []int{0, 1, 2, 4} {
			w.expect(h.seat(3).Stage == "", "it waited for the network while a peer had a certificate of its own")
			old := w.machines[index]
			w.lose(false, old)
			w.until("a peer was rebuilt", func() bool { m := w.machines[index]; return m != old && m.lacking() == "" && !m.bad })
		}
		h.awaitRebuilt(3, map[string]string{"a5": "a6", "a6": "a5"}[h.seat(0).To]) // the spare that its site has left
	})
}

func TestHealingPassesOverASpareThatIsTooSmallOrGainsNothing(t *testing.T) {
	t.Parallel()
	healScript(t, "a5 a6 a7 a8", func(w *World, h *ward) {
		small, stuck, late := h.spares[0], h.spares[1], h.spares[2:]
		small.budget, stuck.walledIn, late[0].walledIn = 100, true, true
		late[0].dead, late[1].dead = true, true
		w.lose(false, w.machines[3])
		w.until("a spare had the seat", func() bool { return h.seat(3).Stage == healing.Copying })
		w.runFor(1200 * healPeriod)
		h.expectHold(3, healing.HoldNoSpare)
		w.expect(h.seat(3).Spare == stuck.Name && h.seat(3).Stage == healing.Copying, "the only spare with room kept its seat")
		late[0].start()
		late[1].start()
		w.runFor(1200 * healPeriod)
		h.awaitRebuilt(3, "a8")
		w.expect(w.Paths["healing: copying"] == 3, "each spare with room was tried once")
	})
}

// It has copied the log, and the group does not let it take over.
func TestHealingKeepsASpareThatWaitsForAnotherReplica(t *testing.T) {
	t.Parallel()
	healScript(t, "a5 a6", func(w *World, h *ward) {
		w.lose(false, w.machines[3])
		h.refuses = true
		w.runFor(1400 * healPeriod)
		w.expect(w.Paths["healing: copying"] == 1 && h.seat(3).Stage == healing.Copying, "the spare kept its seat")
		h.refuses = false
		h.awaitRebuilt(3, "a5")
	})
}
