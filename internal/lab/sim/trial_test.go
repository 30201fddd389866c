package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// leaders runs the world, and lists who led in turn, as places in the cast.
func (w *World) leaders(d time.Duration, cast []*machine) (places []int) {
	for end := w.now + d; w.now < end; w.runFor(5 * ms) {
		for place, m := range cast {
			if m == w.primary() && m.leads() && (len(places) == 0 || places[len(places)-1] != place) {
				places = append(places, place)
			}
		}
	}
	return places
}

func (w *World) narrowAll(rate int) {
	for i := range w.machines {
		w.network.narrow[i] = rate
	}
}

func TestTrialsThatGainNothingSoonStop(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for name, c := range map[string]struct {
		trouble func(*World, *feed)
		most    uint64 // in the first 20 s
		of      string
		starts  int
	}{
		"too much is offered": {func(w *World, f *feed) { w.narrowAll(2 * feedRate); f.commands *= 8 }, 5, health.OfNetwork, 2},
		"every link is slow":  {func(w *World, _ *feed) { w.narrowAll(feedRate / 2) }, 7, health.OfNetwork, 16},
		"every processor is slow": {func(w *World, _ *feed) {
			for _, m := range w.machines {
				w.starve(m.process, 60*time.Second)
			}
		}, 0, "", 1},
		"every log is slow to sync": {func(w *World, _ *feed) {
			for at := time.Duration(0); at < time.Minute; at += 200 * ms {
				w.self.after(at, func() {
					for _, m := range w.machines {
						m.stalledTil = w.now + 240*ms
					}
				})
			}
		}, 1, health.OfDisk, 1},
	} {
		// Who wins each election, and how the rates waver, depends on the moment at which the trouble begins.
		for start := range c.starts {
			delay := time.Duration(start) * 37 * ms
			t.Run(fmt.Sprintf("%s after %v", name, delay), func(t *testing.T) {
				t.Parallel()
				script(t, busyPlan(), func(w *World, _ []*machine) {
					w.runFor(delay)
					c.trouble(w, w.feed(4))
					w.runFor(20 * time.Second)
					early := w.gaveWay()
					w.expect(early <= c.most, fmt.Sprintf("%d primaries gave way at most, not %d", c.most, early))
					w.runFor(40 * time.Second)
					w.expect(w.gaveWay() <= early+3, fmt.Sprintf("3 more did at most, not %d", w.gaveWay()-early))
					if c.of != "" {
						short := w.primary().node.Status().Health.Shortage
						w.expect(short != nil && short.Of == c.of, fmt.Sprintf("the cluster was short of %s, not %+v", c.of, short))
					}
				})
			})
		}
	}
}

func TestShortageEndsWithItsCause(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, _ []*machine) {
		w.feed(4)
		w.narrowAll(feedRate / 2)
		w.runFor(20 * time.Second)
		w.narrowAll(0)
		w.runFor(5 * time.Second)
		w.expect(w.primary().node.Status().Health.Shortage == nil, "the shortage was over")
		// The back-off that the fruitless trials built up is gone too.
		slow := w.primary()
		w.network.narrow[slow.index] = feedRate / 2
		w.runFor(700 * ms)
		w.expect(w.primary() != nil && w.primary() != slow, "a primary that was slowed later gave way at once")
	})
}

// Every quorum needs the two slow survivors, so neither is seen to lag.
func TestBestOfThreeSurvivorsLeadsWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		f := w.feed(4)
		cast[4].crash(false)
		w.runFor(time.Second)
		w.network.narrow[cast[1].index], w.network.narrow[cast[2].index] = linkRate*5/4, linkRate*5/4
		cast[0].crash(false)
		w.runFor(2 * time.Second)
		w.expect(cast[3].leads(), "the replica with the good link led")
		f.longest = 0
		led := w.leaders(20*time.Second, cast)
		w.expect(len(led) == 1 && f.longest < 100*ms, fmt.Sprintf("it stayed, and no write waited: %v, %v", led, f.longest))
	})
}

// Everything that the primary sends waits in one long queue.
func TestPrimaryBehindALongQueueGivesWayThoughEveryBackupLags(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		w.feed(4)
		slowed := w.now
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if from == cast[0].index {
				w.self.after(min((w.now-slowed)/2, 400*ms), func() { w.machines[to].deliver(from, m) })
			}
			return from == cast[0].index
		}
		w.withoutLinks(2*time.Second, cast[1:]...) // so that it has no chance before the queue is long
		w.expect(cast[0].leads() && w.standing(cast[1]).Degraded, "the backups lagged")
		w.runFor(5 * time.Second)
		w.expect(w.primary() != nil && w.primary() != cast[0], "another replica led")
		w.network.intercept = nil
	})
}

