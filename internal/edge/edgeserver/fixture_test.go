package edgeserver

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// patience bounds every wait in these tests. None depends on being quick.
const patience = 20 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// A cluster is three link listeners in front of one state machine.
type cluster struct {
	t         testing.TB
	authority *pki.Authority
	ticketKey config.TicketKey
	addresses []string

	mu      sync.Mutex
	primary *standin.Primary
	view    uint64
	mute    bool   // commit batches, but answer none
	cutRead uint64 // the link of the fetch with this number ends in the middle of its answer
	fetches uint64
	keys    []*seal.Ring  // that each replica hands out, if any
	lead    time.Duration // of the clock, which is this machine's, over the date
}

func newCluster(t testing.TB, slots int) *cluster {
	c := &cluster{t: t, authority: must(pki.NewAuthority(false)), primary: standin.NewPrimary(slots), ticketKey: config.TicketKey{1}}
	for index := range 3 {
		replica := c.issue(pki.Identity{Name: pki.ReplicaName(index), Role: pki.RoleReplica})
		config := replica.ServerTLS(pki.RoleEdge)
		config.DynamicRecordSizingDisabled = true
		l := must(tls.Listen("tcp", "127.0.0.1:0", config))
		t.Cleanup(func() { _ = l.Close() })
		c.locked(func() { c.addresses = append(c.addresses, l.Addr().String()) })
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				go c.serveLink(conn, index)
			}
		}()
	}
	return c
}

func (c *cluster) issue(id pki.Identity) *pki.Credential {
	return must(c.authority.Issue(id, "127.0.0.1"))
}

func (c *cluster) credential(name string, role pki.Role, topics ...string) *pki.Credential {
	return c.issue(pki.Identity{Name: name, Role: role, Topics: topics})
}

func (c *cluster) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) state(index int) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	revoked, state := c.primary.Revoked(), c.primary.State(c.view)
	state.Replicas, state.Lead = uint8(len(c.addresses)), c.lead.Milliseconds()
	state.Primary = index == int(c.view%3)
	return state.Append(revoked.Append(nil))
}

func (c *cluster) serveLink(conn net.Conn, index int) {
	defer conn.Close()
	states, stopStates := context.WithCancel(context.Background())
	defer stopStates()
	go func() {
		for ; states.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = conn.Write(c.state(index))
		}
	}()
	reader := bufio.NewReaderSize(conn, 64<<10)
	var frame wire.Frame
	var reply []byte
	var watched prefixes.Set
	var err error
	for err == nil {
		if frame, err = wire.ReadFrame(reader, frame, wire.MaxFrame); err != nil {
			return
		}
		var batch wire.Batch
		var read logread.Query
		var tail wire.Tail
		var watch wire.Watch
		switch reply = reply[:0]; {
		case frame.Type() == wire.TypeTicketKeys && c.keys != nil:
			c.locked(func() { reply = c.keys[index].Append(reply) })
		case frame.Type() == wire.TypeBatch && batch.Decode(frame.Body()) == nil:
			if reply = c.answer(reply, &batch); batch.Control {
				reply = append(c.state(index), reply...) // as a replica does when positions come and go
			}
		case frame.Type() == wire.TypePing, frame.Type() == wire.TypeClock, frame.Type() == wire.TypeDemand, frame.Type() == wire.TypeTurn, frame.Type() == wire.TypeStranded:
		case frame.Type() == wire.TypePathTest:
			reply = (&wire.PathReport{Answers: true, Padded: len(frame) > wire.PathPadding}).Append(reply)
		case frame.Type() == wire.TypeTicketKeys, frame.Type() == wire.TypeLockedKeys, frame.Type() == wire.TypeArchiveLock:
		case frame.Type() == wire.TypeWatch && watch.Decode(frame.Body()) == nil:
			if stopStates(); watch.Remove {
				watched.Delete(string(watch.Prefix))
			} else {
				watched.Put(string(watch.Prefix), struct{}{})
			}
		case frame.Type() == wire.TypeTail && tail.Decode(frame.Body()) == nil:
			read.ID, read.After, read.Set = tail.ID, tail.After, &watched
			time.Sleep(2 * time.Millisecond)
			reply = c.read(&read)
		case frame.Type() == wire.TypeFetch && read.Decode(frame.Body()) == nil:
			stopStates()
			reply = c.read(&read)
			var cut bool
			if c.locked(func() { c.fetches++; cut = c.fetches == c.cutRead }); cut {
				_, _ = conn.Write(reply[:len(reply)-1])
				return
			}
		default:
			c.t.Errorf("the edge sent a bad frame of type %d", frame.Type())
		}
		_, err = conn.Write(reply)
	}
}

func (c *cluster) answer(dst []byte, batch *wire.Batch) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if batch.View != c.view {
		return dst
	}
	if answers := must(c.primary.Answer(dst, batch)); !c.mute {
		return answers
	}
	return dst
}

