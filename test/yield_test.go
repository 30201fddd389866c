package test

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestHoldersOfEverySlotDelayOnlyThoseWhoWantALease(t *testing.T) {
	const slots = 64
	c := start(t, local.Options{Replicas: 3, Sessions: slots, Lease: time.Hour})
	var holders []*gateway
	for i := range slots - 1 {
		holders = append(holders, c.gateway(fmt.Sprint("holder-", i)).register(1))
	}
	waiter := c.gateway("waiter")
	waiter.expectResult(waiter.ask(waiter.registration(1)), wire.RetryLater)

	// No priority credential has been seen yet, and the last slot is kept for one.
	valve, err := c.Authority.Issue(pki.Identity{Name: "valve", Role: pki.RoleGateway, Priority: true})
	c.must(err)
	holders = append(holders, c.gatewayWith(valve, 0).register(1))

	meter := c.client("meter", 4)
	for _, reading := range argv("one two three") {
		_, err := meter.Publish(c.ctx(), "meter", []byte(reading))
		c.must(err)
	}
	c.expectRecords("meter", "one", "two", "three")
	for _, holder := range holders {
		holder.keepAlive()
	}
	if s := c.agree(); s.Sessions != slots || s.Counters.Evictions != 0 || s.Counters.Slotless < 3 {
		t.Errorf("%d sessions after %+v", s.Sessions, s.Counters)
	}

	holders[0].write(1, "not idle", wire.Applied)
	c.statusSays("64 leased, 0 lapsed, 0 yielded")
	c.command(argv("session list --limit 2"), "holder-1 ", "holder-2 ", "62 more")
	if idle := commandJSON[admin.Holders](c, argv("session list --idle 1h")...); idle.Count != 0 {
		t.Errorf("%+v", idle)
	}
	c.commandFails(argv("session list --limit 0"), "from 1 to")
}

func TestALostAnswerOutlivesItsSessionAndThePrimary(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Sessions: 1})
	meter := c.gateway("meter")
	visit := meter.registration(2)
	visit.Tenure, visit.First, visit.Writes = wire.Yield, 1, meter.writes(1, "one", "two").Writes
	first := meter.insist(visit)
	meter.expectReplies(first, wire.Applied, wire.Applied)
	c.gateway("other").register(1)
	c.command(argv(fmt.Sprint("credential inspect meter --request 1 --session ", first.Session)), fmt.Sprint("at commit ", first.Replies[0].Commit))

	primary, _ := c.roles()
	c.must(primary.Kill())
	c.awaitSuccessor(primary)
	meter.connectSpeaking(0, []string{wire.ALPN})
	again := meter.insist(visit)
	meter.expectResult(again, wire.Stale)
	for i, reply := range meter.expectReplies(again, wire.AlreadyApplied, wire.AlreadyApplied) {
		meter.expectSameReply(reply, first.Replies[i])
	}
}
