//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// One gateway in busyShare is busy, and those make one write in busyWrites.
	busyShare, busyWrites = 500, 10
	// A payload has from leastPayload to mostPayload random bytes.
	leastPayload, mostPayload = 112, 400
	topics                    = 1024
	// A meter's reading has from leastReading to mostReading.
	leastReading, mostReading = 160, 220
	// Meters write in steps of this prime. In their first order they would go through the replicas' tables from end to end.
	scatter = 15_485_863

	socketsPerWorker = 4
	socketBuffer     = 4 << 20
	// A worker has at most maxFlights writes unanswered. Further ones wait, and that time counts.
	maxFlights = 4096
	// A worker looks for answers after each turnWrites.
	turnWrites  = 32
	repeatAfter = 500 * time.Millisecond
	drainTime   = 30 * time.Second
)

var le = binary.LittleEndian

// A tally is what workers have seen.
type tally struct {
	acknowledged digest
	repeats      int
	// waits are those of the writes that were answered in each second of the measured time, from when each fell due.
	waits [][]time.Duration
}

func (t *tally) join(other *tally) {
	t.acknowledged = digest{t.acknowledged.count + other.acknowledged.count, t.acknowledged.sum + other.acknowledged.sum}
	t.repeats += other.repeats
	if t.waits == nil {
		t.waits = make([][]time.Duration, len(other.waits))
	}
	for second, waits := range other.waits {
		t.waits[second] = append(t.waits[second], waits...)
	}
}

// A worker plays its share of the fleet. It keeps four bytes for a gateway that sleeps.
type worker struct {
	*options
	tally
	index   int
	ring    *seal.Ring
	sockets []*descriptor.Socket
	source  *rand.ChaCha8
	random  seal.Random

	clock    seal.Clock
	since    wire.Commit
	visits   []uint32 // by gateway: twice its finished writes, and one more while it has one in flight
	busy     int      // the last of the busy gateways to write
	seldom   int      // and of the others
	flights  map[uint64]*flight
	datagram []byte
	answer   wire.Answer
}

// A flight is a gateway that is awake. A worker knows it by the echo of its latest datagram.
type flight struct {
	gateway     int
	sender      *seal.Sender
	frame       []byte
	checksum    uint64
	due, sentAt time.Duration
}

func newWorker(ctx context.Context, o *options, index int, ring *seal.Ring, edge string) (*worker, error) {
	var seed [32]byte
	le.PutUint64(seed[:], rand.Uint64())
	w := &worker{
		options: o, index: index, ring: ring, source: rand.NewChaCha8(seed),
		visits: make([]uint32, o.gateways/o.workers), flights: map[uint64]*flight{}, datagram: make([]byte, seal.MaxDatagram),
	}
	w.random = func(b []byte) { _, _ = w.source.Read(b) }
	for range socketsPerWorker {
		conn, err := new(net.Dialer).DialContext(ctx, "udp", edge)
		if err != nil {
			return nil, err
		}
		sized := conn.(*net.UDPConn).SetReadBuffer(socketBuffer)
		socket, err := descriptor.Take(conn.(*net.UDPConn))
		if err = errors.Join(sized, err); err != nil {
			return nil, err
		}
		w.sockets = append(w.sockets, socket)
	}
	return w, w.askForSince(ctx)
}

// askForSince pings the edge until it has named a commit number.
func (w *worker) askForSince(ctx context.Context) (err error) {
	for began := time.Now(); w.since == 0 && err == nil; {
		if w.setClock(began); w.clock.Now > drainTime {
			return errors.New("the edge answers no datagram")
		}
		f := &flight{sender: w.wake(0), frame: new(wire.Ping).Append(nil)}
		err = w.send(f)
		time.Sleep(20 * time.Millisecond)
		err = errors.Join(err, w.receive(), ctx.Err())
	}
	clear(w.flights)
	return err
}

func (w *worker) setClock(began time.Time) {
	now := time.Now()
	w.clock = seal.Clock{Now: now.Sub(began), Unix: uint32(now.Unix())}
}

