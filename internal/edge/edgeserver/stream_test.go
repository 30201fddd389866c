package edgeserver

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/edge/streamdoor"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func TestFramesMayBeCutAnywhere(t *testing.T) {
	e := startEdge(t)
	g := e.gateway("g")
	payloads := [][]byte{nil, bytes.Repeat([]byte("large"), wire.MaxPayload/5)}
	for range 100 {
		payloads = append(payloads, []byte("small"))
	}
	var frames []byte
	for i, payload := range payloads {
		frames = append(frames, g.writeFrame(wire.RequestNum(i+1), payload)...)
	}
	for size := 1; len(frames) > 0; size += 1 + size/4 {
		n := min(size, len(frames))
		g.send(frames[:n])
		frames = frames[n:]
	}
	for i := range payloads {
		g.expect(wire.RequestNum(i+1), wire.Applied)
	}

	consumer := e.connect(e.credential("c", pki.RoleConsumer))
	consumer.send((&wire.Fetch{ID: 9}).Append(nil))
	var records wire.Delivery
	consumer.receive(wire.TypeDelivery, &records)
	data := records.Data
	for i, payload := range payloads {
		var r wire.Record
		if data = must(r.NextStamped(data)); !bytes.Equal(r.Payload, payload) || string(r.Credential) != "g" || records.ID != 9 {
			t.Fatalf("record %d is not what was written", i)
		}
	}
}

func TestBadBytesAreNamedAndHarmNobodyElse(t *testing.T) {
	e := startEdge(t)
	bystander := e.gateway("bystander")
	for i, test := range []struct {
		name  string
		bytes []byte
		code  wire.ErrorCode
		text  string
	}{
		{"unknown version", []byte{2, 0, 0, 0, 9, 2}, wire.CodeVersion, "version 9"},
		{"oversized, and still coming", append([]byte{0, 0, 0, 1, 1, 2}, make([]byte, 1<<20)...), wire.CodeTooLarge, "limit"},
		{"shorter than a header", []byte{1, 0, 0, 0, 1, 2}, wire.CodeMalformed, "shorter"},
		{"unknown type", []byte{2, 0, 0, 0, 1, 50}, wire.CodeMalformed, "type 50"},
		{"HTTP", []byte("GET / HTTP/1.1\r\n\r\n"), wire.CodeVersion, "version"},
		{"a read by a gateway", (&wire.Fetch{}).Append(nil), wire.CodeForbidden, "role gateway"},
	} {
		p := e.connect(e.credential("bad", pki.RoleGateway))
		p.send(test.bytes)
		var reason wire.Error
		if p.receive(wire.TypeError, &reason); reason.Code != test.code || !strings.Contains(reason.Text, test.text) {
			t.Errorf("%s: got %+v, want code %d and %q", test.name, reason, test.code, test.text)
		}
		requireClosed(t, p)
		bystander.publish(wire.RequestNum(i+1), nil)
	}
}

func TestOnlyClientRolesOfThisClusterAreServed(t *testing.T) {
	e := startEdge(t)
	for _, role := range []pki.Role{pki.RoleEdge, pki.RoleReplica} {
		var reason wire.Error
		e.dial(e.credential("node", role).ClientTLS(pki.RoleEdge)).receive(wire.TypeError, &reason)
		if reason.Code != wire.CodeForbidden || !strings.Contains(reason.Text, "role "+string(role)) {
			t.Errorf("role %s got %+v", role, reason)
		}
	}

	stranger := must(must(pki.NewAuthority(false)).Issue(pki.Identity{Name: "g", Role: pki.RoleGateway}))
	for _, certificate := range []func(*tls.CertificateRequestInfo) (*tls.Certificate, error){
		nil, stranger.ClientTLS(pki.RoleEdge).GetClientCertificate,
	} {
		config := e.credential("g", pki.RoleGateway).ClientTLS(pki.RoleEdge)
		config.GetClientCertificate, config.Certificates = certificate, nil
		if _, err := e.dial(config).Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Errorf("got %v, want an alert about the certificate", err)
		}
	}
}

