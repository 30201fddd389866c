package test

// Each test here is a fault that another system shipped, named for the system.

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestPulsarLowerNumberArrivesLate(t *testing.T) {
	c := start(t, local.Options{})
	g := c.gateway("meter").register(16)
	g.expectReplies(g.insist(g.writes(1, "1", "2", "3")), wire.Applied, wire.Applied, wire.Applied)
	g.write(5, "5", wire.Gap)
	g.write(4, "4", wire.Applied)
	g.retry(5, "5")
	c.expectRecords("meter", "1", "2", "3", "4", "5")
}

func TestPulsarMixedBatch(t *testing.T) {
	c := start(t, local.Options{})
	g := c.gateway("meter").register(16)
	first := g.expectReplies(g.insist(g.writes(1, "1", "2", "3")), wire.Applied, wire.Applied, wire.Applied)
	mixed := g.expectReplies(g.insist(g.writes(3, "3", "4", "5")), wire.Replayed, wire.Applied, wire.Applied)
	g.expectSameReply(mixed[0], first[2])
	c.expectRecords("meter", "1", "2", "3", "4", "5")
}

func TestPulsarWatermarkMovesBeforeTheWriteIsDurable(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	g := c.gateway("meter").register(1)
	c.must(c.EachReplica(func(r *local.Replica) error { return r.StallDisk(true) }))
	g.send(g.writes(1, "reading"))
	g.expectUndecided(300 * time.Millisecond)
	c.must(c.EachReplica((*local.Replica).FailSync))
	c.must(c.EachReplica(func(r *local.Replica) error { return r.StallDisk(false) }))
	g.expectUndecided(300 * time.Millisecond)

	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.ready()
	g.connect(1)
	g.retry(1, "reading")
	c.expectRecords("meter", "reading")
}

func TestNATSInFlightMarkerOutlivesItsLeader(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	g := c.gateway("meter").register(1)
	primary, _ := c.roles()
	heal := c.cut(c.Partition, primary)
	c.must(primary.MuteEdges(true))
	g.send(g.writes(1, "reading"))
	// The edge dies with its copy, so only the old primary ever saw the write.
	g.expectUndecided(20 * time.Millisecond)
	c.must(c.Edges[0].Kill(), c.Edges[0].Start(), primary.MuteEdges(false))
	c.awaitSuccessor(primary)
	heal()
	c.ready()
	_, _, err := c.Admin.Handover(c.ctx(), primary.Index)
	c.must(err)

	g.connect(1)
	g.retry(1, "reading")
	c.expectRecords("meter", "reading")
}

func TestOzoneTransientFailureIsCached(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	g := c.gateway("meter").register(1)
	primary, _ := c.roles()
	heal := c.cut(c.Partition, primary)
	c.must(primary.StallDisk(true))
	g.send(g.writes(1, "reading"))
	c.must(primary.Pause())
	heal()
	c.awaitSuccessor(primary)
	c.must(primary.StallDisk(false), primary.Resume())

	g.connect(1)
	original := g.retry(1, "reading")
	c.ready()
	_, _, err := c.Admin.Handover(c.ctx(), primary.Index)
	c.must(err)
	for edge := range c.Edges {
		g.connect(edge)
		g.expectSameReply(g.write(1, "reading", wire.Replayed), original)
	}
	c.expectRecords("meter", "reading")
}

func TestRatisCacheExpiresBeforeTheRetry(t *testing.T) {
	const lease = 200 * time.Millisecond
	c := start(t, local.Options{Lease: lease})
	g := c.gateway("meter").register(1)
	original := g.write(1, "reading", wire.Applied)
	c.must(c.EachReplica((*local.Replica).Pause))
	g.send(g.writes(1, "reading"))
	g.expectUndecided(10 * lease)
	c.must(c.EachReplica((*local.Replica).Resume))
	g.expectSameReply(g.write(1, "reading", wire.Replayed), original)
	c.expectRecords("meter", "reading")
}

func TestRedpandaClientResendsUnderANewIdentity(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	publisher := c.client("meter", wire.MaxWindow)
	session, err := publisher.Register(c.ctx())
	c.must(err)
	primary, _ := c.roles()
	c.must(primary.MuteEdges(true))

	var payloads []string
	outcomes := make(chan outcome, wire.MaxWindow)
	for n := range wire.MaxWindow {
		payloads = append(payloads, fmt.Sprint(n))
		c.must(publisher.PublishAsync(c.ctx(), client.Write{Topic: "meter", Payload: []byte(payloads[n])},
			func(r client.Result, err error) { outcomes <- outcome{r, err} }))
	}
	c.gateway("meter").awaitApplied(primary.Index, wire.MaxWindow)
	originals := c.Admin.Inspect(c.ctx(), "meter")[primary.Index].Value.Session.Replies
	c.must(primary.Kill(), primary.MuteEdges(false), publisher.Flush(c.ctx()))

	for _, want := range originals {
		if got := <-outcomes; got != (outcome{Result: client.Result{Commit: want.Commit, Offset: want.Offset, Session: session, Request: want.Request}}) {
			t.Errorf("got %+v, and the original reply was %+v", got, want)
		}
	}
	c.must(primary.Start())
	c.expectRecords("meter", payloads...)
}

