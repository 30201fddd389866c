package session_test

import (
	"testing"
	"time"

	"corvale.example/harrowgate/session"
)

func TestAPriorityCredentialReplacesItsIdleSessionWhileLeasesAreFrozen(t *testing.T) {
	for name, displaced := range map[string]bool{"a live session": false, "a protected receipt": true} {
		t.Run(name, func(t *testing.T) {
			d := upgraded(t, session.Limits{Slots: 1, Lease: time.Minute, Receipts: 64})
			d.SetFrozen(true)
			d.Advance(time.Hour)
			d.ask(1, 1, yield)
			if displaced {
				d.ask(2, 0, yield)
			}
			restart := func(after time.Duration, priority bool) session.Admission {
				d.Advance(time.Hour + after)
				r := session.Registration{Credential: key(1), Nonce: key(999), Since: d.commit, Window: 1, Priority: priority, Tenure: session.Yield}
				return d.Register(d.next(), r)
			}
			if a := restart(session.TakeoverIdle-1, true); a.Decision != session.Busy {
				t.Fatalf("too early: %+v", a)
			}
			if a := restart(session.TakeoverIdle, false); a.Decision != session.Busy {
				t.Fatalf("an ordinary credential, whose requests are kept out of the log: %+v", a)
			}
			if a := restart(session.TakeoverIdle, true); a.Session == 0 {
				t.Fatalf("in time: %+v", a)
			}
		})
	}
}

func TestALapsedPriorityLeaseGivesNoOrdinaryCredentialItsSlot(t *testing.T) {
	const slots, ordinary = 128, 126
	d := upgraded(t, session.Limits{Slots: slots, Lease: 10 * time.Second, Receipts: 1024})
	var ids []session.ID
	for c := range ordinary {
		ids = append(ids, d.ask(c, 1, session.Registration{}).Session)
	}
	d.ask(500, 1, session.Registration{Priority: true})
	d.Advance(5 * time.Second)
	for c, id := range ids {
		d.KeepAlive(d.next(), key(c), id)
	}
	d.Advance(10 * time.Second)
	if a := d.ask(600, 1, session.Registration{}); a.Decision != session.Full || a.RetryAfter != 5*time.Second {
		t.Fatalf("while every ordinary lease is active: %+v", a)
	}
	d.Advance(15 * time.Second)
	if a := d.ask(600, 1, session.Registration{}); a.Decision != session.Opened || d.Stats().Counts.Evicted != 1 {
		t.Fatalf("once they have run out: %+v, with %d evictions", a, d.Stats().Counts.Evicted)
	}
	if d.Expected(key(0), ids[0]) != 0 {
		t.Error("the newcomer did not replace the oldest ordinary lease")
	}
}

// This is why a since that the log has not reached is refused for good, and is not answered with "send it again".
func TestALateCopyOfARegistrationThatWasAheadCanStillOpen(t *testing.T) {
	d := upgraded(t, session.Limits{Slots: 4, Lease: time.Minute, Receipts: 64})
	ahead := session.Registration{Credential: key(1), Nonce: key(999), Since: d.commit + 100, Window: 1, Tenure: session.Yield}
	if a := d.Register(d.next(), ahead); a.Decision != session.SinceAhead {
		t.Fatalf("it was answered %+v", a)
	}
	d.ask(1, 1, yield) // the same write, under a new nonce
	for d.commit < ahead.Since {
		d.ask(2, 0, yield)
	}
	d.Advance(time.Hour)
	if a := d.Register(d.next(), ahead); a.Session == 0 {
		t.Errorf("its late copy was answered %+v", a)
	}
}
