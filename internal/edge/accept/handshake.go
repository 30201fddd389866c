package accept

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/segment"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The stages at which a handshake waits for its peer.
const (
	awaitingHello    = iota // it follows the connection at once
	awaitingFinished        // it takes a round trip, and the edge has done its part
	stageCount
)

// stalledAfter is how long a handshake may wait at each stage before a newcomer
// that finds no room takes its place. If the second were below a slow link's
// round trip, a storm would evict every handshake and never end.
var stalledAfter = [stageCount]time.Duration{250 * time.Millisecond, 11 * time.Second}

// maxHandshakeBytes is the most that a client may send before it is known. It
// holds a certificate with the longest topics; crypto/tls would take 256 KiB.
const maxHandshakeBytes = 32 << 10

var (
	errLongHandshake = fmt.Errorf("the handshake is over %d KiB", maxHandshakeBytes>>10)
	errShed          = errors.New("the edge has more handshakes than time for them; add an edge")
	errDropping      = errors.New("the gateway dials because this edge has no time for its datagrams; add an edge")
)

// A handshake holds a processor except while it is blocked on its socket.
type handshake struct {
	acceptor     *Acceptor
	socket       *Socket
	began        time.Time
	computing    bool
	labelled     bool // its hello is, so its client awaits a greeting, and backs off if it is turned away
	stage        int
	received     int
	waited       time.Duration // for the peer, in all; trickling bytes does not reset it
	waitingSince time.Time
	undated      bool     // see Acceptor.Undated
	alert        []byte   // that an undated handshake has yet to send
	offered      []string // the protocols of its hello
	line         []byte   // what has come, if the connection is a line: see Acceptor.Line
}

// signedCertificateTimestamp is the number of that TLS extension: see RFC 6962.
const signedCertificateTimestamp = 18

// paced returns config for handshakes that wait at the gate, between the hello and any work on it.
func paced(config *tls.Config) *tls.Config {
	config, choose := config.Clone(), config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		h, device := hello.Conn.(*Socket).transport.(*handshake), wire.DeviceIn(hello.SupportedProtos)
		h.labelled, h.offered = device != "", hello.SupportedProtos
		hello.Conn.(*Socket).GoHello = slices.Contains(hello.Extensions, signedCertificateTimestamp)
		if dropping := h.acceptor.Dropping; dropping != nil && slices.Contains(hello.SupportedProtos, wire.Fallback) && dropping() {
			h.acceptor.turnedAway.Add(1)
			return nil, errDropping
		}
		if err := h.begin(cmp.Or(device, hostOf(h.socket.TCPConn).host.String())); err != nil || choose == nil {
			return nil, err
		}
		return choose(hello)
	}
	return config
}

// begin lets only one new handshake at a time stand in line with those that are finishing: a client that has sent
// its last message expects its greeting within a round trip, and would otherwise hang up on work that is nearly done.
func (h *handshake) begin(device string) error {
	g := &h.acceptor.gate
	if !g.enter(device, h.labelled) {
		return errShed
	}
	defer g.leave()
	// In a storm many clients have tried another edge by the time their turn comes.
	if h.socket != nil && hungUp(h.socket.TCPConn) {
		return io.EOF
	}
	g.pace()
	h.claim()
	return nil
}

// A hello follows its connection at once. So if the answer takes slowAnswer from there, it has waited for a processor or at the gate.
const slowAnswer = 50 * time.Millisecond

func (a *Acceptor) noteAnswered(took time.Duration) {
	if took < slowAnswer {
		a.prompt.Add(1)
	} else {
		a.slow.Add(1)
	}
}

// TakeAnswered returns how many hellos have been answered since the last call, promptly and after a wait.
func (a *Acceptor) TakeAnswered() (prompt, slow int) {
	return int(a.prompt.Swap(0)), int(a.slow.Swap(0))
}

// claim waits for a processor.
func (h *handshake) claim() {
	h.acceptor.processors <- struct{}{}
	h.computing = true
}

func (h *handshake) yield() {
	if h.computing {
		<-h.acceptor.processors
		h.computing = false
	}
}

func (h *handshake) Write(p []byte) (int, error) {
	if h.yield(); h.stage == awaitingHello {
		h.acceptor.noteAnswered(time.Since(h.began))
	}
	h.stage = awaitingFinished
	// The only write that is encrypted from its start and is no alert is the session ticket.
	const alert, encrypted, alertSize = 21, 23, 24
	if h.undated && (p[0] == alert || p[0] == encrypted && len(p) == alertSize) {
		h.alert = slices.Clone(p)
		return len(p), nil
	}
	if h.labelled && len(p) > alertSize && p[0] == encrypted {
		return segment.WriteAhead(h.socket.TCPConn, p)
	}
	return h.socket.TCPConn.Write(p)
}

func (h *handshake) Read(p []byte) (int, error) {
	a := h.acceptor
	h.yield()
	if h.received >= maxHandshakeBytes {
		return 0, errLongHandshake
	}
	a.mu.Lock()
	h.waitingSince = time.Now().Add(-h.waited)
	var place *list.Element
	if h.waited >= stalledAfter[h.stage] {
		place = a.waiting[h.stage].PushFront(h)
	} else {
		place = a.waiting[h.stage].PushBack(h)
	}
	a.mu.Unlock()

	n, err := h.socket.TCPConn.Read(p)
	h.received += n

	a.mu.Lock()
	a.waiting[h.stage].Remove(place)
	h.waited = time.Since(h.waitingSince)
	a.mu.Unlock()
	if err != nil {
		return 0, err
	}
	if n > 0 && n == h.received && p[0] == seal.LineMark && a.Line != nil {
		h.line = append([]byte{}, p[1:n]...)
		return 0, io.EOF // which ends TLS without an alert
	}
	if h.stage == awaitingFinished {
		h.claim()
	}
	return n, nil
}

// finishLine reads until a line's first datagram is whole.
func (h *handshake) finishLine() error {
	for {
		if first, _, err := seal.SplitLine(h.line); first != nil || err != nil {
			return err
		}
		more := make([]byte, seal.MaxDatagram)
		n, err := h.Read(more)
		if err != nil {
			return err
		}
		h.line = append(h.line, more[:n]...)
	}
}

// hungUp reports that the peer has closed a connection, and that all it sent has been read.
func hungUp(tcp *net.TCPConn) (closed bool) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it fails, so will the next write
			n, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
			closed = n == 0 && err == nil || errors.Is(err, unix.ECONNRESET)
		})
	}
	return closed
}
