package client

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
)

// A fakeMachine's clocks are guarded by its fake.
type fakeMachine struct {
	*fake
	boot             byte
	booted           time.Time
	slept, wallError time.Duration
}

func (f *fake) machine(boot byte, wallError time.Duration) *fakeMachine {
	return &fakeMachine{fake: f, boot: boot, booted: time.Now(), wallError: wallError}
}

func (m *fakeMachine) Now() (running, wall time.Duration) {
	m.with(func() { running, wall = time.Since(m.booted), time.Duration(time.Now().UnixNano())+m.slept+m.wallError })
	return running, wall
}

func (m *fakeMachine) Uptime() (uptime time.Duration, _ steady.Boot, _ bool) {
	m.with(func() { uptime = time.Since(m.booted) + m.slept })
	return uptime, steady.Boot{m.boot}, true
}

// suspend lets time pass for the cluster alone.
func (m *fakeMachine) suspend(d time.Duration) {
	m.with(func() { m.slept, m.born = m.slept+d, m.born.Add(-d) })
}

var edgeDown = faults{down: map[string]bool{"edge": true}}

func TestDeadlineCountsASuspend(t *testing.T) {
	for _, hasRead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFake(t, nil)
			m := f.machine(1, 0)
			c := f.client(Config{machine: m})
			var want []string
			if hasRead {
				_, err := c.PublishWrite(t.Context(), dueIn("before", time.Second))
				check(t, err)
				want = []string{"before"}
			}
			f.set(edgeDown)
			c.LinkUp()
			told := make(chan error, 1)
			check(t, c.PublishAsync(t.Context(), dueIn("open", 3*time.Second), func(_ Result, err error) { told <- err }))
			synctest.Wait()
			m.suspend(7 * time.Second)
			f.set(faults{})
			c.LinkUp()
			wantError(t, <-told, DidNotRun, ErrLate)

			m.suspend(7 * time.Second)
			_, err := c.PublishWrite(t.Context(), dueIn("fresh", time.Second))
			check(t, err)
			f.wantStored(append(want, "fresh")...)
		})
	}
}

// A pong that waits out a suspend shows a time that is long past.
func TestDelayedReadingRefusesNoTimelyWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		m := f.machine(1, 0)
		c := f.client(Config{machine: m})
		check(t, c.PublishAsync(t.Context(), dueIn("patient", time.Hour), nil))
		synctest.Wait()
		m.suspend(7 * time.Second)
		check(t, c.Flush(t.Context()))
		_, err := c.PublishWrite(t.Context(), dueIn("fresh", time.Second))
		check(t, err)
	})
}

// storeOffline runs a client that cannot reach the cluster, and stops it.
func (f *fake) storeOffline(config Config, writes ...Write) {
	f.set(edgeDown)
	c := f.client(config)
	for _, w := range writes {
		check(f.t, c.PublishAsync(f.t.Context(), w, nil))
	}
	check(f.t, c.Sync(f.t.Context()))
	c.Kill()
	time.Sleep(10 * time.Second)
	f.set(faults{})
}

func TestDeadlinesOutlastRebootsWithWrongClocks(t *testing.T) {
	for _, wallError := range []time.Duration{0, 24 * time.Hour, -29 * 365 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f, box := newFake(t, nil), new(MemoryOutbox)
			f.with(func() { f.cluster.Full = true })
			c := f.client(Config{Outbox: box, machine: f.machine(1, 0)})
			check(t, c.PublishAsync(t.Context(), dueIn("first", time.Hour), nil))
			check(t, c.PublishAsync(t.Context(), dueIn("second", time.Hour), nil))
			time.Sleep(time.Second)
			c.Kill()
			f.with(func() { f.cluster.Full = false })

			f.storeOffline(Config{Outbox: box, machine: f.machine(2, wallError)}, dueIn("third", time.Hour), dueIn("brief", 5*time.Second))
			check(t, f.client(Config{Outbox: box, machine: f.machine(3, -wallError/2)}).Close(t.Context()))
			f.wantStored("first", "second", "third")
		})
	}
}