func TestIggyLeakedSlotsPushOutLiveSessions(t *testing.T) {
	c := start(t, local.Options{Sessions: 2})
	a := c.gateway("a").register(1)
	a.send(a.writes(1, "reading"))
	original := a.awaitApplied(0, 1)
	c.gateway("b").register(1).connect(1)
	for _, name := range []string{"c", "d"} {
		g := c.gateway(name)
		g.send(g.registration(1))
		g.expectUndecided(300 * time.Millisecond)
	}
	a.connect(1)
	a.expectSameReply(a.write(1, "reading", wire.Replayed), original)
	c.expectRecords("a", "reading")
}

func TestNATSExpiryOnLocalClocks(t *testing.T) {
	const lease = 200 * time.Millisecond
	c := start(t, local.Options{Lease: lease})
	g := c.gateway("meter").register(1)
	g.write(1, "reading", wire.Applied)
	c.agree()
	_, backups := c.roles()
	c.must(backups[0].Kill())
	g.write(1, "reading", wire.Replayed)
	time.Sleep(5 * lease)
	c.must(backups[0].Start())
	c.expectRecords("meter", "reading")
}

// askReplica plays an edge that still takes r for the primary of view. It
// returns what r answers within waitingTime.
func (c *cluster) askReplica(r *local.Replica, view uint64, name string, s *wire.Submit) (answers []wire.Answer) {
	conn, err := tls.Dial("tcp", c.Config.Replicas[r.Index].Link, c.issue(pki.EdgeName(9), pki.RoleEdge).ClientTLS(pki.RoleReplica))
	c.must(err)
	defer conn.Close()
	command := wire.Command{Kind: wire.KindSubmit, Key: wire.KeyOf(name), Name: []byte(name), Body: s.AppendBody(nil)}
	for id, probe := range []bool{true, false} {
		batch := wire.Batch{ID: uint64(id + 1), View: view, Probe: probe, Commands: command.Append(nil)}
		_, err = conn.Write(batch.Append(nil))
		c.must(err, conn.SetDeadline(time.Now().Add(waitingTime)))
	}
	for heard := 0; ; heard++ {
		frame, err := wire.ReadFrame(conn, nil, wire.MaxFrame)
		if err != nil && heard == 0 {
			c.must(err)
		} else if err != nil {
			return answers
		}
		if frame.Type() != wire.TypeAnswers {
			continue
		}
		var all wire.Answers
		c.must(all.Decode(frame.Body()))
		if frame, _, err = wire.NextAnswer(all.Frames); frame != nil {
			answers = append(answers, wire.Answer{})
			err = answers[len(answers)-1].Decode(frame.Body())
		}
		c.must(err)
	}
}

func TestTigerBeetleOldPrimaryEvictsAValidClient(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	old, _ := c.roles()
	view := c.status(old).View
	heal := c.cut(c.Partition, old)
	c.awaitSuccessor(old)
	g := c.gateway("meter").register(1)
	for _, a := range c.askReplica(old, view, "meter", g.writes(1, "reading")) {
		if !postponed(a) {
			t.Errorf("the deposed primary answered %+v", a)
		}
	}
	heal()
	g.write(1, "reading", wire.Applied)
	c.expectRecords("meter", "reading")
}

func TestEtcdStalledLeaderRevokesLiveLeases(t *testing.T) {
	const lease = 3 * time.Second
	c := start(t, local.Options{Faults: true, Sessions: 1, Lease: lease})
	g, newcomer := c.gateway("meter").register(1), c.gateway("newcomer")
	stayActive := func() error {
		g.keepAlive()
		newcomer.connect(1)
		newcomer.send(newcomer.registration(1))
		newcomer.expectUndecided(100 * time.Millisecond)
		return nil
	}
	primary, _ := c.roles()
	c.must(primary.StallDisk(true))
	c.throughout(lease*3/2, stayActive)
	c.must(primary.StallDisk(false))
	c.throughout(time.Second, stayActive)
	g.write(1, "still here", wire.Applied)
	c.expectRecords("meter", "still here")
}

func TestEtcdEverythingExpiresTogether(t *testing.T) {
	const slots, lease = 100, 4 * time.Second
	c := start(t, local.Options{Sessions: slots, Lease: lease})
	active := c.gateway("active").register(1)
	for i := range slots - 2 {
		c.gateway(fmt.Sprint("silent-", i)).register(1)
		active.keepAlive()
	}
	priority, err := c.Authority.Issue(pki.Identity{Name: "silent-priority", Role: pki.RoleGateway, Priority: true})
	c.must(err)
	c.gatewayWith(priority, 0).register(1) // the last slot is kept for it
	primary, backups := c.roles()
	c.must(primary.Kill())
	c.throughout(lease+time.Second, func() error { active.keepAlive(); return nil })

	// Every lease has run out, yet each newcomer costs exactly one eviction.
	for i := range 3 {
		before := c.status(backups[0]).Counters.Evictions
		newcomer := c.gateway(fmt.Sprint("newcomer-", i)).register(1)
		newcomer.write(1, "hello", wire.Applied)
		newcomer.awaitApplied(backups[0].Index, 1)
		if s := c.status(backups[0]); s.Status != admin.Normal || s.Sessions != slots || s.Counters.Evictions != before+1 {
			t.Fatalf("%d sessions and %d evictions, want %d and %d", s.Sessions, s.Counters.Evictions, slots, before+1)
		}
	}
	active.write(1, "still here", wire.Applied)
}
