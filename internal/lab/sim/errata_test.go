package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// These are the known ways in which Viewstamped Replication, taken literally,
// loses data on real disks. The two in its client table are in package session.

func TestAskingForStateGivesUpNoEntry(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		primary, a, b := cast[0], cast[1], cast[2]
		// Three replicas hold a write, and only the primary knows that it is committed.
		w.isolate(primary.index, a.index, b.index)
		w.network.intercept = func(from, _ int, m vsr.Message) bool {
			p, ok := m.(*vsr.Prepare)
			return from == primary.index && (!ok || len(p.Entries) == 0)
		}
		w.put()
		primary.crash(false)
		// The others hear of a new view and ask for its entries, which never come.
		w.isolate()
		w.network.intercept = func(_, _ int, m vsr.Message) bool { return m.Channel() != vsr.ChannelControl }
		w.until("a holder opened a view", func() bool { return w.primary() != nil })
		second := w.primary()
		w.runFor(100 * ms)
		// Another view change comes first, with one holder left among three.
		w.isolate(second.index)
		w.network.intercept = nil
		w.until("a third view opened", func() bool { return w.primary() != nil && w.primary() != second && w.primary().leads() })
		w.put()
	})
}

func TestLateStartOfViewOverwritesNothing(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		var start []envelope
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			start = append(start, envelope{from, to, m})
			return false
		}
		w.expect(cast[0].node.Handover(cast[1].index) == nil, "the handover began")
		w.until("the heir led", cast[1].leads)
		w.network.intercept = nil
		for range 5 {
			w.put()
		}
		w.settle()
		head := cast[2].node.Status().Head
		w.redeliver(start)
		w.expect(cast[2].node.Status().Head == head, "the log stayed whole")
		cast[1].crash(false)
		w.put()
	})
}

func TestForgottenPromiseCompletesNoView(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		primary, candidate, forgetful, late := cast[0], cast[1], cast[2], cast[3]
		before := forgetful.fs.Clone(1)
		// The candidate stands. One replica votes, and the vote is delayed; so is another's invitation.
		var votes, invitations []envelope
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			switch m.(type) {
			case *vsr.Vote:
				votes = append(votes, envelope{from, to, m})
				return true
			case *vsr.Invite:
				if to == late.index {
					invitations = append(invitations, envelope{from, to, m})
				}
				return to != forgetful.index
			}
			return from == candidate.index || from == forgetful.index && forgetful.fs != before
		}
		candidate.node.Step(primary.index, &vsr.TakeOver{View: primary.node.Status().View})
		w.until("the vote was sent", func() bool { return len(votes) > 0 })
		candidate.paused = true
		// The voter comes back on an older disk, rejoins the old view, and helps it commit.
		forgetful.restartOn(func(m *machine) { m.fs = before })
		w.until("the voter rejoined", func() bool {
			return forgetful.lacking() == "" && late.node.Status().Commit == primary.node.Status().Commit
		})
		w.isolate(candidate.index, late.index)
		w.put()
		// The old vote and the late one reach the candidate, and would make a quorum.
		w.redeliver(invitations[:1])
		w.isolate()
		w.until("the second vote was sent", func() bool { return votes[len(votes)-1].from == late.index })
		w.redeliver(votes)
		w.expect(candidate.node.Status().Primary != candidate.index, "the candidate opened no view")
	})
}

// A replaced machine that still runs must not count as its successor.
func TestSupersededRunHasNoVote(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		primary, candidate, replaced, voter := cast[0], cast[1], cast[2], cast[3]
		var ghost *vsr.Beat
		w.network.intercept = func(from, _ int, m vsr.Message) bool {
			if beat, ok := m.(*vsr.Beat); ok && from == replaced.index {
				ghost = beat
			}
			return false
		}
		w.runFor(100 * ms)
		w.network.intercept = nil
		replaced.restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		w.settle()
		w.isolate(candidate.index, voter.index)
		w.runFor(20 * ms)
		w.network.intercept = func(_, _ int, m vsr.Message) bool {
			if invite, ok := m.(*vsr.Invite); ok {
				candidate.after(0, func() {
					candidate.node.Step(replaced.index, &vsr.Vote{
						View: invite.View, Boot: ghost.Boot, Candidate: invite.Boots[candidate.index],
						Whole: true, Head: ghost.Head, Roster: ghost.Roster, Promised: ghost.Promised,
					})
				})
			}
			return false
		}
		candidate.node.Step(replaced.index, ghost)
		candidate.node.Step(primary.index, &vsr.TakeOver{View: primary.node.Status().View})
		w.runFor(100 * ms)
		s := candidate.node.Status()
		w.expect(s.ViewsOpened == 0 && s.VotesDiscarded > 0, "the old run's vote was discarded")
	})
}

