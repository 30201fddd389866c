package client

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// keptFrames notes the frames of a connection, and the sizes of those that it was given to keep.
type keptFrames struct {
	all  []byte
	kept []int
}

func (k *keptFrames) Frame(frame []byte) { k.all = append(k.all, frame...) }
func (k *keptFrames) Closed(error)       {}
func (k *keptFrames) keep(frame []byte) {
	k.all, k.kept = append(k.all, frame...), append(k.kept, len(frame)-wire.HeaderSize)
	recycle(frame)
}

func TestLargeFramesAreHandedOverWithoutACopy(t *testing.T) {
	var sent []byte
	for i, size := range []int{10, largeFrame, 2000, 1 << 20, 300_000, 10} {
		sent = wire.End(append(wire.Begin(sent, wire.TypeDelivery), bytes.Repeat([]byte{byte(i)}, size)...), len(sent))
	}
	near, far := net.Pipe()
	authority, err := pki.NewAuthority(false)
	check(t, err)
	edge, err := authority.Issue(pki.Identity{Name: "edge-0", Role: pki.RoleEdge})
	check(t, err)
	go func() {
		conn := tls.Server(far, edge.ServerTLS(pki.RoleConsumer))
		_, _ = conn.Write(slices.Concat(sent, sent[:wire.HeaderSize+10+largeFrame/2])) // the last is cut short
		_ = far.Close()
	}()
	conn, err := (&TLSTransport{Config: issue(t, authority, "reader", pki.RoleConsumer).TLSConfig()}).shake(t.Context(), near)
	check(t, err)
	var got keptFrames
	if err := conn.read(&got); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the reading ended with %v", err)
	}
	if !bytes.Equal(got.all, slices.Concat(sent, sent[:wire.HeaderSize+10])) || !slices.Equal(got.kept, []int{largeFrame, 1 << 20, 300_000}) {
		t.Errorf("it got %d bytes of %d, and kept frames of %v", len(got.all), len(sent), got.kept)
	}
}
