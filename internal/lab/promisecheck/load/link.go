package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"corvale.example/harrowgate/client"
)

// A link is a device's way to the edges, by TLS alone. It drops what they send while it is deaf.
type link struct {
	transport client.UDPTransport
	deaf      atomic.Bool
}

type linkReceiver struct {
	client.Receiver
	link *link
}

func (l *link) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	return l.transport.Dial(ctx, addr, linkReceiver{r, l})
}

func (r linkReceiver) Frame(frame []byte) {
	if !r.link.deaf.Load() {
		r.Receiver.Frame(frame)
	}
}

// A datagramLink carries datagrams too. It loses some, and sends some again later, to any edge.
type datagramLink struct {
	*link
	run *run
}

type replayer struct {
	client.DatagramConn
	run      *run
	recorded []byte
}

func (l datagramLink) OpenDatagrams(addr string, receive func([]byte)) (client.DatagramConn, error) {
	conn, err := l.transport.OpenDatagrams(addr, func(datagram []byte) {
		if !l.deaf.Load() && rand.IntN(50) != 0 {
			receive(datagram)
		}
	})
	return &replayer{DatagramConn: conn, run: l.run}, err
}

func (r *replayer) SendTo(addr string, datagram []byte) error {
	r.run.datagrams.Add(1)
	if edges := r.run.cluster.Edges; rand.IntN(10) == 0 {
		if r.recorded != nil {
			_ = r.DatagramConn.SendTo(edges[rand.IntN(len(edges))], r.recorded) // a replay may be lost too
		}
		r.recorded = slices.Clone(datagram)
	}
	if rand.IntN(50) == 0 {
		return nil
	}
	return r.DatagramConn.SendTo(addr, datagram)
}