// A write is on three replicas. One of them loses it while the other two are
// cut off. It must not make a quorum with the two that never had the write.
func TestHolderWithABadDiskMakesNoQuorum(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(m *machine, before *vfs.Mem){
		"old":   func(m *machine, before *vfs.Mem) { m.fs = before },
		"empty": func(m *machine, _ *vfs.Mem) { m.fs = vfs.NewMem(1) },
		"corrupt": func(m *machine, _ *vfs.Mem) {
			for range 300 {
				m.fs.FlipRandomBit()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, calmPlan(), func(w *World, cast []*machine) {
				before := cast[2].fs.Clone(1)
				w.isolate(cast[3].index, cast[4].index)
				w.put()
				w.isolate(cast[0].index, cast[1].index)
				cast[2].restartOn(func(m *machine) { harm(m, before) })
				next := w.devices[1].write(topics[1])
				w.runFor(5 * time.Second)
				w.expect(w.primary() == nil && !next.told, "the cluster waited")
				w.expect(slices.Contains(cast[3].node.Status().Waiting, cast[0].index), "status named whom it waited for")
			})
		})
	}
}

func TestColdStartSurvivesTwoOldDisksOfThreeHolders(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		before := []*vfs.Mem{cast[0].fs.Clone(1), cast[1].fs.Clone(1)}
		w.isolate(cast[3].index, cast[4].index)
		w.put()
		for _, m := range cast {
			m.crash(true)
		}
		w.isolate()
		for i, fs := range before {
			cast[i].restartOn(func(m *machine) { m.fs = fs })
		}
		cast[3].start()
		cast[4].start()
		w.runFor(5 * time.Second)
		w.expect(w.primary() == nil, "four replicas waited for the fifth")
		cast[2].start()
		w.put()
	})
}

func TestThreeEmptyDisksStartNoCluster(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		kept := cast[0].fs
		for _, m := range cast[:3] {
			m.restartOn(func(m *machine) { m.fs = vfs.NewMem(1) })
		}
		w.runFor(5 * time.Second)
		w.expect(w.primary() == nil, "the cluster waited")
		cast[0].restartOn(func(m *machine) { m.fs = kept })
	})
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	t.Parallel()
	w := script(t, calmPlan(), func(w *World, cast []*machine) {
		// The write needs the failing replica, whose cache keeps showing it.
		w.isolate(cast[3].index, cast[4].index)
		cast[1].sabotaged = true
		cast[1].fs.FailNextSync()
		wr := w.devices[0].write(topics[0])
		w.until("the replica stopped", func() bool { return cast[1].dead })
		w.expect(!wr.told, "the write was not acknowledged")
		w.isolate()
		w.until("the write was acknowledged", func() bool { return wr.told })
		w.crashAll()
	})
	if w.Paths["replica stopped on a disk error"] != 1 {
		t.Errorf("paths: %v", w.Paths)
	}
}