func TestAnEdgeRefusesAReplicaThatIsNotTheOneConfigured(t *testing.T) {
	c := newCluster(t, 100)
	c.addresses[0], c.addresses[1] = c.addresses[1], c.addresses[0]
	e := c.launch(Options{})
	eventually(t, "replica 2 is heard", func() bool { return e.status().Links > 0 })
	time.Sleep(100 * time.Millisecond)
	if s := e.status(); s.Links != 1 || s.Ready {
		t.Fatalf("%d links, ready: %v", s.Links, s.Ready)
	}
}

func TestAFailoverKeepsTheConnection(t *testing.T) {
	e := startEdge(t)
	g := e.gateway("g")
	e.locked(func() { e.mute = true })
	g.send(g.writeFrame(1, nil))
	eventually(t, "the write is committed", func() (done bool) {
		e.locked(func() { done = e.primary.Logged == 2 })
		return done
	})
	e.locked(func() { e.mute, e.view = false, 1 })
	g.expect(1, wire.Replayed)
	g.publish(2, nil)
}

func TestRevocationCutsLiveConnectionsAndResumption(t *testing.T) {
	e := startEdge(t)
	credential := e.credential("g", pki.RoleGateway)
	config := credential.ClientTLS(pki.RoleEdge)
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	live, caller := e.dial(config), e.web(credential)
	live.receive(wire.TypeGreeting, &live.greeting)
	caller.expect("DELETE", "/v1/sessions/1", "", 200, "closed")

	e.locked(func() { e.primary.Control(broker.AppendRevoke(nil, "g", credential.Issued+1)) })
	requireRevoked := func(p *peer) {
		t.Helper()
		var reason wire.Error
		if p.receive(wire.TypeError, &reason); reason.Code != wire.CodeRevoked {
			t.Fatalf("got %+v", reason)
		}
		requireClosed(t, p)
	}
	requireRevoked(live)
	resumed := e.dial(config)
	if requireRevoked(resumed); !resumed.ConnectionState().DidResume {
		t.Fatal("the second connection did not test resumption")
	}
	eventually(t, "only the admin is connected", func() bool { return e.status().Sockets == 1 })
	e.web(credential).expect("DELETE", "/v1/sessions/1", "", 403, "forbidden")
	e.gateway("g").publish(1, nil) // with a new certificate
}

func TestATLSSessionResumesAtAnotherEdge(t *testing.T) {
	c := newCluster(t, 100)
	config := c.credential("g", pki.RoleGateway, "meters/").ClientTLS(pki.RoleEdge)
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	var p *peer
	for range 2 {
		p = c.start(Options{}).dial(config)
		p.receive(wire.TypeGreeting, &p.greeting)
	}
	if !p.ConnectionState().DidResume {
		t.Fatal("the second edge asked for a full handshake")
	}
	p.register()
	p.send(p.writeFrame(1, nil))
	p.expect(1, wire.Refused) // the ticket carried the certificate's topics
}

func TestStalledHandshakesKeepNobodyOut(t *testing.T) {
	slow.Skip(t)
	for _, options := range []Options{{MaxHandshakes: 4}, {MaxConnections: 8}} {
		e := newCluster(t, 100).start(options)
		for i := range 7 {
			conn := must(net.Dial("tcp", e.binary))
			defer conn.Close()
			if i%2 == 0 {
				must(conn.Write([]byte{22, 3, 1, 1, 0, 1})) // the start of a hello
			}
		}
		time.Sleep(500 * time.Millisecond)
		e.gateway("g").publish(1, nil)
		if s := e.status(); s.EvictedHandshakes == 0 {
			t.Fatalf("no handshake made room: %+v", s)
		}
	}
}

// A slowLink delays the first thing that it reads.
type slowLink struct {
	net.Conn
	delay time.Duration
}

func (l *slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	time.Sleep(l.delay)
	l.delay = 0
	return n, err
}

