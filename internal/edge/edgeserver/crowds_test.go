package edgeserver

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// hoard opens connections for as long as the edge takes them, and sends first on each.
func (e *running) hoard(address string, credential *pki.Credential, first string, most int) {
	for range most {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", address, credential.ClientTLS(pki.RoleEdge))
		if err != nil {
			return
		}
		e.t.Cleanup(func() { _ = conn.NetConn().Close() })
		_, _ = io.WriteString(conn, first)
	}
}

func TestNoCertificateCanHoldAllOfAnEdgesSockets(t *testing.T) {
	const limit = 40
	for _, test := range []struct {
		name    string
		role    pki.Role
		revoked bool
		binary  bool
		first   string
	}{
		{name: "revoked and silent", role: pki.RoleGateway, revoked: true},
		{name: "revoked and calling", role: pki.RoleGateway, revoked: true, first: "DELETE /v1/sessions/1 HTTP/1.1\r\nHost: e\r\n\r\n"},
		{name: "revoked streams", role: pki.RoleGateway, revoked: true, binary: true},
		{name: "of a node", role: pki.RoleEdge},
		{name: "valid and silent", role: pki.RoleGateway},
		{name: "valid and lost", role: pki.RoleGateway, first: "GET /nowhere HTTP/1.1\r\nHost: e\r\n\r\n"},
		{name: "a consumer's streams", role: pki.RoleConsumer, binary: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 100)
			hoarder := c.credential("hoarder", test.role)
			if test.revoked {
				c.locked(func() { c.primary.Control(broker.AppendRevoke(nil, "hoarder", hoarder.Issued+1)) })
			}
			e := c.start(Options{MaxConnections: limit})
			early, address := e.gateway("early"), e.https
			if test.binary {
				address = e.binary
			}
			e.hoard(address, hoarder, test.first, 2*limit)
			var late []*peer
			for i := range limit / 2 {
				late = append(late, e.gateway(fmt.Sprint("late", i)))
			}
			e.hoard(address, hoarder, test.first, limit)
			for _, g := range append(late, early) {
				g.publish(1, nil)
			}
		})
	}
}

// A mute connection sends only what is written first.
type mute struct {
	net.Conn
	spoke bool
}

func (m *mute) Write(p []byte) (int, error) {
	if m.spoke {
		return len(p), nil
	}
	m.spoke = true
	return m.Conn.Write(p)
}

func TestNoAddressCanHoldAllHandshakesOrSockets(t *testing.T) {
	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	for _, options := range []Options{{MaxHandshakes: 8}, {MaxConnections: 30}} {
		e := newCluster(t, 100).start(options)
		config := e.credential("unused", pki.RoleGateway).ClientTLS(pki.RoleEdge)
		for range 60 {
			conn, err := stranger.Dial("tcp", e.binary)
			if err != nil && strings.Contains(err.Error(), "assign requested address") {
				t.Skip("this system has only one loopback address")
			} else if err == nil {
				defer conn.Close()
				go func() { _ = tls.Client(&mute{Conn: conn}, config).HandshakeContext(t.Context()) }()
			}
		}
		eventually(t, "the stranger has all that it can get", func() bool {
			s := e.status()
			return s.Handshakes >= 4 && options.MaxConnections == 0 || s.Sockets == int64(options.MaxConnections)
		})
		for i := range 3 {
			e.gateway(fmt.Sprint("g", i)).publish(1, nil)
		}
	}
}

func TestALongHandshakeIsCutShort(t *testing.T) {
	e := startEdge(t)
	var topics []string
	for i := range pki.MaxTopics {
		topics = append(topics, fmt.Sprint(i, strings.Repeat("é", 126)))
	}
	e.connect(e.credential("longest", pki.RoleGateway, topics...))

	conn := must(net.Dial("tcp", e.binary))
	defer conn.Close()
	const record = 16 << 10
	hello := append([]byte{1, 0, 0xff, 0xff}, make([]byte, 3*record-4)...) // says that it has 64 KiB
	for ; len(hello) > 0; hello = hello[record:] {
		_, _ = conn.Write(append([]byte{22, 3, 1, record >> 8, 0}, hello[:record]...))
	}
	requireClosed(t, conn) // long before the handshake's time is up
}

func TestAClientHearsThatItsSlowFrameIsArriving(t *testing.T) {
	t.Parallel()
	e := startEdge(t)
	g := e.gateway("g")
	frame := g.writeFrame(1, make([]byte, 250_000))
	heard := make(chan wire.Frame)
	go func() { f, _ := wire.ReadFrame(g, nil, wire.MaxFrame); heard <- f }()
	var pong wire.Frame
	for pong == nil && len(frame) > 1000 {
		select {
		case pong = <-heard:
		case <-time.After(20 * time.Millisecond):
			g.send(frame[:1000])
			frame = frame[1000:]
		}
	}
	if pong == nil || pong.Type() != wire.TypePong {
		t.Fatalf("while the frame arrived, the edge sent %v", pong)
	}
	g.send(frame)
	for pong.Type() == wire.TypePong {
		pong = must(wire.ReadFrame(g, nil, wire.MaxFrame))
	}
	var a wire.Answer
	if err := a.Decode(pong.Body()); err != nil || a.Replies[0].Result != wire.Applied {
		t.Fatalf("got %+v, %v", a, err)
	}
}

func TestABodyMayTakeAsLongAsItKeepsComing(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	const callPatience, pieces, piece = 2 * time.Second, 100, 2500
	e := newCluster(t, 100).start(Options{CallPatience: callPatience})
	credential := e.credential("g", pki.RoleGateway)
	session := e.web(credential).register(1, "")
	for request, test := range []struct{ sent, status int }{{pieces, http.StatusOK}, {1, http.StatusServiceUnavailable}} {
		conn := must(tls.Dial("tcp", e.https, credential.ClientTLS(pki.RoleEdge)))
		defer conn.Close()
		fmt.Fprintf(conn, "PUT %s/requests/%d?topic=t HTTP/1.1\r\nHost: e\r\nContent-Length: %d\r\n\r\n", session, request+1, pieces*piece)
		for range test.sent {
			time.Sleep(2 * callPatience / pieces)
			must(conn.Write(make([]byte, piece)))
		}
		_ = conn.SetReadDeadline(time.Now().Add(patience))
		response := must(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // Closed below.
		if text := must(io.ReadAll(response.Body)); response.StatusCode != test.status {
			t.Errorf("after %d of %d pieces: %s %s", test.sent, pieces, response.Status, text)
		}
		_ = response.Body.Close()
	}
	if s := e.status(); s.UploadBytes != 0 {
		t.Errorf("%d bytes of room were not given back", s.UploadBytes)
	}
}
