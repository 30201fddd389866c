package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const year = 365 * 24 * time.Hour

// runs hands over a command, and reports whether it ran.
func (w *World) runs(within time.Duration) bool {
	command := w.valve(within)
	w.until("a command was answered", func() bool { return command.told })
	return command.commit != 0
}

// since returns the records that a replica gives a reader who starts at a date.
func (m *machine) since(date time.Time) (records []wire.Record) {
	m.w.runFor(300 * ms) // for the verdicts to be logged
	for after := wire.Commit(0); ; {
		q := wire.Fetch{After: after, Since: date.UnixNano(), Onward: true}
		if len(records) > 0 {
			q.Since = 0 // it only says where to begin
		}
		var d wire.Delivery
		l := m.accept(m.w.self, func(f wire.Frame) {
			if f.Type() == wire.TypeDelivery {
				m.w.expect(d.Decode(f.Body()) == nil, "a delivery is whole")
			}
		}, func() {})
		l.send(q.Append(nil))
		m.w.until("a read was answered", func() bool { return d.Head != 0 })
		l.sever()
		for data := d.Data; len(data) > 0; {
			var r wire.Record
			data, _ = r.NextStamped(data)
			records = append(records, r)
		}
		if after = d.Through; after >= d.Head {
			return records
		}
	}
}

// expectRightDate requires that a new record has the true date, and that a reader who starts
// now gets the log from the first record that is not older, which may be one that was dated ahead.
func (w *World) expectRightDate() {
	w.runFor(time.Second)
	from := w.wall().Add(-400 * ms)
	w.put()
	all, records := w.primary().since(time.Unix(0, 1)), w.primary().since(from)
	first := slices.IndexFunc(all, func(r wire.Record) bool { return r.Time >= from.UnixNano() })
	w.expect(first >= 0 && slices.EqualFunc(records, all[first:], func(a, b wire.Record) bool { return a.Commit == b.Commit }),
		"a reader who starts now gets exactly the records from the first that is not older")
	w.expect(time.Unix(0, records[len(records)-1].Time).Sub(w.wall()).Abs() < time.Second, "the new record has the true date")
}

func TestDeadlinesHoldAfterClocksAreCorrected(t *testing.T) {
	t.Parallel()
	for _, restart := range []string{"none", "one by one", "all at once"} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			w.setClocks(20*time.Second, cast...)
			w.runFor(30 * time.Second)
			w.expect(w.runs(time.Second), "a command ran while the clocks were ahead")
			w.runFor(30 * time.Second)
			w.setClocks(0, cast...)
			for _, m := range cast {
				if restart != "none" {
					m.crash(true)
				}
				if restart == "one by one" {
					m.start()
					w.settle()
				}
			}
			if restart == "all at once" {
				held := w.valve(10 * time.Second)
				w.runFor(25 * time.Second) // so that the log's last date has passed: only the edge can tell
				for _, m := range cast {
					m.start()
				}
				w.until("the held command was answered", func() bool { return held.told })
				w.expect(held.commit == 0, "the held command did not run")
				w.settle()
			}
			w.runFor(15 * time.Second)
			for _, m := range cast[:3] {
				m.paused = true
			}
			w.runFor(50 * ms)
			late := w.valve(2 * time.Second)
			w.runFor(12 * time.Second)
			for _, m := range cast {
				m.resume()
			}
			w.until("the late command was answered", func() bool { return late.told })
			w.expect(late.commit == 0, "the late command did not run")
			w.expect(w.runs(time.Second), "a timely command ran")
		})
	}
}

func TestClocksThatWereWrongDoNoLastingHarm(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ by, lasts time.Duration }{{year, 2 * time.Second}, {year, 20 * time.Second}, {-year, 20 * time.Second}} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			w.expect(w.runs(time.Second), "a command ran before")
			began := w.wall().Add(-time.Second)
			w.setClocks(c.by, cast[:3]...)
			for end := w.now + c.lasts; w.now < end; w.runFor(time.Second) {
				w.expect(w.runs(time.Second), "a command ran while the clocks were wrong")
			}
			w.setClocks(0, cast...)
			if c.lasts > 5*time.Second {
				w.expect(cast[4].node.DateStatus().Step.Abs() > year/2, "the step can be shown to an operator")
				w.runFor(1500 * ms)
			}
			w.expect(w.runs(time.Second), "a command ran afterwards")
			w.expectRightDate()
			w.expect(w.primary().since(began)[0].Time < began.Add(2*time.Second).UnixNano(), "a reader still finds what came before")

			// The dates outlast a checkpoint.
			for range 50 {
				w.put()
			}
			for _, m := range cast {
				m.crash(true)
			}
			for _, m := range cast {
				m.start()
			}
			w.settle()
			w.expect(w.runs(time.Second), "a command ran after a restart")
			w.expectRightDate()
		})
	}
}

