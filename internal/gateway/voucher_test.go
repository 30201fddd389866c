package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/session"
)

const day = 24 * time.Hour

// trips makes a write, and returns how many submits it took.
func (d *device) trips(payload string) (submits int) {
	d.t.Helper()
	before := len(d.sent)
	d.timed(payload)
	for _, frame := range d.sent[before:] {
		submits += int(wire.Flag(frame.Type() == wire.TypeSubmit, 1))
	}
	return submits
}

func TestAWriteAfterAPauseOrARebootTakesOneRoundTrip(t *testing.T) {
	eachTransport(t, func(t *testing.T, tickets bool) {
		for _, leases := range []bool{false, true} {
			w := newWorld(t, 1, nil)
			w.tickets, w.leases = tickets, leases
			d := w.connected("gw")
			d.timed("first")
			for i, pause := range []time.Duration{5 * time.Second, 15 * time.Second, 15 * time.Minute, 0, time.Hour} {
				if w.run(pause); i >= 3 {
					d.reboot()
				}
				if trips := d.trips(pause.String()); trips != 1 {
					t.Errorf("with leases %v, after %v a write took %d submits", leases, pause, trips)
				}
			}
			d.wantOutcomes(times(6, Acknowledged)...)
		}
	})
}

func TestAClientAsksFirstUnlessItsVoucherStands(t *testing.T) {
	for name, spoil := range map[string]func(*device){
		"the cluster gives none": func(d *device) { d.tamper = func(a *wire.Answer) { a.Voucher = 0 } },
		"half the term has gone": func(d *device) { d.tamper = func(a *wire.Answer) { a.Voucher = 119 } },
	} {
		w := newWorld(t, 1, nil)
		d := w.connected("gw")
		d.timed("first")
		w.run(time.Minute)
		spoil(d)
		d.timed("second")
		if w.run(time.Minute); d.trips("third") != 2 {
			t.Errorf("it did not ask first, though %s", name)
		}
	}
}

func TestAVoucherOutlastsTheReceipts(t *testing.T) {
	w := newWorld(t, 1, func(l *broker.Limits) { l.Sessions, l.Receipts = 1, 1 })
	d := w.connected("gw")
	d.timed("first")
	for _, name := range numbered("other", 4) {
		w.run(time.Minute)
		w.oneOff(name, name)
	}
	d.timed("last")
	d.wantOutcomes(Acknowledged, Acknowledged)
}

// The client's only session ends before it hears of it, so it gets a voucher and its state names no nonce.
func TestAVoucherIsNotUsedUnderAnotherWritersID(t *testing.T) {
	for name, pause := range map[string]func(*device){
		"a reboot": (*device).reboot,
		"a rest": func(d *device) {
			r, ok := d.core.Rest(d.now + time.Minute)
			if !ok {
				t.Fatal("it does not rest")
			}
			if _, err := d.core.Become(d.core.cfg, d.cluster.ID, r); err != nil {
				t.Fatal(err)
			}
			d.core.SetTicket(d.now, d.ticket)
		},
	} {
		w := newWorld(t, 1, func(l *broker.Limits) { l.Sessions, l.Receipts = 1, 1 })
		w.tickets = true
		d := w.device("gw", 20*ms)
		w.run(100 * ms)
		d.in.loss = 1
		late := Write{Write: wire.Write{Topic: []byte("t")}, Due: d.now + time.Second, Ref: "late"}
		d.unsaved = append(d.unsaved, late)
		d.core.Add(late)
		d.step()
		w.run(2 * time.Second)
		w.oneOff("other", "first")
		d.in.loss = 0
		if w.run(time.Minute); !d.core.voucher.holds(d.now) || d.core.state.writer() != [4]byte{} {
			t.Fatalf("it has the voucher %+v and the state %+v", d.core.voucher, d.core.state)
		}
		pause(d)
		for _, other := range numbered("other", 4) {
			w.run(time.Minute)
			w.oneOff(other, other)
		}
		d.write("after " + name)
		w.run(time.Minute)
		d.wantOutcomes(Refused, Acknowledged)
	}
}

func TestProgramsThatLeaveReturnTheirVouchers(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.transient = true
	for _, payload := range numbered("other", session.MaxVouchers) {
		w.oneOff("gw", payload)
	}
	d := w.connected("gw")
	d.timed("first")
	if w.run(time.Minute); d.trips("second") != 1 {
		t.Error("a later program got no voucher")
	}
}

func TestASavedVoucherServesOnlyIfTheTimeSinceCanBeCounted(t *testing.T) {
	saved := (&Core{voucher: voucher{since: 7, until: 11 * day}}).AppendVoucher(nil, steady.Start{Wall: 1000 * day, Boot: steady.Boot{1}}, day)
	for name, c := range map[string]struct {
		start     steady.Start
		keepsDate bool
		until     time.Duration
	}{
		"the same boot":               {steady.Start{Boot: steady.Boot{1}, Uptime: 3 * day}, false, 8 * day},
		"the same boot, much later":   {steady.Start{Wall: 1001 * day, Boot: steady.Boot{1}, Uptime: 12 * day}, true, 0},
		"a reboot":                    {steady.Start{Wall: 1005 * day, Boot: steady.Boot{2}}, true, 6 * day},
		"a reboot, much later":        {steady.Start{Wall: 1012 * day, Boot: steady.Boot{2}}, true, 0},
		"a reboot that lost the date": {steady.Start{Boot: steady.Boot{2}}, true, 0},
		"a reboot without a clock":    {steady.Start{Wall: 1001 * day, Boot: steady.Boot{2}}, false, 0},
	} {
		core := Core{state: State{Finished: wire.Nonce{1}}}
		if core.RestoreVoucher(saved, c.start, func() bool { return c.keepsDate }); core.voucher.until != c.until {
			t.Errorf("after %s it serves for %v, want %v", name, core.voucher.until, c.until)
		}
	}
}