func TestReplicaThatWasLatelySlowStandsLast(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.starve(cast[1].process, time.Second)
		w.runFor(5 * time.Second)
		w.settle()
		cast[0].crash(false)
		w.until("another led", func() bool { return w.primary() != nil })
		w.expect(w.primary() == cast[2], "the next in turn after it led")
	})
}

// No backup has been seen to carry more, so only a trial can show that one would.
func TestPrimaryThatWasAlwaysSlowIsFoundOut(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		w.network.narrow[cast[0].index] = feedRate / 2
		f := w.feed(4)
		w.runFor(2 * time.Second)
		f.longest = 0
		led := w.leaders(10*time.Second, cast)
		w.expect(len(led) == 1 && led[0] != 0 && f.longest < 100*ms, fmt.Sprintf("another led, and no write waited: %v, %v", led, f.longest))
	})
}

func TestBackupThatTrailsIsNotTheFirstToBeTried(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		w.self.every(60*ms, func() { cast[1].stalledTil = w.now + 59*ms })
		w.feed(4)
		w.expect(w.standing(cast[1]).Trouble == "", "it was in step")
		w.withoutLinks(time.Second, cast[0])
		w.expect(w.primary() != cast[0] && w.primary() != cast[1] && w.gaveWay() == 1, "a backup that kept up better led")
	})
}

func TestBadTrialEnds(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*World, *machine){
		"the heir's link is thinner": func(w *World, m *machine) { w.network.narrow[m.index] = feedRate / 4 },
		"its entries do not get out": func(w *World, m *machine) { w.network.choked[m.index] = true },
		"it freezes":                 func(_ *World, m *machine) { m.paused = true },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, busyPlan(), func(w *World, cast []*machine) {
				f := w.feed(4)
				w.network.narrow[cast[0].index] = feedRate / 2
				w.until("a backup was on trial", func() bool { return w.primary() != nil && w.primary() != cast[0] })
				heir := w.primary()
				spoil(w, heir)
				w.runFor(3 * time.Second) // a thin link takes over a second to empty the pipeline
				f.longest = 0
				w.runFor(2 * time.Second)
				now := w.primary()
				w.expect(now != nil && now != heir && now != cast[0] && f.longest < 100*ms, "a third replica led, and writes did not wait")
			})
		})
	}
}

func TestPreferredReplicaLeadsWhileNothingSpeaksAgainstIt(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	script(t, busyPlan(), func(w *World, _ []*machine) {
		for _, m := range w.machines {
			m.preferred = new(3)
		}
		w.crashAll()
		preferred := w.machines[3]
		f := w.feed(4)
		w.runFor(12 * time.Second)
		w.expect(preferred.leads(), "it led")
		w.network.narrow[preferred.index] = 2 * feedRate // enough for a backup
		w.runFor(3 * time.Second)
		led := w.leaders(time.Minute, w.machines)
		w.expect(len(led) == 1 && led[0] != preferred.index, fmt.Sprintf("it was not given the part back, having been slow in it: %v", led))
		f.commands = 1
		w.runFor(15 * time.Second)
		w.expect(preferred.leads(), "it led again, once less was offered than it had carried")
	})
}

// returnTwo brings back two replicas that are far behind. What they fetch passes at a set rate
// through the queue that each is given. It returns the bytes that they had when the first was in step.
func (w *World) returnTwo(cast []*machine, rate time.Duration, queueOf func(to int) int) (more, less int) {
	first, second := cast[3].index, cast[4].index
	w.feed(4)
	w.isolate(second)
	w.runFor(time.Second)
	w.isolate(first, second)
	w.runFor(10 * time.Second)
	var free [vsr.MaxReplicas]time.Duration
	var fetched [vsr.MaxReplicas]int
	w.network.intercept = func(from, to int, m vsr.Message) bool {
		answer, ok := m.(*vsr.Fetched)
		if !ok {
			return false
		}
		queue := &free[queueOf(to)]
		*queue = max(*queue, w.now)
		for _, e := range answer.Entries {
			*queue += time.Duration(e.Size()) * time.Second / rate
			fetched[to] += e.Size()
		}
		w.self.after(*queue-w.now, func() { w.machines[to].deliver(from, m) })
		return true
	}
	w.isolate()
	w.until("one was in step", func() bool { return cast[0].node.Status().Health.Margin >= 1 })
	more, less = max(fetched[first], fetched[second]), min(fetched[first], fetched[second])
	w.until("both were", func() bool { return cast[0].node.Status().Health.Margin == 2 })
	w.network.intercept = nil
	return more, less
}

