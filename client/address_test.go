package client

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A datagramsOnly transport stops dialling when it is told to.
type datagramsOnly struct {
	UDPTransport
	noDials atomic.Bool
}

func (t *datagramsOnly) Dial(ctx context.Context, addr string, r Receiver) (Conn, error) {
	if t.noDials.Load() {
		return nil, net.ErrClosed
	}
	return t.UDPTransport.Dial(ctx, addr, r)
}

func TestANameWithASilentAddress(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3, Edges: 1})
	edge := netip.MustParseAddrPort(cluster.Gateways()[0])
	silent := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), edge.Port())
	frozen, err := net.Listen("tcp", silent.String()) // it takes connections, and says nothing
	if err != nil {
		t.Skip("this machine has only one loopback address:", err)
	}
	defer func() { _ = frozen.Close() }()

	var answer atomic.Pointer[[]netip.Addr]
	defer func(real *dial.Names) { hostNames = real }(hostNames)
	hostNames = dial.NewNames(func(context.Context, string, string) ([]netip.Addr, error) { return *answer.Load(), nil })
	answer.Store(&[]netip.Addr{silent.Addr(), edge.Addr()})
	name := "edges.test:" + strconv.Itoa(int(edge.Port()))

	t.Run("every dial is served", func(t *testing.T) {
		transport := &TLSTransport{Config: issue(t, cluster.Authority, "dials", pki.RoleGateway).TLSConfig()}
		failures := make(chan error)
		for range 8 {
			go func() {
				conn, err := transport.open(localtest.Context(t), name)
				if err == nil {
					err = conn.Close()
				}
				failures <- err
			}()
		}
		for range 8 {
			check(t, <-failures)
		}
	})

	// onlyDatagrams returns a client that has a ticket, and can make no connection.
	onlyDatagrams := func(t *testing.T, credential string) (*Client, *datagramsOnly) {
		transport := new(datagramsOnly)
		transport.Config = issue(t, cluster.Authority, credential, pki.RoleGateway).TLSConfig()
		c, err := Dial(localtest.Context(t), Config{Edges: []string{name}, Transport: transport})
		check(t, err)
		t.Cleanup(c.Kill)
		c.mu.Lock()
		check(t, c.await(localtest.Context(t), func() bool { return c.datagrams.Sender() != nil }))
		c.mu.Unlock()
		transport.noDials.Store(true)
		c.LinkUp()
		return c, transport
	}

	t.Run("datagrams move on to the next address", func(t *testing.T) {
		c, transport := onlyDatagrams(t, "moves")
		transport.choices.set(name, silent)
		_, err := c.Publish(localtest.Context(t), "t", nil)
		check(t, err)
	})

	t.Run("silence has the name looked up again", func(t *testing.T) {
		c, _ := onlyDatagrams(t, "looks")
		answer.Store(&[]netip.Addr{silent.Addr()})
		for !slices.Equal(lastAddresses(name, 0), []netip.AddrPort{silent}) {
			check(t, t.Context().Err())
			time.Sleep(10 * time.Millisecond)
		}
		answer.Store(&[]netip.Addr{edge.Addr()})
		_, err := c.Publish(localtest.Context(t), "t", nil)
		check(t, err)
	})
}

func TestAConnectionsPacketsFitEveryPath(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer func() { _ = listener.Close() }()
	authority, err := pki.NewAuthority(false)
	check(t, err)
	c, err := New(Config{Edges: []string{listener.Addr().String()}, Credential: issue(t, authority, "gw", pki.RoleGateway)})
	check(t, err)
	defer c.Kill()

	accepted, err := listener.AcceptTCP()
	check(t, err)
	defer func() { _ = accepted.Close() }()
	raw, err := accepted.SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		const headers = 40 + 20 // of IPv6 and TCP
		if size, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG); err != nil || size+headers > 1280 {
			t.Errorf("the edge may send segments of %d bytes, %v", size, err)
		}
	}))
}
