package broker

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// share stores a member's shared subscription with the shares that it keeps, and returns its deal.
func (e *mqttEdge) share(keeps uint8) wire.MQTTDeal {
	e.t.Helper()
	list := []wire.MQTTSubscription{{Filter: "$share/g/a/#", Deal: wire.MQTTDeal{Held: keeps}}}
	if err := e.Decode(e.answered(e.t, e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: list})).MQTT); err != nil {
		e.t.Fatal(err)
	}
	e.requireRestartChangesNothing(e.t)
	return e.Subscriptions[0].Deal
}

func TestAShareMovesOnlyOnceItsMemberHasGivenItUpOrIsGone(t *testing.T) {
	p := mqttPrimary5()
	member := func(client uint64) *mqttEdge {
		return p.dial(t, "workers", wire.MQTTCommand{Client: client, Persistent: true, Lease: client}).log(wire.Registered)
	}
	expect := func(got wire.MQTTDeal, held, due uint8) {
		t.Helper()
		if got != (wire.MQTTDeal{Held: held, Due: due}) {
			t.Fatalf("the deal is %08b, not %08b and %08b", got, held, due)
		}
	}
	first, second := member(1), member(2)
	expect(first.share(0), 0xff, 0xff)
	expect(second.share(0xff), 0, 0xaa)
	expect(first.share(0x57), 0x57, 0x55)
	expect(second.share(0), 0xa8, 0xaa)

	p.answered(t, &wire.Command{Kind: wire.KindMQTTLease, Body: (&wire.MQTTRenewal{Lease: 1, Resigns: true}).Append(nil)})
	expect(second.share(0xa8), 0xff, 0xff)

	p.commitEntry((&wire.Command{Kind: kindDisown}).Append(nil))
	expect(member(3).share(0), 0xff, 0xff)
}

// Otherwise nobody reads its shares, and their records keep the disk full for good.
func TestAMemberThatMissedAnAnswerLearnsItsSharesOnAFullDisk(t *testing.T) {
	testAMembersCheckOnAFullDisk(t, false)
}

func TestAMemberReadsOnWhileANewDealWaitsForRoom(t *testing.T) { testAMembersCheckOnAFullDisk(t, true) }

func testAMembersCheckOnAFullDisk(t *testing.T, joined bool) {
	p := mqttPrimary5()
	member := p.dial(t, "workers", wire.MQTTCommand{Client: 1, Persistent: true, Lease: 1}).log(wire.Registered)
	dealt := member.share(0)
	if joined {
		p.dial(t, "workers", wire.MQTTCommand{Client: 2, Persistent: true, Lease: 1}).log(wire.Registered).share(0)
	}
	p.commitEntry(AppendFull(nil, true))
	check := member.check(wire.MQTTCommand{Client: 1, Persistent: true}).Append(nil)
	if use := p.Appraise(check, 0)[0].Use; (use != NoUse) != joined {
		t.Errorf("logging its check has use %d", use)
	}

	var a wire.Answer
	if err := a.Decode(wire.Frame(p.Peek(nil, check)).Body()); err != nil || a.Result != wire.OK {
		t.Fatalf("its check is answered %v: %v", a.Result, err)
	}
	var told wire.MQTTSession
	if err := told.Decode(a.MQTT); err != nil || len(told.Subscriptions) != 1 || told.Subscriptions[0].Deal != dealt {
		t.Errorf("it has been dealt %08b, and is told %+v: %v", dealt, told.Subscriptions, err)
	}
}

// BenchmarkEndingADeadEdgesConnections shows what each entry has to wait for, after an edge with 200,000 wills has gone.
func BenchmarkEndingADeadEdgesConnections(b *testing.B) {
	for b.Loop() {
		p := mqttPrimary(1 << 20)
		p.head.Format = uint8(wire.Format5)
		part := (&wire.MQTTCommand{Client: 1, Persistent: true, Expiry: 600, Lease: 1, Will: (&wire.MQTTWill{Topic: []byte("t")}).Append(nil)}).Append(nil)
		for i := range 200_000 {
			cmd := wire.Command{Name: fmt.Append(nil, i), Heard: p.entry.Commit, Gateway: true}
			cmd.Pack(&wire.Submit{Nonce: wire.Nonce{1}, Since: p.entry.Commit, Window: wire.MaxWindow, Tenure: wire.Yield, MQTT: part}, nil)
			p.commitEntry(cmd.Append(nil))
		}
		began, entries := time.Now(), 1
		p.commitEntry((&wire.Command{Kind: wire.KindMQTTLease, Body: (&wire.MQTTRenewal{Lease: 1, Resigns: true}).Append(nil)}).Append(nil))
		for ; p.SweepingMQTT(); entries++ {
			p.commitEntry(nil)
		}
		b.ReportMetric(float64(entries), "entries")
		b.ReportMetric(float64(time.Since(began).Microseconds())/float64(entries), "µs/entry")
	}
}
