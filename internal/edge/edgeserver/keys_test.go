package edgeserver

import (
	"crypto/rand"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAStolenReplicasEpochDoesNotOutlastARevocation(t *testing.T) {
	c, now := newCluster(t, 100), uint32(time.Now().Unix())
	fill := func(b []byte) { rand.Read(b) }
	draw := func(epoch uint64) *seal.Ring { return (&seal.Ring{Epoch: epoch}).Draw(now, fill) }
	honest := draw(1)
	c.keys = []*seal.Ring{honest, honest, draw(math.MaxUint64)}
	e := c.start(Options{})
	time.Sleep(time.Second) // for every replica to be asked for its keys

	fresh := draw(2)
	c.locked(func() { c.keys[0], c.keys[1] = fresh, fresh })
	sample, _ := fresh.Issue(now, &seal.Holder{Name: "g"}, new(seal.Keys), fill)
	p := e.connect(c.credential("g", pki.RoleGateway))
	eventually(t, "the edge seals tickets with the new key", func() bool {
		var ticket wire.Ticket
		time.Sleep(100 * time.Millisecond)
		p.send(wire.AppendEmpty(nil, wire.TypeAskTicket))
		p.receive(wire.TypeTicket, &ticket)
		return len(ticket.Sealed) > 0 && binary.LittleEndian.Uint32(ticket.Sealed) == binary.LittleEndian.Uint32(sample)
	})
}
