package cmeter

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A Fate returns after what delays a datagram arrives: none if it is lost, and several if it is doubled.
type Fate func(toEdge bool) []time.Duration

// Lose is the Fate of datagrams where UDP is blocked.
func Lose(bool) []time.Duration { return nil }

// A Relay stands in front of an edge, on a loopback port. It passes TCP on as it is, and datagrams by their Fate.
type Relay struct {
	Address string
	// BlockTCP has it close new connections at once.
	BlockTCP atomic.Bool
	// BytesPerSecond, unless it is 0, slows what the edge sends on each new connection.
	BytesPerSecond atomic.Int64

	edge        string
	forgetAfter time.Duration
	fate        atomic.Pointer[Fate]
	front       *net.UDPConn
	flows       sync.Map // of net.Conn, by the sender's address
}

// NewRelay returns a relay that lasts until the test ends, and that at first passes everything at once.
// Like a NAT, it forgets a sender of datagrams that has had no reply for a time.
func NewRelay(t testing.TB, edge string, forgetAfter time.Duration) *Relay {
	t.Helper()
	r := &Relay{edge: edge, forgetAfter: forgetAfter}
	r.SetFate(nil)
	for r.front == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		r.Address = listener.Addr().String()
		if r.front, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(r.Address))); err == nil {
			go r.relayConnections(listener)
		}
	}
	_ = r.front.SetReadBuffer(4 << 20) // with less it only loses more
	go r.relayRequests()
	t.Cleanup(func() {
		_ = r.front.Close()
		r.flows.Range(func(_, flow any) bool { _ = flow.(net.Conn).Close(); return true })
	})
	return r
}

// SetFate takes nil to pass every datagram at once.
func (r *Relay) SetFate(fate Fate) {
	if fate == nil {
		fate = func(bool) []time.Duration { return []time.Duration{0} }
	}
	r.fate.Store(&fate)
}

func (r *Relay) carry(toEdge bool, datagram []byte, send func([]byte)) {
	datagram = slices.Clone(datagram)
	for _, delay := range (*r.fate.Load())(toEdge) {
		time.AfterFunc(delay, func() { send(datagram) })
	}
}

func (r *Relay) relayRequests() {
	for buffer := make([]byte, 2048); ; {
		n, from, err := r.front.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		flow, known := r.flows.Load(from)
		if !known {
			if flow, err = net.Dial("udp", r.edge); err != nil {
				continue
			}
			r.flows.Store(from, flow)
			go r.relayReplies(flow.(net.Conn), from)
		}
		r.carry(true, buffer[:n], func(b []byte) { _, _ = flow.(net.Conn).Write(b) })
	}
}

func (r *Relay) relayReplies(flow net.Conn, to netip.AddrPort) {
	defer func() { r.flows.Delete(to); _ = flow.Close() }()
	for buffer := make([]byte, 2048); flow.SetReadDeadline(time.Now().Add(r.forgetAfter)) == nil; {
		n, err := flow.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		if err == nil { // any other error says only that the edge is down
			r.carry(false, buffer[:n], func(b []byte) { _, _ = r.front.WriteToUDPAddrPort(b, to) })
		}
	}
}

func (r *Relay) relayConnections(listener net.Listener) {
	for {
		meter, err := listener.Accept()
		if err != nil {
			return
		}
		if r.BlockTCP.Load() {
			_ = meter.Close()
			continue
		}
		go func() {
			defer func() { _ = meter.Close() }()
			edge, err := net.Dial("tcp", r.edge)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(edge, meter); _ = edge.Close() }()
			if rate := r.BytesPerSecond.Load(); rate > 0 {
				copySlowly(meter, edge, rate)
			} else {
				_, _ = io.Copy(meter, edge)
			}
		}()
	}
}

func copySlowly(to, from net.Conn, bytesPerSecond int64) {
	for packet := make([]byte, 1200); ; {
		n, err := from.Read(packet)
		time.Sleep(time.Duration(n) * time.Second / time.Duration(bytesPerSecond))
		if _, failure := to.Write(packet[:n]); err != nil || failure != nil {
			return
		}
	}
}