// A replica that has missed a view change fetches a checkpoint, and crashes at
// each step of storing it and the view.
func TestCheckpointIsNeverAheadOfTheSavedView(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	p := calmPlan()
	p.Consumers = 1
	// The disk halts after each number of steps, up to ten more than a transfer takes.
	for steps, transfers := 0, 0; transfers < 10; steps++ {
		if steps == 100 {
			t.Fatalf("only %d checkpoints were fetched", transfers)
		}
		t.Run(fmt.Sprint(steps), func(t *testing.T) {
			w := script(t, p, func(w *World, cast []*machine) {
				behind := cast[4]
				behind.crash(true)
				w.expect(cast[0].node.Handover(cast[1].index) == nil, "the handover began")
				for cast[1].node.Status().Keep < 150 {
					w.put()
				}
				w.runFor(2 * time.Second)
				behind.start()
				behind.sabotaged = true
				behind.fs.HaltAfter(steps)
				w.runFor(time.Second)
				behind.crash(true)
			})
			if steps > 30 && w.Paths["checkpoint transferred"] > 0 {
				transfers++
			}
		})
	}
}

func TestDeafBackupForcesNoViewChange(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		view := cast[0].node.Status().View
		for i := range cast {
			w.network.cut[i][cast[1].index] = true
		}
		w.runFor(10 * time.Second)
		w.put()
		w.isolate()
		w.settle()
		w.expect(cast[1].node.Status().View == view, "the view stayed")
	})
}

func TestDeafPrimaryGivesWay(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		for i := range cast {
			w.network.cut[i][cast[0].index] = true
		}
		w.put()
		w.expect(!cast[0].leads(), "the deaf primary resigned")
	})
}

func TestStalledPrimaryDiskEndsNoSession(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Limits.Lease, p.Limits.Sessions, p.WriteEvery = time.Second, 3, 100*ms
	w := script(t, p, func(w *World, cast []*machine) {
		cast[0].stalledTil = w.now + 5*time.Second
		w.runFor(8 * time.Second)
		w.expect(!cast[0].leads(), "the stalled primary resigned")
	})
	if n := w.Paths["table: eviction"]; n != 0 {
		t.Errorf("%d sessions were evicted", n)
	}
}

func TestOutageAgesTheLogByOneSecond(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.runFor(100 * ms) // an entry that is on its way would seem to take the hour, and start a trial
		before := w.oracle.reference.Stats().Time
		for _, m := range cast {
			m.skew += time.Hour
		}
		w.put()
		aged := w.oracle.reference.Stats().Time - before
		w.expect(aged > 500*ms && aged < 1500*ms, fmt.Sprintf("an hour counted as a second, not %v", aged))
	})
}

func TestReplicaStopsOnlyWhenAQuorumDisagrees(t *testing.T) {
	t.Parallel()
	for liars := 2; liars <= 3; liars++ {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			m := cast[4]
			w.network.intercept = func(from, to int, message vsr.Message) bool {
				beat, ok := message.(*vsr.Beat)
				if !ok || to != m.index || !slices.Contains(cast[:liars], w.machines[from]) || m.node.Err() != nil {
					return false
				}
				wrong := *beat
				wrong.Digest++
				m.node.Step(from, &wrong)
				m.paused = m.node.Err() != nil
				return true
			}
			w.runFor(time.Second)
			w.expect(errors.Is(m.node.Err(), vsr.ErrDiverged) == (liars == 3), fmt.Sprintf("%d against gave %v", liars, m.node.Err()))
			m.crash(false)
		})
	}
}

func TestDistantReplicasKeepTheirView(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	p := calmPlan()
	p.Peers, p.WriteEvery = weather{Delay: 20 * ms, Loss: 0.001}, 50*ms
	script(t, p, func(w *World, cast []*machine) {
		view := cast[0].node.Status().View
		w.runFor(time.Minute)
		w.expect(cast[0].leads() && cast[0].node.Status().View == view, "the view stayed")
	})
}

func TestStarvedReplicasWaitLongerForTheirPrimary(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		silence := func(d time.Duration, machines ...*machine) {
			for _, m := range machines {
				m.paused = true
			}
			w.runFor(d)
			for _, m := range machines {
				m.resume()
			}
			w.runFor(50 * ms)
		}
		silence(120*ms, cast[1:]...)
		silence(300*ms, cast[0])
		w.expect(cast[0].leads(), "starved backups forgave a slow primary")
		w.runFor(30 * time.Second)
		silence(300*ms, cast[0])
		w.expect(!cast[0].leads(), "rested backups replaced it")
	})
}