func FuzzRestoreVoucher(f *testing.F) {
	f.Add((&Core{voucher: voucher{since: 7, until: day}}).AppendVoucher(nil, steady.Start{}, 0))
	f.Fuzz(func(t *testing.T, saved []byte) {
		c := Core{state: State{Finished: wire.Nonce{1}}}
		if c.RestoreVoucher(saved, steady.Start{}, func() bool { return true }); c.voucher.holds(0) && c.voucher.since == 0 {
			t.Error("writes would go with a since of 0, which an edge refuses")
		}
	})
}

// In each case the write runs in the old cluster, whose answer is lost.
func TestAWriteThatTheLostHistoryMayHaveTakenIsNotSentAgain(t *testing.T) {
	for _, newID := range []bool{false, true} {
		w := newWorld(t, 1, nil)
		d := w.withTicket("gw")
		d.timed("first")
		standby := w.cluster.Successor(w.now)
		w.run(time.Minute)
		d.in.loss = 1
		d.write("taken")
		w.run(d.rttMax)
		w.wantStored("first", "taken")
		if w.cluster, d.in.loss = standby, 0; newID {
			w.cluster.ID[0]++
			w.edges[0].keyless = true
		}
		w.run(time.Minute)
		d.wantOutcomes(Acknowledged, Unknown)
		w.wantStored()
	}
}

func TestAHintDoesNotClearAWriteThatIsOlderThanTheNewCluster(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("first")
	w.run(time.Minute)
	d.in.loss = 1
	d.write("taken")
	sentAt := w.now
	w.run(d.rttMax)
	w.wantStored("first", "taken")
	w.cluster, d.in.loss, w.edges[0].keyless = w.cluster.Successor(w.now), 0, true
	w.cluster.ID[0]++
	d.core.TurnedBack(w.now, sentAt, true) // for a second delivery of the same datagram
	d.core.DoubtTicket(w.now)
	d.step()
	w.run(time.Minute)
	d.wantOutcomes(Acknowledged, Unknown)
}

// The first copy can outlive the restore, and run in a cluster that has forgotten why it was turned back.
func TestAWriteThatWasTurnedBackBeforeARestoreIsNotSentAThirdTime(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.timed("first")
	w.cluster.EndSession(w.now, "gw")
	d.tamper = func(a *wire.Answer) {
		if a.Result == wire.Registered {
			*a, d.tamper = wire.Answer{Result: wire.Stale, Nonce: a.Nonce, Commit: a.Commit, AnswerTail: wire.AnswerTail{RefusedFor: 1000}}, nil
		}
	}
	d.write("second")
	w.run(time.Minute)
	d.wantOutcomes(Acknowledged, Unknown)
	w.wantStored("first", "second")
}

func TestHeadersNeedNoPingAfterAReboot(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("first")
	d.reboot()
	write := wire.Write{Topic: []byte("t"), Extras: wire.Extras{Headers: wire.Headers(nil).Add([]byte("unit"), []byte("kWh"))}}
	write.Checksum = write.Sum()
	d.core.Add(Write{Write: write})
	d.unsaved = append(d.unsaved, Write{Write: write})
	d.step()
	w.run(d.rttMax)
	d.wantOutcomes(Acknowledged, Acknowledged)
}

// The client hears of several sessions only from their receipts. The last leaves a write over, which no voucher covers.
// With a since from before all those sessions, the cluster could not prove that this write had never run.
func TestAWriteLeftOverBySessionsKnownOnlyFromReceiptsIsStored(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.timed("first")
	unheard := numbered("unheard", 4)
	for i, payload := range unheard {
		d.in.loss = 1
		d.write(payload)
		w.run(d.rttMax)
		if w.cluster.EndSession(w.now, "gw"); i == len(unheard)-1 {
			d.write("left over")
		}
		for d.in.loss = 0; len(d.outcomes) < 2+i; {
			w.run(time.Millisecond)
		}
	}
	w.run(time.Minute)
	d.wantOutcomes(times(6, Acknowledged)...)
}

// A credential's ninth outbox loses its link as it begins its second session, and returns after four other writers.
func TestAnOutboxWithoutAVoucherIsResumedAfterManyOthers(t *testing.T) {
	w := newWorld(t, 1, nil)
	for _, payload := range numbered("earlier", session.MaxVouchers) {
		w.oneOff("gw", payload)
	}
	d := w.connected("gw")
	d.timed("first")
	d.core.endAttempt()
	d.out.loss = 1
	d.write("second")
	w.run(time.Minute)
	for _, payload := range numbered("later", 4) {
		w.oneOff("gw", payload)
	}
	d.out.loss = 0
	w.run(10 * time.Minute)
	if got := d.outcomes[1].Status; got != Unknown {
		t.Errorf("a write that the cluster cannot account for is %v", got)
	}
}