// writeAfterIdleHour stores a write offline, an hour after the last run that read the cluster's clock, and then reboots.
// It returns the outcomes of that write, which has most of its time left, and of one that is late.
func writeAfterIdleHour(t *testing.T, rebootBefore bool) (timely, late error) {
	synctest.Test(t, func(t *testing.T) {
		f, box := newFake(t, nil), new(MemoryOutbox)
		m := f.machine(1, 0)
		c := f.client(Config{Outbox: box, machine: m})
		_, err := c.PublishWrite(t.Context(), dueIn("first", time.Second))
		check(t, err)
		check(t, c.Close(t.Context()))
		time.Sleep(time.Hour)
		if rebootBefore {
			m = f.machine(2, 0)
		}
		brief, long := dueIn("brief", 9*time.Second), dueIn("long", time.Minute)
		brief.Tag, long.Tag = 1, 2
		f.storeOffline(Config{Outbox: box, machine: m}, long, brief)
		c = f.client(Config{Outbox: box, machine: f.machine(3, 0), Recovered: func(w Write, _ Result, err error) {
			if w.Tag == long.Tag {
				timely = err
			} else {
				late = err
			}
		}})
		check(t, c.Close(t.Context()))
	})
	return timely, late
}

func TestTheTimeBetweenTwoRunsOfOneBootShortensNoDeadline(t *testing.T) {
	if timely, late := writeAfterIdleHour(t, false); timely != nil || OutcomeOf(late) != DidNotRun {
		t.Errorf("the timely write ended with %v, and the late one with %v", timely, late)
	}
}

// Nothing has counted the time without power, so the write may be an hour old.
func TestAWriteStoredOfflineBetweenTwoRebootsIsNotCalledLate(t *testing.T) {
	timely, late := writeAfterIdleHour(t, true)
	wantError(t, timely, DidNotRun, ErrTimeUnknown)
	wantError(t, late, DidNotRun, ErrTimeUnknown)
}

func TestDeadlinesOutlastARestartOfAProgramThatNeverReadTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, box := newFake(t, nil), new(MemoryOutbox)
		m := f.machine(1, -time.Hour)
		f.storeOffline(Config{Outbox: box, machine: m}, dueIn("brief", 5*time.Second), dueIn("long", time.Minute))
		f.with(func() { m.wallError = 0 })
		check(t, f.client(Config{Outbox: box, machine: m}).Close(t.Context()))
		f.wantStored("long")

		// After a reboot nothing says how long it was off.
		box = new(MemoryOutbox)
		f.storeOffline(Config{Outbox: box, machine: m}, dueIn("unknown", time.Minute))
		check(t, f.client(Config{Outbox: box, machine: f.machine(2, 0)}).Close(t.Context()))
		f.wantStored("long")
	})
}

func TestPowerCutWhileOneWriteIsGivenUpSparesTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, box := newFake(t, nil), new(MemoryOutbox)
		m := f.machine(1, 0)
		f.set(edgeDown)
		c, left := f.client(Config{Outbox: box, machine: m}), make(chan Snapshot, 1)
		check(t, c.PublishAsync(t.Context(), dueIn("brief", time.Second), func(Result, error) {
			content, _ := box.Load()
			left <- content
		}))
		check(t, c.PublishAsync(t.Context(), dueIn("long", time.Hour), nil))
		box = &MemoryOutbox{content: <-left}
		c.Kill()
		f.set(faults{})
		check(t, f.client(Config{Outbox: box, machine: m}).Close(t.Context()))
		f.wantStored("long")
	})
}

