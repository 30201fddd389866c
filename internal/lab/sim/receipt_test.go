package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/broker"
)

func TestATableThatFillsAndForgetsUnderFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	run, _ := Focused("receipts")
	sum := Sweep(run, 1, 100, 1)
	for _, failure := range sum.Failures {
		t.Fatalf("with -focus receipts, seed %d: %v", failure.Seed, failure.Err)
	}
	for _, path := range []string{"receipt forgotten beside a protected one", "one-off write, guessed true", "one-off write, guessed false"} {
		if sum.Paths["table: "+path] == 0 {
			t.Errorf("no seed met this: %s", path)
		}
	}
}

// In format 7 only a credential's newest receipt keeps replies. Random faults hardly ever leave a gateway with the older one.
func TestAGatewayLearnsFromItsOlderReceiptThatAWriteRan(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.UpgradeBy = year
	w := script(t, p, func(w *World, _ []*machine) {
		d := w.devices[0]
		unanswered := d.write(topics[0])
		w.until("the write ran", func() bool { return unanswered.commit != 0 })
		d.powerOff()

		d.cred.shared = true
		clone := w.addDevice(d.cred)
		later := clone.write(topics[0])
		w.until("the clone's write was acknowledged", func() bool { return later.told })
		clone.vanish()
		w.command(broker.AppendEndSession(nil, d.cred.name, 0))
		w.until("the clone's session had ended", func() bool { return d.cred.live == nil })

		d.boot()
		w.until("the gateway knew its outcome", func() bool { return unanswered.told })
	})
	if got := w.Paths["write: known by receipt"]; got != 1 {
		t.Errorf("%d writes were known by a receipt alone", got)
	}
}

// Seeds are too short for one program to take a credential over from another, and for that one to return.
func TestAGatewayGetsItsReplyThoughOtherProgramsHaveUsedItsCredential(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Leasing, p.Limits.Receipts, p.Limits.Lease = 0, ampleReceipts, time.Minute
	script(t, p, func(w *World, _ []*machine) {
		d := w.devices[1]
		wr := w.loseAnswer(d)
		w.otherPrograms(d, 3)
		d.boot()
		w.expectOutcome(wr, gateway.Acknowledged)
		w.expect(w.Paths["table: replies from a session that another has ousted"] > 0, "it asked within a lease")
	})
}

// Every answer is lost for several leases, while more gateways come and go than there are receipts.
func TestAYieldedSessionsRepliesLastWhileItsGatewayKeepsAsking(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Leasing, p.Limits.Sessions, p.Limits.Receipts, p.Limits.Lease = 0, 1, 8, 4*time.Second
	script(t, p, func(w *World, _ []*machine) {
		d := w.devices[1]
		wr := w.loseAnswer(d)
		for round := range 5 {
			next := w.now + 3*time.Second
			for i := range 12 {
				other := w.addDevice(w.oracle.addCredential(10 + 12*round + i))
				other.put()
				w.until("it had left", func() bool { other.core.Leave(); other.drive(); return other.core.Left() })
				other.vanish()
			}
			w.runFor(max(0, next-w.now))
			asked := w.Paths["table: replies from a protected receipt"]
			d.boot()
			w.until("it had asked", func() bool { return w.Paths["table: replies from a protected receipt"] > asked })
			d.powerOff()
		}
		d.boot()
		w.expectOutcome(wr, gateway.Acknowledged)
	})
}
