package replicaserver

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"

	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// connect returns the ends of a connection over loopback.
func connect(t *testing.T) (near, far *conn) {
	ctx := localtest.Context(t)
	credential := must(must(pki.NewAuthority(false)).For([16]byte{1}).Issue(pki.Identity{Name: pki.ReplicaName(0), Role: pki.RoleReplica}))
	l := must(new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0"))
	defer func() { _ = l.Close() }()
	var accepting sync.WaitGroup
	accepting.Go(func() { far = must(secure(ctx, must(l.Accept()), tls.Server, credential.ServerTLS(pki.RoleReplica))) })
	raw := must(new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String()))
	near = must(secure(ctx, raw, tls.Client, credential.ClientTLS(pki.RoleReplica)))
	accepting.Wait()
	t.Cleanup(near.close)
	t.Cleanup(far.close)
	return near, far
}

func TestDispatchNeverWaitsAndKeepsOrder(t *testing.T) {
	near, far := connect(t)
	out := newSendQueue(near, linkQueue)
	data := make([]byte, 48<<20) // more than the kernel holds
	rand.Read(data)
	var mu sync.Mutex
	next := 0
	post := func(through, size int) {
		var senders sync.WaitGroup
		for range 4 {
			senders.Go(func() {
				for more := true; more; dispatch(out) {
					mu.Lock()
					end := min(next+size, through)
					out.put(data[next:end])
					next, more = end, end < through
					mu.Unlock()
				}
			})
		}
		senders.Wait()
	}
	expect := func(from, through int) {
		got := make([]byte, through-from)
		if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, data[from:through]) {
			t.Fatalf("bytes %d to %d did not arrive as sent: %v", from, through, err)
		}
	}

	// No writer runs yet, and nobody reads.
	const first, stalled = 100, 32 << 20
	post(first, first)
	expect(0, first)
	for next < stalled {
		post(next+7001, 7001)
	}
	done, written := make(chan struct{}), make(chan error, 1)
	go func() { written <- out.drain(done) }()
	expect(first, next)

	from := next
	go post(len(data), 3001)
	expect(from, len(data))
	close(done)
	if err := <-written; err != nil {
		t.Fatal(err)
	}
}

func TestFullSendQueueRefusesWholeMessages(t *testing.T) {
	out := newSendQueue(nil, 10)
	if !out.put(make([]byte, 4), make([]byte, 8)) || out.put([]byte{1}, []byte{2}) || len(out.parts) != 2 {
		t.Fatalf("it holds %d parts, of %d bytes", len(out.parts), out.bytes)
	}
}
