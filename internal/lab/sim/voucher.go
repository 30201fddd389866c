package sim

import (
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// This file holds a gateway that writes without asking first to the outcomes of one that asks: a write that it sends
// after a pause or a reboot is never given up unless it has run, or a history was lost. And no write runs on both sides of a salvage.

// A restWatch tells from outside its core when a device's writes go out cold: with no recent word from its session.
type restWatch struct {
	coldAt   time.Duration // from when they would
	received uint64        // frames, other than greetings
	attempt  gateway.Attempt
	cold     []*write
}

// watchRest follows each Poll and its save.
func (d *device) watchRest() {
	r, a, stats, now := &d.rest, d.core.State().Attempt, d.core.Stats(), d.now()
	if a.Nonce != r.attempt.Nonce || a.Session != r.attempt.Session {
		r.cold = nil
	}
	if received := stats.FramesReceived - stats.Connects; received != r.received {
		if r.received = received; r.attempt.Nonce != (wire.Nonce{}) {
			r.coldAt = gateway.Never
		}
	}
	if r.attempt.Numbered == 0 && a.Numbered > 0 && now >= r.coldAt {
		for _, queued := range d.outbox[:min(a.Numbered, len(d.outbox))] {
			r.cold = append(r.cold, queued.Ref.(*write))
		}
		d.w.count("voucher: write sent cold", 1)
	}
	if r.attempt = a; a.Numbered > 0 {
		r.coldAt = gateway.Never
	} else if r.coldAt == gateway.Never {
		r.coldAt = now + session.TakeoverIdle
	}
}

// checkVouched checks any outcome that a device reports.
func (o *oracle) checkVouched(wr *write, out gateway.Outcome) {
	if o.salvaged && out.Status == gateway.Acknowledged && wr.commit != 0 && out.Commit != wr.commit {
		o.w.failf("P7: write %d took effect at %d, and after a salvage again at %d", wr.index, wr.commit, out.Commit)
	}
	rest := &wr.device.rest
	for i, cold := range rest.cold {
		opened := wr.device.cred.byNonce[rest.attempt.Nonce]
		ran := wr.commit != 0 || opened != nil && i < len(opened.replies) // a write that the log refused has run, and its receipt may be gone
		if cold == wr && out.Status == gateway.Unknown && !ran && o.lost == nil {
			o.w.failf("P7: write %d was sent without asking first, and was given up though it never ran", wr.index)
		}
	}
}

// checkNotLate requires that no registration opens a session behind one that its sender had not heard of.
// That session's program may have been told the credential's last tag.
func (o *oracle) checkNotLate(cred *credential, submit *wire.Submit, opened wire.SessionID) {
	if wire.SessionID(submit.Since) < cred.latest {
		o.w.failf("P4: session %d of %s opened with since %d, which is before its session %d", opened, cred.name, submit.Since, cred.latest)
	}
	cred.latest = opened
}

// lendCredential turns a gateway off, has other programs use up its credential's receipts, and then has it write again.
func (w *World) lendCredential() {
	d := pick(w.rand, w.devices[:w.plan.Gateways]...)
	if d.proc.dead {
		return
	}
	d.powerOff()
	w.runPrograms(d, 4, func() {
		if !d.gone {
			w.count("voucher: credential lent", 1)
			d.boot()
			d.write(topics[0])
		}
	})
}

// runPrograms has so many programs write once under a device's credential and leave, one after another.
func (w *World) runPrograms(owner *device, count int, done func()) {
	if count == 0 || owner.gone {
		done()
		return
	}
	owner.cred.shared = true
	program := w.addDevice(owner.cred)
	program.queue(w.oracle.newWrite(program, topics[0]), 0)
	giveUpAt := w.now + 2*session.TakeoverIdle
	var await func()
	await = func() {
		if program.core.Leave(); program.core.Left() || program.gone || w.now > giveUpAt {
			program.vanish()
			w.runPrograms(owner, count-1, done)
		} else {
			w.self.after(50*ms, await)
		}
	}
	await()
}