// Nothing can say how long the cluster was down, so no deadline from before may hold good.
func TestClocksSetBackDuringAPowerCutStretchNoDeadline(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.expect(w.runs(time.Second), "a command ran before")
		for _, m := range cast {
			m.crash(true)
		}
		late := w.valve(20 * time.Second) // longer than the gateway takes to return
		w.runFor(50 * ms)
		w.edges[0].crash()
		w.runFor(25 * time.Second)
		w.setClocks(-time.Hour, cast...)
		for _, m := range cast {
			m.start()
		}
		w.edges[0].start()
		w.until("the late command was answered", func() bool { return late.told })
		w.expect(late.commit == 0, "the late command did not run")
		w.runs(time.Second) // the gateway may need this refusal to learn that the clock has jumped
		w.expect(w.runs(time.Second), "a timely command ran")
		status := w.primary().node.DateStatus()
		w.expect((status.Step+time.Hour).Abs() < time.Minute && status.Ago < time.Minute, "the operator is told of the step")
		w.setClocks(0, cast...)
		w.runFor(8 * time.Second)
		w.expectRightDate()
	})
}

// The gateway stores a command offline, with a clock that is ahead, and then loses power for too long.
func TestDeadlineStoredOfflineDoesNotTrustTheGatewaysClock(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		d, edge := w.devices[0], w.edges[0]
		w.expect(w.runs(time.Second), "a command ran before")
		reboot := func(after time.Duration) {
			d.powerOff()
			w.runFor(after)
			d.bootID = [16]byte{}
			d.boot()
		}
		edge.crash()
		for reboot(ms); d.wallError < time.Hour; {
			reboot(ms)
		}
		late, timely := w.valve(5*time.Second), w.valve(time.Minute)
		d.perform(gateway.Effects{Save: true})
		edge.start()
		reboot(10 * time.Second)
		w.until("both commands were answered", func() bool { return late.told && timely.told })
		w.expect(late.commit == 0 && timely.commit != 0, "only the timely command ran")
	})
}

// A replica that was frozen finds a pulse in its socket, from a peer that has since died.
func TestCountThatWaitedLosesNoTimeAtAColdStart(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		waited, late := w.stopPastADeadline(cast)
		for _, m := range cast {
			m.start()
		}
		cast[1].node.Clock().Hear(waited)
		w.edges[0].start()
		w.until("the late command was answered", func() bool { return late.told })
		w.expect(late.commit == 0, "the late command did not run")
	})
}

// Each of two replicas whose clocks are ahead hears only the other and the primary.
func TestMinorityOfWallClocksDoesNotSetTheClockAtAColdStart(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.runFor(time.Second)
		for _, m := range cast {
			m.crash(true)
		}
		w.runFor(100 * ms)
		for _, ahead := range cast[3:] {
			ahead.wallError = year
			for _, right := range []*machine{cast[0], cast[2]} {
				w.network.cut[right.index][ahead.index] = true
			}
		}
		for _, m := range cast {
			m.start()
			w.edges[0].dial(m.index)
		}
		w.settle()
		w.runFor(time.Second)
		gained := w.primary().gain()
		w.expect(gained.Abs() < 5*ms, "the clock was right, and had not gained "+gained.String())
		w.isolate()
	})
}

// The wall clocks are corrected while the entry that follows their step is still on its way.
func TestLeadThatIsUndoneAtOnceMisdatesNoRecord(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Disk = 60 * ms
	script(t, p, func(w *World, cast []*machine) {
		w.setClocks(-time.Hour, cast...)
		w.until("the date followed", func() bool { return cast[0].node.DateStatus().Step != 0 })
		cast[0].lanes[vsr.LaneApply].work.put(cast[0].process, 300*ms, func() {}) // so that the entry is not applied meanwhile
		w.runFor(ms)
		w.setClocks(0, cast...)
		for _, m := range cast[1:] {
			cast[0].node.Clock().HearWall(m.index, m.wall())
		}
		w.until("the date was right", func() bool { return cast[0].node.DateStatus().Off.Abs() < time.Second })
		wr := w.devices[0].write(topics[0])
		w.until("a write was acknowledged", func() bool { return wr.told })
		records := cast[0].since(time.Unix(0, 1))
		w.expect(w.wall().Sub(time.Unix(0, records[len(records)-1].Time)) < time.Minute, "the record has the true date")
	})
}

func TestTheDayOfAnUnknownOutageOutlastsAnotherOnceAnEdgeHasIt(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		e := w.edges[0]
		restartAll := func(wallError time.Duration) {
			for _, m := range cast {
				m.crash(true)
			}
			e.crash()
			w.setClocks(wallError, cast...)
			for _, m := range cast {
				m.start()
			}
			e.start()
		}
		read := func() uint64 { return e.core.Uplink.Clock(e.proc.Now()) }
		before := read()
		restartAll(-time.Hour)
		w.until("the edge had the added day", func() bool { return read() > before+uint64((12*time.Hour).Milliseconds()) })
		told := read()
		restartAll(0)
		w.settle()
		w.put()
		w.expect(read() >= told, "the clock has not fallen below what the edge could tell a gateway")
	})
}

func TestAFastOscillatorMakesNoRecordsTimeFall(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.put()
		cast[3].skew += 240 * ms // what it has gained so far
		for range 600 {
			cast[3].skew += 40 * time.Microsecond
			w.runFor(100 * ms)
		}
		w.put()
		w.expect(w.oracle.reference.Lead() == 0, "the date kept step with the clock")
	})
}
