package replicaserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

type fixture struct {
	*local.Cluster
	t     *testing.T
	admin *admin.Client
}

func start(t *testing.T) fixture {
	c := localtest.Start(t, local.Options{Replicas: 3, Edges: 1})
	client, err := admin.Open(c.Config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return fixture{c, t, client}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// dial connects with a new certificate, and sends hello.
func (f fixture) dial(address, name string, role pki.Role, hello []byte) (net.Conn, *pki.Credential) {
	credential := must(f.Authority.Issue(pki.Identity{Name: name, Role: role}))
	ctx := localtest.Context(f.t)
	c := must((&tls.Dialer{Config: credential.ClientTLS(pki.RoleReplica)}).DialContext(ctx, "tcp", address))
	context.AfterFunc(ctx, func() { _ = c.Close() })
	_, _ = c.Write(hello) // a refusal shows when reading
	return c, credential
}

// awaitClose reads until the replica closes the connection.
func (f fixture) awaitClose(c net.Conn) {
	f.t.Helper()
	if _, err := io.Copy(io.Discard, c); errors.Is(err, net.ErrClosed) {
		f.t.Fatal("the replica kept the connection open")
	}
}

func (f fixture) awaitLog(replica int, text string) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(localtest.Context(f.t))
	defer cancel()
	found := false
	every(ctx, narrateEvery, func() {
		if found = strings.Contains(f.Replicas[replica].LogTail(), text); found {
			cancel()
		}
	})
	if !found {
		f.t.Fatalf("the log does not say %q", text)
	}
}

func TestBadConnectionsAreClosedByName(t *testing.T) {
	f := start(t)
	at := f.Config.Replicas[0]
	view := must(f.admin.Primary(localtest.Context(t))).View
	for _, c := range []struct {
		address, name string
		role          pki.Role
		hello         []byte
		logged        string
	}{
		{at.Link, "meter", pki.RoleGateway, nil, "this link takes [edge]"},
		{at.Peer, "edge-0", pki.RoleEdge, nil, "this link takes [replica]"},
		{at.Peer, "replica-7", pki.RoleReplica, nil, "not one of this replica's peers"},
		{at.Peer, "replica-1", pki.RoleReplica, []byte{9, 0}, "peer protocol version 9"},
		{at.Peer, "replica-1", pki.RoleReplica, []byte{peerVersion, 9}, "unknown channel 9"},
		{at.Link, "edge-5", pki.RoleEdge, []byte{2, 0, 0, 0, 9, 0}, "unknown protocol version 9"},
		{at.Link, "edge-5", pki.RoleEdge, []byte{0, 0, 0, 1, wire.Version, 0}, "frame too large"},
		{at.Link, "edge-5", pki.RoleEdge, (&wire.Pong{}).Append(nil), "an edge cannot send frame type"},
	} {
		conn, _ := f.dial(c.address, c.name, c.role, c.hello)
		f.awaitClose(conn)
		f.awaitLog(0, c.logged)
	}
	if now := must(f.admin.Primary(localtest.Context(t))).View; now != view {
		t.Fatalf("the view went from %d to %d", view, now)
	}
}

func TestBackloggedLinkIsReadAgain(t *testing.T) {
	f := start(t)
	probe := wire.Batch{Probe: true}
	command := wire.Command{Kind: wire.KindSubmit, Body: (&wire.Submit{Nonce: wire.Nonce{1}, Window: 1}).AppendBody(nil)}
	for len(probe.Commands)+command.Size() <= wire.MaxBatch {
		probe.Commands = command.Append(probe.Commands)
	}
	const batches = 8 // each is a backlog by itself
	// A replica drops the batches of a view that it does not lead. Like an edge, the test then sends them to the next primary.
	for answered := 0; answered < batches; {
		primary := must(f.admin.Primary(localtest.Context(t)))
		link, _ := f.dial(f.Config.Replicas[primary.Index].Link, "edge-9", pki.RoleEdge, nil)
		leads := func(frame wire.Frame) bool {
			var state wire.State
			must(0, state.Decode(frame.Body()))
			return state.Primary && state.View == primary.View
		}
		leading := leads(await(link, nil, wire.TypeState))
		if probe.View = primary.View; leading {
			must(link.Write(bytes.Repeat(probe.Append(nil), batches)))
		}
		for answered = 0; leading && answered < batches; {
			if frame := must(wire.ReadFrame(link, nil, wire.MaxFrame)); frame.Type() == wire.TypeAnswers {
				answered++
			} else if frame.Type() == wire.TypeState {
				leading = leads(frame)
			}
		}
		must(0, link.Close())
	}
}

func TestRevokingAnEdgeCutsItsLink(t *testing.T) {
	f := start(t)
	link, credential := f.dial(f.Config.Replicas[0].Link, "edge-9", pki.RoleEdge, nil)
	must(wire.ReadFrame(link, nil, wire.MaxFrame))
	revocation := admin.Revocation{Name: "edge-9", IssuedBefore: credential.Issued + 1}
	must(f.admin.Commit(localtest.Context(t), admin.Change{Revoke: []admin.Revocation{revocation}}))
	f.awaitClose(link)

	dialer := tls.Dialer{Config: credential.ClientTLS(pki.RoleReplica)}
	again := must(dialer.DialContext(localtest.Context(t), "tcp", f.Config.Replicas[0].Link))
	defer func() { _ = again.Close() }()
	if _, err := wire.ReadFrame(again, nil, wire.MaxFrame); err == nil {
		t.Fatal("the revoked certificate was let in again")
	}
	renewed, _ := f.dial(f.Config.Replicas[0].Link, "edge-9", pki.RoleEdge, (&wire.Ping{}).Append(nil)) // only a link that pings is told of revocations
	must(wire.ReadFrame(renewed, nil, wire.MaxFrame))
}

func TestStoppingPrimaryHandsOver(t *testing.T) {
	f := start(t)
	primary := must(f.Primary(localtest.Context(t)))
	if err := f.Replicas[primary].Stop(); err != nil {
		t.Fatal(err)
	}
	f.awaitLog(primary, "handing over")
	if next := must(f.Primary(localtest.Context(t))); next == primary {
		t.Fatalf("replica %d is still the primary", next)
	}
}

func TestFolderOrPortInUse(t *testing.T) {
	f := start(t)
	cfg := must(config.LoadReplica(f.Replicas[0].Dir))
	if err := Run(t.Context(), cfg, Options{}); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("on a folder in use: %v", err)
	}
	if err := Run(t.Context(), cfg, Options{FS: vfs.NewMem(1)}); err == nil || !strings.Contains(err.Error(), "peer listener") {
		t.Errorf("on a port in use: %v", err)
	}
}

// A link's goroutine enters once more as it unwinds. If that waited, a failed
// assertion would leave a frozen process, and no word of the cause.
func TestPanicInAnEventFreesTheNode(t *testing.T) {
	var s server
	defer func() {
		if recover() == nil || !s.mu.TryLock() {
			t.Error("the panic was swallowed, or the node stayed locked")
		}
	}()
	s.enter(func() { panic("an assertion failed") })
}

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 7})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := readGreeting(bytes.NewReader(data))
		if len(b) > vsr.MaxMessage || err == nil && !bytes.HasPrefix(data, append(binary.LittleEndian.AppendUint32(nil, uint32(len(b))), b...)) {
			t.Fatalf("read %d bytes from %x", len(b), data)
		}
	})
}
