package replicaserver

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// A blackHole has the kernel drop the large packets that some replicas send to the others, as a link with a wrong MTU does.
// It filters each socket, which needs no privilege.
type blackHole struct {
	mu       sync.Mutex
	largest  uint32 // packet that passes, or 0 before the fault
	conns    []*net.TCPConn
	replaced int // connections that were made during the fault
}

// behindHole is the address from which those replicas dial.
var behindHole = net.IPv4(127, 0, 0, 2)

func (h *blackHole) open(largest uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.largest = largest
	for _, c := range h.conns {
		h.filter(c)
	}
}

func (h *blackHole) filter(c *net.TCPConn) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: h.largest, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30},
	}
	_ = must(c.SyscallConn()).Control(func(fd uintptr) { // the connection may have ended
		must(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
	})
}

func (h *blackHole) replacements() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.replaced
}

type holedListener struct {
	net.Listener
	*blackHole
}

func (l holedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil && c.RemoteAddr().(*net.TCPAddr).IP.Equal(behindHole) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.conns = append(l.conns, c.(*net.TCPConn)); l.largest != 0 {
			l.filter(c.(*net.TCPConn))
			l.replaced++
		}
	}
	return c, err
}

// No write is needed to find the fault. The larger limit lets handshakes pass, as where only jumbo frames are lost.
func TestAnIdlePrimaryLeavesASiteThatLosesLargePackets(t *testing.T) {
	for _, largest := range []uint32{1400, 8000} {
		t.Run(fmt.Sprint(largest), func(t *testing.T) {
			t.Parallel()
			site, hole := []int{0, 1}, new(blackHole)
			cluster := localtest.Start(t, local.Options{Replicas: 5, Edges: 1})
			client := must(admin.Open(cluster.Config))
			defer client.Close()
			ctx, stop := context.WithCancel(localtest.Context(t))
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			must(0, cluster.EachReplica(func(r *local.Replica) error { return r.Stop() }))
			for i, r := range cluster.Replicas {
				options := Options{WrapPeer: func(l net.Listener) net.Listener { return holedListener{l, hole} }}
				if slices.Contains(site, i) {
					options = Options{Dial: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: behindHole}}).DialContext}
				}
				running.Go(func() {
					if err := Run(ctx, must(config.LoadReplica(r.Dir)), options); ctx.Err() == nil {
						t.Errorf("replica %d stopped: %v", i, err)
					}
				})
			}
			until := func(what string, holds func() bool) {
				for !holds() {
					if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
						t.Fatalf("it never happened that %s", what)
					}
				}
			}
			until("all replicas were in step under one of that site", func() bool {
				primary, err := client.Primary(ctx)
				if err == nil && primary.Index != site[0] {
					_, _, _ = client.Handover(ctx, site[0]) // it may have yet to rejoin
				}
				return err == nil && primary.Index == site[0] && primary.Margin != nil && *primary.Margin == 2
			})
			hole.open(largest)
			until("a replica of another site led", func() bool {
				primary, err := client.Primary(ctx)
				return err == nil && !slices.Contains(site, primary.Index)
			})
			must(client.Commit(ctx, admin.Change{Revoke: []admin.Revocation{{Name: "meter", IssuedBefore: 1}}}))
			until("a stalled connection was replaced", func() bool { return hole.replacements() > 0 })
		})
	}
}