func TestGatewayJudgesAnEdgesCertificateWhateverItsClockSays(t *testing.T) {
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	authority, err := pki.NewAuthority(false)
	check(t, err)
	edgeFor := func(life time.Duration) *pki.Credential {
		edge, err := authority.IssueFor(life, pki.Identity{Name: "edge-0", Role: pki.RoleEdge})
		check(t, err)
		return edge
	}
	shake := func(edge *pki.Credential, config *tls.Config) error {
		near, far := net.Pipe()
		defer near.Close()
		defer far.Close()
		go func() { _ = tls.Server(far, edge.ServerTLS(pki.RoleGateway)).Handshake() }()
		check(t, near.SetDeadline(time.Now().Add(time.Second))) // an alert may find nobody reading
		return tls.Client(near, config).Handshake()
	}
	gateway := issue(t, authority, "gw", pki.RoleGateway)
	at := func(now time.Time) *tls.Config {
		config := gateway.TLSConfig()
		config.Time = func() time.Time { return now }
		return config
	}
	for _, now := range []time.Time{time.Unix(0, 0), time.Now().Add(-2 * day), time.Now().Add(40 * year)} {
		if err := shake(edgeFor(year), at(now)); err != nil {
			t.Errorf("at %v: %v", now, err)
		}
	}
	if _, refused := errors.AsType[*tls.CertificateVerificationError](shake(edgeFor(day), at(time.Now().Add(2*day)))); !refused {
		t.Error("a certificate that has expired was accepted")
	}

	// The gateway sees the same whether its clock is two years ahead, or is right and a thief has the key of an expired edge.
	if _, refused := errors.AsType[*tls.CertificateVerificationError](shake(edgeFor(year), at(time.Now().Add(2*year)))); !refused {
		t.Error("a certificate was accepted that had expired by a clock within the life of the gateway's own")
	}

	// A ticket says that this machine is a year ahead, and another that it is a year behind.
	now := uint32(time.Now().Unix())
	ahead := int32(-year / time.Second)
	gateway.learnTime(seal.NewSender(seal.Pass{Skew: uint32(ahead)}, 1, fillRandom))
	if off := time.Since(gateway.TLSConfig().Time()); (off - year).Abs() > time.Minute {
		t.Errorf("a clock that is a year ahead is corrected by %v", off)
	}
	gateway.learnTime(seal.NewSender(seal.Pass{Skew: uint32(-ahead), End: now + uint32(-ahead)}, 1, fillRandom))
	if shake(edgeFor(day), gateway.TLSConfig()) == nil {
		t.Error("a certificate that has expired by the cluster's time was accepted")
	}
}

// A haltingMachine's program is held up whenever it reads the uptime, before or after it does.
type haltingMachine struct {
	*fakeMachine
	before, after time.Duration
}

func (m *haltingMachine) Uptime() (time.Duration, steady.Boot, bool) {
	time.Sleep(m.before)
	defer time.Sleep(m.after)
	return m.fakeMachine.Uptime()
}

func TestASlowStartStretchesNoStoredDeadline(t *testing.T) {
	const pause = 3 * time.Second
	for name, pauses := range map[string][4]time.Duration{
		"the first run, before":  {pause, 0, 0, 0},
		"the first run, after":   {0, pause, 0, 0},
		"the second run, before": {0, 0, pause, 0},
		"the second run, after":  {0, 0, 0, pause},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, box := newFake(t, nil), new(MemoryOutbox)
				m := f.machine(1, 0)
				f.set(edgeDown)
				c := f.client(Config{Outbox: box, machine: &haltingMachine{m, pauses[0], pauses[1]}})
				late := dueIn("late", time.Minute)
				check(t, c.PublishAsync(t.Context(), late, nil))
				check(t, c.PublishAsync(t.Context(), dueIn("timely", time.Hour), nil))
				check(t, c.Sync(t.Context()))
				c.Kill()

				c = f.client(Config{Outbox: box, machine: &haltingMachine{m, pauses[2], pauses[3]}})
				time.Sleep(time.Until(late.Deadline) + time.Millisecond)
				f.set(faults{})
				c.LinkUp()
				check(t, c.Flush(t.Context()))
				f.wantStored("timely")
			})
		})
	}
}