// introduce has every gateway write once, as fast as that goes.
func (w *worker) introduce(ctx context.Context) error {
	next := 0
	return w.play(ctx, time.Now(), stepTimeout, func() (*flight, bool) {
		if next == len(w.visits) || len(w.flights) >= maxFlights/2 {
			return nil, next < len(w.visits)
		}
		next++
		return w.newWrite(next-1, 0), true
	})
}

// run writes at the worker's share of the rate.
func (w *worker) run(ctx context.Context, began time.Time) error {
	gap, end := time.Second*time.Duration(w.workers)/time.Duration(w.rate), w.warmup+w.length
	w.waits = make([][]time.Duration, (w.length+time.Second-1)/time.Second)
	var due time.Duration
	return w.play(ctx, began, end+drainTime, func() (*flight, bool) {
		if now := w.clock.Now; now >= end || due > now || len(w.flights) >= min(maxFlights, len(w.visits)/2) {
			return nil, now < end
		}
		due += gap
		return w.newWrite(w.next(), due-gap), true
	})
}

// play sends the writes that draw has ready, until it will have no more and all are answered.
func (w *worker) play(ctx context.Context, began time.Time, limit time.Duration, draw func() (ready *flight, more bool)) (err error) {
	var swept time.Duration
	for more := true; err == nil && (more || len(w.flights) > 0); {
		w.setClock(began)
		now, sent := w.clock.Now, 0
		for ; err == nil && sent < turnWrites; sent++ {
			var f *flight
			if f, more = draw(); f == nil {
				break
			}
			err = w.send(f)
		}
		w.setClock(began)
		if err = errors.Join(err, w.receive(), ctx.Err()); now-swept > repeatAfter/4 {
			err, swept = errors.Join(err, w.repeat()), now
		}
		if now > limit {
			return fmt.Errorf("%d writes were never answered", len(w.flights))
		}
		if sent < turnWrites {
			rest := unix.NsecToTimeval(int64(200 * time.Microsecond)) // Go's timers would round it up
			_, _ = unix.Select(0, nil, nil, nil, &rest)
		}
	}
	return err
}

// next picks a gateway that sleeps.
func (w *worker) next() int {
	busy := len(w.visits) / busyShare
	for {
		var gateway int
		if w.source.Uint64()%busyWrites == 0 {
			w.busy++
			gateway = w.busy % busy
		} else {
			w.seldom++
			stride := 1
			if w.meters {
				stride = scatter
			}
			gateway = busy + w.seldom*stride%(len(w.visits)-busy)
		}
		if w.visits[gateway]%2 == 0 {
			return gateway
		}
	}
}

// wake makes the ticket that a handshake would have given a gateway, the same one each time.
func (w *worker) wake(gateway int) *seal.Sender {
	number := gateway*w.workers + w.index
	own := rand.NewPCG(uint64(number), 1)
	draw := func(b []byte) {
		for i := 0; i < len(b); i += 4 {
			le.PutUint32(b[i:], uint32(own.Uint64()))
		}
	}
	var pass seal.Pass
	draw(pass.Keys[:])
	holder := seal.Holder{Name: "meter-" + strconv.Itoa(number), Topics: []string{"meters/"}, Issued: 1, Expires: w.clock.Unix + seal.Period, Format5: true}
	pass.Ticket, _ = w.ring.Issue(w.clock.Unix, &holder, &pass.Keys, draw)
	return seal.NewSender(pass, 1, w.random)
}

func (w *worker) nonce(gateway int, visit uint32) (nonce wire.Nonce) {
	if visit > 0 {
		own := rand.NewPCG(uint64(gateway*w.workers+w.index), uint64(visit)<<8)
		le.PutUint64(nonce[:], own.Uint64())
		le.PutUint64(nonce[8:], own.Uint64())
		if w.meters {
			nonce = wire.VoucherNonce([4]byte{1, 2, 3, 4}, wire.MaxVoucherDays, own.Uint64())
		}
	}
	return nonce
}