func (c *cluster) read(read *logread.Query) []byte {
	for deadline := time.Now().Add(time.Duration(read.Wait) * time.Millisecond); ; time.Sleep(time.Millisecond) {
		if _ = c.primary.Serve(read); read.Answer.Count > 0 || !time.Now().Before(deadline) {
			return read.Frame
		}
	}
}

// A running is an edge in this process.
type running struct {
	*cluster
	binary, https string
	admin         *web
}

func (c *cluster) edgeConfig() config.Edge {
	return config.Edge{
		Dir:     c.t.TempDir(),
		Cluster: c.authority.Cluster(), Replicas: c.addresses, TicketKey: c.ticketKey,
		Credential: c.credential(pki.EdgeName(0), pki.RoleEdge),
		Listen:     config.EdgeAddresses{Binary: "127.0.0.1:0", HTTPS: "127.0.0.1:0"},
	}
}

// launch starts an edge that the test's end stops.
func (c *cluster) launch(options Options) *running {
	e := &running{cluster: c}
	listening, stopped := make(chan struct{}), make(chan error)
	options.Listening = func(binary, https net.Addr) {
		e.binary, e.https = binary.String(), https.String()
		close(listening)
	}
	go func() { stopped <- Run(c.t.Context(), c.edgeConfig(), options) }()
	select {
	case err := <-stopped:
		c.t.Fatal(err)
	case <-listening:
	}
	c.t.Cleanup(func() {
		select {
		case err := <-stopped:
			if err != nil {
				c.t.Error(err)
			}
		case <-time.After(patience):
			c.t.Error("the edge did not stop")
		}
	})
	e.admin = e.web(c.credential(pki.AdminName, pki.RoleAdmin))
	return e
}

func (c *cluster) start(options Options) *running {
	e := c.launch(options)
	eventually(c.t, "the edge is ready", func() bool { s := e.status(); return s.Ready && s.Links == len(c.addresses) })
	return e
}

func startEdge(t testing.TB) *running { return newCluster(t, 100).start(Options{}) }

// A peer speaks the binary protocol.
type peer struct {
	t testing.TB
	*tls.Conn
	greeting wire.Greeting
	session  wire.SessionID
}

func (e *running) dial(config *tls.Config) *peer {
	e.t.Helper()
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", e.binary, config)
	if err != nil {
		e.t.Fatal(err)
	}
	e.t.Cleanup(func() { _ = conn.NetConn().Close() })
	return &peer{t: e.t, Conn: conn}
}

func (e *running) connect(credential *pki.Credential) *peer {
	e.t.Helper()
	p := e.dial(credential.ClientTLS(pki.RoleEdge))
	p.receive(wire.TypeGreeting, &p.greeting)
	return p
}

// gateway returns a peer that holds a session.
func (e *running) gateway(name string) *peer {
	e.t.Helper()
	p := e.connect(e.credential(name, pki.RoleGateway))
	p.register()
	return p
}

func (p *peer) register() {
	p.t.Helper()
	m := wire.Submit{Since: p.greeting.Commit, Window: wire.MaxWindow}
	_, _ = rand.Read(m.Nonce[:])
	p.send(m.Append(nil))
	var a wire.Answer
	if p.receive(wire.TypeAnswer, &a); a.Result != wire.Registered {
		p.t.Fatalf("the registration got %v", a.Result)
	}
	p.session = a.Session
}

func (p *peer) send(frames []byte) {
	p.t.Helper()
	_ = p.SetWriteDeadline(time.Now().Add(patience))
	if _, err := p.Write(frames); err != nil {
		p.t.Fatal(err)
	}
}

func (p *peer) receive(want wire.Type, into interface{ Decode([]byte) error }) {
	p.t.Helper()
	_ = p.SetReadDeadline(time.Now().Add(patience))
	frame, err := wire.ReadFrame(p, nil, wire.MaxFrame)
	if err != nil {
		p.t.Fatal(err)
	}
	if frame.Type() != want || into.Decode(frame.Body()) != nil {
		p.t.Fatalf("got a frame of type %d, want %d: %.200q", frame.Type(), want, frame.Body())
	}
}

func (p *peer) writeFrame(n wire.RequestNum, payload []byte) []byte {
	topic := []byte("t")
	w := wire.Write{Checksum: wire.Checksum(topic, payload), Topic: topic, Payload: payload}
	return (&wire.Submit{Session: p.session, First: n, Writes: []wire.Write{w}}).Append(nil)
}

func (p *peer) expect(n wire.RequestNum, want wire.Result) {
	p.t.Helper()
	var a wire.Answer
	if p.receive(wire.TypeAnswer, &a); a.First != n || len(a.Replies) != 1 || a.Replies[0].Result != want {
		p.t.Fatalf("got %+v, want %v for request %d", a, want, n)
	}
}

func (p *peer) publish(n wire.RequestNum, payload []byte) {
	p.t.Helper()
	p.send(p.writeFrame(n, payload))
	p.expect(n, wire.Applied)
}

// requireClosed reads until the edge ends the connection.
func requireClosed(t testing.TB, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection is still open")
	}
}