// The sources have little to spare, so two that fetched at once would both be late.
func TestLaggardsReturnOneAtATime(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		more, less := w.returnTwo(cast, 5*feedRate/2, func(int) int { return 0 })
		w.expect(more > 3*less, fmt.Sprintf("one had most of what was sent: %d and %d", more, less))
	})
}

// Each is limited by what it can take itself, so neither would gain from the other's waiting.
func TestLaggardsReturnTogetherFromAmpleSources(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		more, less := w.returnTwo(cast, 7*feedRate/2, func(to int) int { return to })
		w.expect(more < 2*less, fmt.Sprintf("both were served: %d and %d", more, less))
	})
}

// The quorum's links carry the log with a quarter to spare, and a laggard could use them all.
func TestCatchingUpYieldsToCommits(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		f := w.feed(4)
		cast[3].crash(false)
		w.isolate(cast[4].index)
		w.runFor(5 * time.Second)
		for _, m := range cast[:3] {
			w.network.narrow[m.index] = 2 * linkRate * 5 / 4
		}
		w.isolate()
		w.runFor(time.Second)
		f.longest = 0
		w.until("it was in step", func() bool { return w.standing(cast[4]).Trouble == "" })
		w.expect(f.longest < 100*ms && cast[0].leads(), fmt.Sprintf("no write waited %v", f.longest))
		w.expect(cast[4].node.Status().Health.Yielded > 0, "it yielded")
	})
}

// Writes queue because of a backup's thin link, and would do so for ever if the laggards kept yielding to them.
func TestLaggardsRelieveAQuorumThatIsTooSlow(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		f := w.feed(4)
		w.isolate(cast[3].index, cast[4].index)
		w.runFor(time.Second)
		w.network.narrow[cast[2].index] = linkRate / 2
		w.runFor(2 * time.Second)
		w.isolate()
		w.runFor(15 * time.Second)
		f.longest = 0
		w.runFor(2 * time.Second)
		w.expect(f.longest < 100*ms, fmt.Sprintf("no write waited %v", f.longest))
	})
}

// While it reads from its disk, the part of the log that memory holds moves on.
func TestReplayReachesTheEndOfAGrowingLog(t *testing.T) {
	t.Parallel()
	p := busyPlan()
	p.VSR.TailBytes = feedRate
	script(t, p, func(w *World, cast []*machine) {
		w.feed(4)
		w.runFor(10 * time.Second)
		cast[4].crash(false)
		cast[4].start()
		w.self.every(ms, func() { cast[4].slowTil = w.now + 20*ms }) // several entries come during each read
		w.runFor(12 * time.Second)
		s := w.standing(cast[4])
		w.expect(s.Trouble == "", fmt.Sprintf("it was in step, not %+v", s))
	})
}

func TestOutageIsNotReportedAsAShortage(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		w.feed(4)
		w.runFor(3 * time.Second)
		for _, m := range cast[2:] {
			m.crash(false)
		}
		w.runFor(5 * time.Second)
		for _, m := range cast[2:] {
			m.start()
		}
		w.until("a primary led", func() bool { return w.primary() != nil })
		for end := w.now + 3*time.Second; w.now < end; w.runFor(10 * ms) {
			for _, m := range cast {
				short := m.node.Status().Health.Shortage
				w.expect(short == nil, fmt.Sprintf("no shortage was reported, not %+v", short))
			}
		}
	})
}

// On a busy machine every replica has been slow at some time in the last half minute.
func TestAPrimaryThatStaysSlowGivesWayToABackupThatOnlyWas(t *testing.T) {
	t.Parallel()
	for cause, slow := range map[string]func(*World, *machine){
		health.Starved: func(w *World, m *machine) { w.starve(m.process, 5*time.Second) },
		health.Lagging: func(w *World, m *machine) {
			for at := time.Duration(0); at < 5*time.Second; at += 450 * ms {
				w.self.after(at, func() { m.stalledTil = w.now + 450*ms })
			}
		},
	} {
		t.Run(cause, func(t *testing.T) {
			p := busyPlan()
			p.VSR.PipelineBytes = 1 << 20 // so that no write waits for the primary's disk
			script(t, p, func(w *World, cast []*machine) {
				for _, m := range cast {
					w.starve(m.process, 500*ms)
				}
				w.feed(4)
				slow(w, cast[0])
				w.runFor(4 * time.Second)
				w.expect(!cast[0].leads() && cast[0].node.Status().Health.Cause == cause, "it had given way, since "+cause)
			})
		})
	}
}
