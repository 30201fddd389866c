package test

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestCommittedButUnansweredWriteGetsItsOriginalReply(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	g := c.gateway("valve").register(1)
	primary, _ := c.roles()

	c.must(primary.MuteEdges(true))
	g.send(g.writes(1, "open"))
	original := g.awaitApplied(primary.Index, 1)
	c.must(primary.Kill(), primary.MuteEdges(false))

	// The edge resubmits by itself, so the gateway sees only a slow answer.
	g.expectSameReply(g.expectReplies(g.settle(g.writes(1, "open"), g.answer()), wire.Replayed)[0], original)
	g.connect(1)
	g.expectSameReply(g.write(1, "open", wire.Replayed), original)
	c.must(primary.Start())
	c.expectRecords("valve", "open")
}

func TestEveryReplicaReportsTheSameSession(t *testing.T) {
	c := start(t, local.Options{})
	g := c.gateway("meter")
	registration := g.registration(4)
	a := g.insist(registration)
	g.expectResult(a, wire.Registered)

	primary, _ := c.roles()
	c.must(primary.Kill())
	if again := g.insist(registration); again.Result != wire.Registered || again.Session != a.Session {
		t.Fatalf("the repeated registration got %+v, and the first got %+v", again, a)
	}
	c.must(primary.Start())
	c.ready()
	c.agree()
	for i, seen := range c.Admin.Inspect(c.ctx(), "meter") {
		if seen.Err != nil || seen.Value.Session == nil || wire.SessionID(seen.Value.Session.Number) != a.Session {
			t.Errorf("replica %d reports %+v, want session %d", i, seen, a.Session)
		}
	}
}

func TestEveryAnswerToARequest(t *testing.T) {
	c := startCalm(t, local.Options{})
	g := c.gateway("meter", "meter").register(2)

	g.write(1, "one", wire.Applied)
	two := g.write(2, "two", wire.Applied)
	three := g.write(3, "three", wire.Applied)
	g.expectSameReply(g.write(3, "three", wire.Replayed), three)
	g.expectSameReply(g.write(2, "two", wire.AlreadyApplied), two)
	g.write(3, "other", wire.Conflict)
	g.write(2, "other", wire.Conflict)
	g.write(1, "one", wire.Stale)

	early := g.insist(g.writes(5, "early"))
	if g.expectReplies(early, wire.Gap); early.Next != 4 {
		t.Fatalf("the gap names request %d, want 4", early.Next)
	}

	outside := g.writes(4, "outside")
	w := &outside.Writes[0]
	w.Topic = []byte("valves/7")
	w.Checksum = wire.Checksum(w.Topic, w.Payload)
	refused := g.expectReplies(g.insist(outside), wire.Refused)[0]
	g.expectSameReply(g.expectReplies(g.insist(outside), wire.Refused)[0], refused)
	g.write(5, "five", wire.Applied)

	g.expectResult(g.insist(&wire.Close{Session: g.session}), wire.Closed)
	ended := g.insist(g.writes(6, "six"))
	g.expectResult(ended, wire.SessionEnded)
	if r := ended.Receipt; !ended.Known || r.Session != g.session || r.Through != 5 || r.Refused != 0b10 {
		t.Fatalf("got %+v, want a receipt through request 5 that shows 4 refused", ended)
	}
	c.expectRecords("", "one", "two", "three", "five")
}

func TestFullTableRefusesAndEvictsNobodyActive(t *testing.T) {
	const lease = 3 * time.Second
	c := startCalm(t, local.Options{Sessions: 2, Lease: lease})
	writer, idler := c.gateway("writer").register(1), c.gateway("idler").register(1)
	newcomers := []*gateway{c.gateway("new-1"), c.gateway("new-2"), c.gateway("new-3")}

	n := uint64(0)
	c.throughout(lease*3/2, func() error {
		n++
		writer.write(n, "reading", wire.Applied)
		idler.keepAlive()
		g := newcomers[n%3]
		g.connect(int(n % 2))
		g.send(g.registration(1))
		g.expectUndecided(100 * time.Millisecond)
		return nil
	})
	writer.write(n, "reading", wire.Replayed)
	idler.write(1, "still here", wire.Applied)
	if s := c.agree(); s.Sessions != 2 || s.Counters.Evictions != 0 {
		t.Fatalf("%d sessions and %d evictions, want 2 and none", s.Sessions, s.Counters.Evictions)
	}
}

func TestEvictedSessionIsRejectedWithItsReceipt(t *testing.T) {
	c := startCalm(t, local.Options{Sessions: 1, Lease: 500 * time.Millisecond})
	quiet := c.gateway("quiet").register(1)
	quiet.write(1, "once", wire.Applied)
	c.gateway("newcomer").register(1)

	for n, payload := range []string{"once", "never"} {
		a := quiet.insist(quiet.writes(wire.RequestNum(n+1), payload))
		if quiet.expectResult(a, wire.SessionEnded); !a.Known || a.Receipt.Through != 1 {
			t.Fatalf("got %+v, want a receipt through request 1", a)
		}
	}
	c.expectRecords("quiet", "once")
}

func TestThreeReplicasSurviveTheLossOfEach(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Faults: true})
	l := c.startLoad(lightTraffic)
	for _, lose := range []func(*local.Replica) error{(*local.Replica).Kill, (*local.Replica).PowerLoss} {
		l.progress()
		primary, _ := c.roles()
		c.must(lose(primary))
		c.awaitSuccessor(primary)
		l.progress()
		c.must(primary.Start())
		c.ready()
	}
	primary, _ := c.roles()
	c.must(primary.Kill(), primary.Replace(c.ctx()))
	c.ready()
	c.must(c.EachReplica((*local.Replica).PowerLoss), c.EachReplica((*local.Replica).Start))
	l.progress()
	l.finish()
}