func (w *worker) newWrite(gateway int, due time.Duration) *flight {
	draw, finished := w.source.Uint64(), w.visits[gateway]/2
	var topic [48]byte
	write := wire.Write{
		Topic:   strconv.AppendUint(append(topic[:0], "meters/"...), draw>>32%topics, 10),
		Payload: w.datagram[:leastPayload+draw%(mostPayload-leastPayload+1)],
	}
	if w.meters {
		write.Topic = append(strconv.AppendInt(append(topic[:0], "meters/meter-"...), int64(gateway*w.workers+w.index), 10), "/energy"...)
		write.Payload, write.Tag = w.datagram[:leastReading+draw%(mostReading-leastReading+1)], uint64(finished+1)
	}
	w.random(write.Payload)
	write.Checksum = write.Sum()
	w.visits[gateway]++
	m := wire.Submit{
		Nonce: w.nonce(gateway, finished+1), Finished: w.nonce(gateway, finished), Since: w.since,
		Window: uint8(w.window), Tenure: wire.Yield, First: 1, Writes: []wire.Write{write},
	}
	return &flight{gateway: gateway, sender: w.wake(gateway), frame: m.Append(make([]byte, 0, 128+len(write.Payload))), checksum: wire.Checksum(write.Topic, write.Payload), due: due}
}

func (w *worker) send(f *flight) error {
	datagram := f.sender.Seal(w.datagram[:0], w.clock, 0, f.frame)
	f.sentAt, w.flights[seal.EchoOf(datagram)] = w.clock.Now, f
	_, err := w.sockets[f.gateway%len(w.sockets)].Send(datagram)
	return err
}

func (w *worker) repeat() error {
	for echo, f := range w.flights {
		if w.clock.Now-f.sentAt > repeatAfter {
			delete(w.flights, echo)
			w.repeats++
			if err := w.send(f); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *worker) receive() error {
	for _, socket := range w.sockets {
		for {
			size, err := socket.Receive(w.datagram)
			if errors.Is(err, unix.EAGAIN) {
				break
			}
			if err == nil {
				err = w.take(w.datagram[:size])
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// take checks one reply.
func (w *worker) take(datagram []byte) error {
	echo := seal.EchoOf(datagram)
	f := w.flights[echo]
	if f == nil {
		return nil // its request has been repeated since
	}
	reply := f.sender.Open(w.clock, datagram)
	switch {
	case reply.Kind == seal.Again:
		return nil
	case reply.Kind != seal.Answered:
		return fmt.Errorf("a reply of kind %d does not open", reply.Kind)
	}
	switch reply.Frame.Type() {
	case wire.TypeHeld, wire.TypeCutOff, wire.TypeDropped: // it is repeated in time
		return nil
	case wire.TypePong:
		var m wire.Pong
		err := m.Decode(reply.Frame.Body())
		w.since = m.Commit
		return err
	case wire.TypeAnswer:
		if err := w.answer.Decode(reply.Frame.Body()); err != nil {
			return err
		}
		return w.answered(echo, f, &w.answer)
	default:
		return fmt.Errorf("the edge sent a frame of type %d: %q", reply.Frame.Type(), reply.Frame.Body())
	}
}

func (w *worker) answered(echo uint64, f *flight, a *wire.Answer) error {
	result := a.Result
	if len(a.Replies) == 1 {
		result = a.Replies[0].Result
	}
	switch {
	case a.Nonce != w.nonce(f.gateway, w.visits[f.gateway]/2+1):
		return fmt.Errorf("a gateway got another's answer: %+v", a)
	case result == wire.RetryLater:
		return nil
	case result != wire.Applied && result != wire.Replayed && result != wire.AlreadyApplied:
		return fmt.Errorf("a write was answered %+v", a)
	}
	delete(w.flights, echo)
	w.visits[f.gateway]++
	w.since = max(w.since, a.Commit, a.Replies[0].Commit)
	w.acknowledged.add(uint64(a.Replies[0].Commit), f.checksum)
	if into := w.clock.Now - w.warmup; w.waits != nil && 0 <= into && into < w.length {
		w.waits[into/time.Second] = append(w.waits[into/time.Second], w.clock.Now-f.due)
	}
	return nil
}
