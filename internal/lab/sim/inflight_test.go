package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// order hands over a command that has a deadline, and expires then too. It calls strike as the primary first sends the entry that has it.
func (w *World) order(within time.Duration, strike func()) *write {
	w.expect(w.runs(time.Second), "a command ran")
	w.runFor(100 * ms)
	d, struck := w.devices[0], false
	w.network.intercept = func(from, to int, m vsr.Message) bool {
		if !struck && carriesCommand(m) {
			struck = true
			strike()
		}
		return w.network.cut[from][to]
	}
	command := w.oracle.newWrite(d, topics[1])
	d.expireIn(command, within)
	d.queue(command, within)
	w.until("the command was ordered", func() bool { return struck })
	w.network.intercept = nil
	return command
}

func carriesCommand(m vsr.Message) bool {
	switch m := m.(type) {
	case *vsr.Outline:
		return len(m.Gaps) > 0
	case *vsr.Prepare:
		return len(m.Entries) > 0 && bytes.Contains(m.Entries[0].Body(), []byte(topics[1]))
	}
	return false
}

func each(machines []*machine, do func(*machine)) func() {
	return func() {
		for _, m := range machines {
			do(m)
		}
	}
}

func freeze(m *machine) { m.paused = true }

// Each outage begins as the entry leaves the primary, and lasts 4 s.
func TestAWriteInFlightAsTheQuorumGoesDoesNotRunLate(t *testing.T) {
	t.Parallel()
	type outage struct {
		strike    func(*machine) // each backup
		meanwhile func(cast []*machine)
	}
	stall := func(m *machine) { m.stalledTil = m.w.now + 4*time.Second }
	outages := map[string]outage{
		"the backups are paused": {strike: freeze},
		"their disks stall":      {strike: stall},
		"they lose power":        {strike: func(m *machine) { m.crash(true) }},
		"their acknowledgements are lost": {strike: func(m *machine) {
			m.w.network.cut[m.index][m.w.primary().index] = true
			m.after(20*ms, func() { freeze(m) })
		}},
		"they are paused, and the primary dies":   {freeze, func(cast []*machine) { cast[0].crash(true) }},
		"their disks stall, and the primary dies": {stall, func(cast []*machine) { cast[0].crash(true) }},
	}
	for name, o := range outages {
		for _, replicas := range []int{3, 5} {
			for _, within := range []time.Duration{time.Second, time.Minute} {
				t.Run(fmt.Sprint(name, replicas, within), func(t *testing.T) {
					p := calmPlan()
					p.Replicas = replicas
					script(t, p, func(w *World, cast []*machine) {
						command := w.order(within, each(cast[1:], o.strike))
						behind := w.devices[1].write(topics[0])
						if w.runFor(2 * time.Second); o.meanwhile != nil {
							o.meanwhile(cast)
						}
						w.runFor(2 * time.Second)
						w.expect(command.commit == 0, "the command waited")
						w.isolate()
						each(cast[1:], func(m *machine) { m.resume(); m.start() })()
						w.until("both writes were answered", func() bool { return command.told && behind.told })
						w.expect(command.not == (within < 4*time.Second), "the command ran only if it still had time")
						w.expect(behind.commit != 0, "the write behind it ran")
					})
				})
			}
		}
	}
}

// The backups never hear that it was committed, and it is long past its deadline when they choose a primary.
func TestAWriteThatWasAcknowledgedOutlastsItsDeadline(t *testing.T) {
	t.Parallel()
	for _, dies := range []bool{false, true} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			command := w.order(time.Second, each(cast[3:], freeze))
			w.network.intercept = func(from, _ int, m vsr.Message) bool {
				return from == cast[0].index && !carriesCommand(m)
			}
			w.until("the command was answered", func() bool { return command.told })
			w.expect(command.commit != 0, "it ran")
			each(cast[1:], freeze)()
			if w.runFor(4 * time.Second); dies {
				cast[0].crash(true)
			}
			w.network.intercept = nil
			// One that acknowledged it and two that did not are a quorum.
			each(cast[2:], (*machine).resume)()
			w.put() // the oracle requires the committed entry of every replica
		})
	}
}

func TestShortDeadlinesOnSlowDisksChangeNoPrimary(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{10 * ms, 300 * ms} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			each(cast, func(m *machine) { m.syncTime = sync })()
			for range 10 {
				w.put()
			}
			w.runFor(10 * time.Second)
			w.put()
			view := w.primary().node.Status().View
			for i := range 30 {
				w.runs(sync * time.Duration(10+i) / 10)
			}
			w.expect(w.primary().node.Status().View == view, "the view lasted")
			each(cast, func(m *machine) { m.syncTime = 0 })()
		})
	}
}

// stallCommand stalls the backups' disks as a command with a deadline of 1 s leaves the primary, and waits for its answer.
func (w *World) stallCommand(length time.Duration) *write {
	command := w.order(time.Second, func() {
		for _, m := range w.machines {
			if m != w.primary() {
				m.stalledTil = w.now + length
			}
		}
	})
	w.runFor(length)
	w.until("the command was answered", func() bool { return command.told })
	return command
}

func TestTwoStallsDoNotLetAWriteOutlastAThird(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		for range 2 {
			w.expect(w.stallCommand(3*time.Second).not, "the command did not run")
		}
		w.expect(cast[0].node.Status().Overruns == 2 && w.primary() == cast[0], "one primary left two views, and leads the next")
		w.expect(w.stallCommand(5*time.Second).not, "the third command did not run")
	})
}

