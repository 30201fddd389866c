package datagrams

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// pieces returns a large write of the gateway's as the pieces of one sending.
func (g gateway) pieces(topic string, size int) (pieces []wire.Piece) {
	m := write(topic, 1)
	w := &m.Writes[0]
	w.Payload = bytes.Repeat([]byte{7}, size)
	w.Checksum = wire.Checksum(w.Topic, w.Payload)
	for frames := wire.AppendPieces(nil, rand.Uint64(), m.Append(nil), g.sender.Pass().MaxFrame()); len(frames) > 0; {
		frame, rest, err := wire.Split(frames, wire.MaxFrame)
		g.must(err)
		var p wire.Piece
		g.must(p.Decode(frame.Body()))
		pieces, frames = append(pieces, p), rest
	}
	return pieces
}

func TestPiecesInAnyOrderAreOneRequestWithOneAnswer(t *testing.T) {
	g := newBench(t).gateway("meter")
	pieces := g.pieces("meter", 8<<10)
	var sent [][]byte
	for _, i := range rand.Perm(len(pieces)) {
		g.commit()
		g.expect("before the last piece", "")
		sent = append(sent, g.seal(&pieces[i]))
		g.arrive(sent[len(sent)-1])
	}
	g.commit()
	g.expect("the last piece", "answer")

	for _, datagram := range sent {
		g.arrive(datagram)
	}
	g.commit()
	g.expect("a replay", "")
	if s := g.core.Stats(g.now); s.Requests != 1 || g.desk.assemblies.bytes != 0 {
		t.Errorf("the core had %d requests, and the desk holds %d bytes", s.Requests, g.desk.assemblies.bytes)
	}
}

func TestOneGatewayCannotFinishAnothersPieces(t *testing.T) {
	b := newBench(t)
	meter, other := b.gateway("meter"), b.gateway("other")
	pieces := meter.pieces("meter", 1500)
	b.arrive(meter.seal(&pieces[0]))
	b.arrive(other.seal(&pieces[1]))
	b.commit()
	other.expect("another's piece", "")
	b.arrive(meter.seal(&pieces[1]))
	b.commit()
	meter.expect("its own", "answer")
}

func TestBadPiecesAreRefused(t *testing.T) {
	for what, spoil := range map[string]func(last *wire.Piece){
		"too large a frame": func(p *wire.Piece) { p.Size = wire.MaxPiecedFrame + 1 },
		"no such index":     func(p *wire.Piece) { p.Index = p.Count },
		"too many pieces":   func(p *wire.Piece) { p.Count = wire.MaxPieces + 1 },
		"an uneven share":   func(p *wire.Piece) { p.Bytes = p.Bytes[1:] },
		"a wrong checksum":  func(p *wire.Piece) { p.Bytes[10]++ },
	} {
		g := newBench(t).gateway("meter")
		pieces := g.pieces("meter", 1500)
		spoil(&pieces[1])
		g.arrive(g.seal(&pieces[0]))
		g.arrive(g.seal(&pieces[1]))
		g.expect(what, "error")
	}
}

func TestUnfinishedFramesTakeBoundedRoom(t *testing.T) {
	b := newBench(t)
	careless := b.gateway("careless")
	for range 20_000 {
		b.arrive(careless.seal(&careless.pieces("careless", 8<<10)[0]))
	}
	if held, ids := b.desk.assemblies.all.Len(), b.desk.guard.Len(); held != maxAssemblies || ids > 11_000 { // its throttle allows a burst of 10,000
		t.Errorf("one gateway has %d frames and %d ids at the edge", held, ids)
	}
	for i := range 3000 {
		g := b.gateway(fmt.Sprint("gw", i))
		b.arrive(g.seal(&g.pieces("t", 8<<10)[0]))
	}
	if held := b.desk.assemblies.bytes; held > maxAssemblyBytes || held < maxAssemblyBytes/2 {
		t.Errorf("the desk holds %d bytes", held)
	}

	meter := b.gateway("meter")
	for _, p := range meter.pieces("meter", 8<<10) {
		b.arrive(meter.seal(&p))
	}
	b.commit()
	meter.expect("a whole frame meanwhile", "answer")
	b.pass(assemblyLife)
	if as := &b.desk.assemblies; as.bytes != 0 || len(as.byKey) != 0 {
		t.Errorf("%d bytes of %d gateways are left", as.bytes, len(as.byKey))
	}
}