func TestAStormOnSlowLinksEnds(t *testing.T) {
	slow.Skip(t)
	e := newCluster(t, 100).start(Options{MaxHandshakes: 4})
	var group errgroup.Group
	for i := range 10 {
		config := e.credential(fmt.Sprint("g", i), pki.RoleGateway).ClientTLS(pki.RoleEdge)
		group.Go(func() error {
			conn := tls.Client(&slowLink{must(net.Dial("tcp", e.binary)), 600 * time.Millisecond}, config)
			defer conn.Close()
			_, err := wire.ReadFrame(conn, nil, wire.MaxFrame)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestAtTheConnectionLimitNewcomersAreRefusedPromptly(t *testing.T) {
	e := newCluster(t, 100).start(Options{MaxConnections: 3})
	stays, leaves := e.gateway("stays"), e.gateway("leaves")
	if conn, err := net.Dial("tcp", e.binary); err == nil { // the reset may beat connect's return
		defer conn.Close()
		requireClosed(t, conn)
	}
	stays.publish(1, nil)

	_ = leaves.Close()
	eventually(t, "there is room", func() bool { s := e.status(); return s.Sockets == 2 && s.RefusedSockets == 1 })
	e.gateway("newcomer").publish(1, nil)
}

func TestAGatewayThatNeverReadsIsDroppedAndSlowsNobody(t *testing.T) {
	e := startEdge(t)
	var others []*peer // enough that one shares its outlet
	for i := range streamdoor.OutletCount {
		others = append(others, e.gateway(string(rune('a'+i))))
	}
	deaf := e.gateway("deaf")
	_ = deaf.NetConn().(*net.TCPConn).SetReadBuffer(1)
	_ = deaf.SetWriteDeadline(time.Time{})
	connected := e.status().Connections
	for n, round := wire.RequestNum(1), wire.RequestNum(1); e.status().Connections == connected; round++ {
		if round > 10000 {
			t.Fatal("the edge keeps answers without limit")
		}
		var frames []byte
		for range 128 {
			frames = append(frames, deaf.writeFrame(n, nil)...)
			n++
		}
		_, _ = deaf.Write(frames)
		for _, other := range others {
			other.publish(round, nil)
		}
	}
}

func TestAConsumerThatStallsSlowsNobodyAndLosesNothing(t *testing.T) {
	e := startEdge(t)
	g := e.gateway("g")
	for n := range wire.RequestNum(8) {
		g.publish(n+1, make([]byte, wire.MaxPayload))
	}
	const consumers, answers = 3, 2
	var stalled []*peer
	for range consumers {
		p := e.connect(e.credential("stalled", pki.RoleConsumer))
		_ = p.NetConn().(*net.TCPConn).SetReadBuffer(64 << 10)
		p.send((&wire.Fetch{Ahead: wire.Unasked}).Append(nil))
		stalled = append(stalled, p)
	}
	eventually(t, "the reads are under way", func() bool { return e.status().Reads == consumers })

	g.publish(9, nil)
	var records wire.Delivery
	lively := e.connect(e.credential("lively", pki.RoleConsumer))
	lively.send((&wire.Fetch{Limit: 1}).Append(nil))
	if lively.receive(wire.TypeDelivery, &records); records.Count != 1 {
		t.Fatalf("the lively consumer got %v and %d records", records.Result, records.Count)
	}
	for range answers {
		if stalled[0].receive(wire.TypeDelivery, &records); records.Count < 4 {
			t.Fatalf("the stalled consumer got %v and %d records", records.Result, records.Count)
		}
	}
}

func TestAFollowerIsSentEverythingInOrder(t *testing.T) {
	e := startEdge(t)
	g := e.gateway("g")
	const written = 40
	for n := range wire.RequestNum(written) {
		g.publish(n+1, make([]byte, n<<12))
	}
	// All are slow to begin with.
	var followers []*peer
	for i := range 18 {
		p := e.connect(e.credential("c", pki.RoleConsumer))
		_ = p.NetConn().(*net.TCPConn).SetReadBuffer(64 << 10)
		p.send((&wire.Fetch{ID: 7, Ahead: wire.Unasked, Limit: uint32(i % 2 * 3)}).Append(nil))
		followers = append(followers, p)
	}
	for _, p := range followers {
		var records wire.Delivery
		var r wire.Record
		id, offset := uint64(7), uint64(0)
		for more := true; more; more = records.More() {
			if p.receive(wire.TypeDelivery, &records); records.ID != id {
				t.Fatalf("answer %d came in place of %d", records.ID, id)
			}
			for data := records.Data; len(data) > 0; offset++ {
				if data = must(r.NextStamped(data)); r.Offset != offset {
					t.Fatalf("offset %d came in place of %d", r.Offset, offset)
				}
			}
			id++
		}
		if offset != written {
			t.Fatalf("%d records, then %v", offset, records.Result)
		}
		p.send((&wire.Ping{}).Append(nil))
		p.receive(wire.TypePong, new(wire.Pong)) // and nothing before it
	}
}

func TestAnAnswerCutShortLeavesNoGapInAFollow(t *testing.T) {
	e := startEdge(t)
	g := e.gateway("g")
	for n := range wire.RequestNum(10) {
		g.publish(n+1, []byte("reading"))
	}
	const cut = 4
	e.locked(func() { e.cutRead = cut })
	p := e.connect(e.credential("c", pki.RoleConsumer))
	p.send((&wire.Fetch{ID: 1, Ahead: wire.Unasked, Limit: 1}).Append(nil))
	var records wire.Delivery
	var r wire.Record
	for offset := range uint64(10) {
		if p.receive(wire.TypeDelivery, &records); records.ID != offset+1 || records.Count != 1 {
			t.Fatalf("answer %d is %+v", offset+1, records)
		}
		if must(r.NextStamped(records.Data)); r.Offset != offset {
			t.Fatalf("offset %d came in place of %d", r.Offset, offset)
		}
	}
	e.locked(func() {
		if e.fetches <= 10 {
			t.Errorf("no answer was cut short in %d", e.fetches)
		}
	})
}

func TestABusyPortIsNamed(t *testing.T) {
	e := startEdge(t)
	cfg := e.edgeConfig()
	cfg.Listen.HTTPS = e.https
	if err := Run(t.Context(), cfg, Options{}); err == nil || !strings.Contains(err.Error(), e.https) {
		t.Fatalf("got %v", err)
	}
}

// A corked connection holds back what follows the client's hello.
type corked struct {
	net.Conn
	writes int
	held   []byte
}

func (c *corked) Write(p []byte) (int, error) {
	if c.writes++; c.writes == 1 {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	return len(p), nil
}

func TestAFrameInTheHandshakesLastPacketIsRead(t *testing.T) {
	e := startEdge(t)
	tcp := &corked{Conn: must(net.Dial("tcp", e.binary))}
	defer tcp.Close()
	p := &peer{t: t, Conn: tls.Client(tcp, e.credential("g", pki.RoleGateway).ClientTLS(pki.RoleEdge))}
	p.send((&wire.Ping{Token: 7}).Append(nil))
	must(tcp.Conn.Write(tcp.held))
	p.receive(wire.TypeGreeting, &p.greeting)
	p.receive(wire.TypePong, new(wire.Pong))
}

func TestFramesJustBeforeAHangUpStillRun(t *testing.T) {
	e := startEdge(t)
	const gateways = 100
	var group sync.WaitGroup
	for i := range gateways {
		g := e.gateway(fmt.Sprint("g", i))
		group.Go(func() {
			g.publish(1, nil)
			g.send(append(g.writeFrame(2, make([]byte, i<<10)), (&wire.Close{Session: g.session, Quiet: true}).Append(nil)...))
			_ = g.NetConn().Close()
		})
	}
	group.Wait()
	eventually(t, "every write ran, and every session and socket is closed", func() (done bool) {
		e.locked(func() { done = e.primary.Broker.Admission().Sessions == 0 })
		s := e.status()
		return done && s.Applied == 2*gateways && s.Sockets == 1
	})
}