func TestSmallWritesKeepTheirDeadlinesSoonAfterLargeOnesHaveStalled(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.plan.Pieced = 1
		w.stallCommand(3 * time.Second)
		w.order(time.Second, each(cast[1:], func(m *machine) { m.stalledTil = w.now + 3*time.Second }))
		w.plan.Pieced = 0
		// Nobody repeats the large command, whose quick commit would show that the stalls are over.
		w.devices[0].powerOff()
		for _, e := range w.edges {
			e.crash()
			e.start()
		}
		w.runFor(7 * time.Second)
		w.expect(cast[0].node.Status().Overruns == 2 && w.primary() == cast[0], "one primary left two views, and leads the next")
		small := w.devices[1].queue(w.oracle.newWrite(w.devices[1], topics[0]), 500*ms)
		w.until("the small command was answered", func() bool { return small.told })
		w.expect(small.commit != 0, "the small command ran")
		w.devices[0].boot()
	})
}

func TestAStallAfterTwoOthersMakesNoWriteLate(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		for _, stall := range []time.Duration{3 * time.Second, 3 * time.Second, 3500 * ms} {
			w.expect(w.stallCommand(stall).not, "the command did not run")
		}
		w.expect(w.runs(100*ms), "a command with a short deadline ran once commits were quick again")
	})
}

// The oracle requires that none is committed over wire.MaxGrace late.
func TestWhileCommitsAreSlowAWriteWithTooLittleTimeIsRefused(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.slowView(cast, 1500*ms)
		view, outcomes := w.primary().node.Status().View, map[uint64]int{}
		for within := 2 * time.Second; within < 10*time.Second; within += 400 * ms {
			command := w.valve(within)
			w.until("the command was answered", func() bool { return command.told })
			outcomes[command.refusal]++
		}
		w.expect(outcomes[0] > 0 && outcomes[wire.RefusedTooSlow] > 0, fmt.Sprintf("some ran and some had too little time: %v", outcomes))
		w.expect(w.primary().node.Status().View == view, "the view lasted")
		each(cast, func(m *machine) { m.syncTime = 0 })()
		for range 10 {
			w.put()
		}
		w.expect(w.runs(100*ms), "a command with a short deadline ran once commits were quick again")
	})
}

// slowView opens a view in which every sync takes so long.
func (w *World) slowView(cast []*machine, sync time.Duration) {
	cast[0].crash(true)
	cast[0].start()
	w.awaitOpening()
	each(cast, func(m *machine) { m.syncTime = sync })()
	w.put()
}

// Every commit of the view has taken 3 s, so twice its quickest would cover the stall.
func TestAViewThatBeganSlowlyDoesNotLetAWriteOutlastAStall(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.slowView(cast, 3*time.Second)
		d, struck := w.devices[0], false
		w.network.intercept = func(_, _ int, m vsr.Message) bool {
			if !struck && carriesCommand(m) {
				struck = true
				each(cast, func(m *machine) { m.syncTime, m.stalledTil = 0, w.now+5500*ms })()
			}
			return false
		}
		command := d.queue(w.oracle.newWrite(d, topics[1]), 4*time.Second)
		w.until("the command was answered", func() bool { return command.told })
		w.expect(struck, "the command was ordered")
		w.expect(command.not, "it did not run")
	})
}

// Each command costs an election, which such disks make long.
func TestCommitsThatAlwaysOutlastTheAllowanceStopNoWriter(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.slowView(cast, 5*time.Second)
		for range 2 {
			command, behind := w.valve(8*time.Second), w.devices[1].write(topics[0])
			began := w.now
			for w.now < began+10*time.Minute && (!command.told || !behind.told) {
				w.runFor(time.Second)
			}
			w.expect(command.told && behind.commit != 0, "both writes were answered")
		}
		each(cast, func(m *machine) { m.syncTime = 0 })()
	})
}

// See journal/bugs/missed-deadlines-hold-up-other-writers.md.
func TestWritesThatMissTheirDeadlinesChangeNoView(t *testing.T) {
	t.Parallel()
	var shown error
	script(t, calmPlan(), func(w *World, cast []*machine) {
		views := map[vsr.View]bool{w.primary().node.Status().View: true}
		for range 5 {
			command := w.order(200*ms, each(cast[1:], func(m *machine) { m.stalledTil = w.now + 300*ms }))
			w.until("the command was answered", func() bool { return command.told })
			w.runFor(2 * time.Second)
			views[w.primary().node.Status().View] = true
		}
		if len(views) > 1 {
			shown = fmt.Errorf("five delays of 300 ms changed the view %d times", len(views)-1)
		}
	})
	knownbug.Expect(t, shown)
}

// The backups are as they would be had their acknowledgements arrived: see journal/bugs/write-commits-after-deadline.md.
func TestACommandThatIsCommittedLateIsAcknowledgedAndReachesNoDevice(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(w *World, cast []*machine){
		"the primary dies": func(w *World, cast []*machine) {
			cast[0].crash(true)
			each(cast[1:], freeze)()
			w.runFor(4 * time.Second)
			each(cast[1:], (*machine).resume)()
		},
		"every node loses power": func(w *World, _ []*machine) { w.powerCut(time.Minute, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, calmPlan(), func(w *World, cast []*machine) {
				command := w.order(time.Second, func() { cast[0].paused = true })
				w.runFor(20 * ms)
				outage(w, cast)
				w.until("the command was answered", func() bool { return command.told })
				w.expect(command.commit != 0 && !command.not && command.at > command.due+2*time.Second, "it was committed late, and acknowledged")
				w.addListener(edge.Gateway, wire.Format5).expectHeard(2, 1)
				w.addListener(edge.Gateway, wire.Format4).expectHeard(2, 1)
			})
		})
	}
}
