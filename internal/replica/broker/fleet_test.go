package broker

import (
	"fmt"
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A fleet makes the entries of gateways that take turns. A visit is a
// registration with its writes and, some time later, a quiet close.
// After yield, it is one command of format 2.
type fleet struct {
	last    []wire.Nonce // of each gateway, if they yield
	packed  bool
	tagged  bool
	rate    int // visits a second
	writes  int // in a visit
	held    int // sessions open at a time
	payload []byte
	names   [][]byte
	keys    []wire.Key
	topics  [][]byte
	random  *rand.Rand
	order   []int // of visits
	turn    int

	open    []visit // oldest first
	head    vsr.Header
	through vsr.Op
	body    []byte
	submit  wire.Submit
}

type visit struct {
	gateway int
	session wire.SessionID
}

func newFleet(gateways, topics int) *fleet {
	f := &fleet{rate: 150_000, writes: 1, held: gateways / 24, payload: make([]byte, 256), random: rand.New(rand.NewPCG(1, 2))}
	for i := range gateways {
		name := fmt.Sprintf("meter-%07d", i)
		f.names, f.keys = append(f.names, []byte(name)), append(f.keys, wire.KeyOf(name))
	}
	for i := range topics {
		f.topics = append(f.topics, fmt.Appendf(nil, "meters/%06d", i))
	}
	f.order = f.random.Perm(gateways)
	return f
}

func (f *fleet) yield(packed bool) *fleet {
	f.last, f.packed = make([]wire.Nonce, len(f.names)), packed
	return f
}

// appendYielding appends gateway g's registration, which is f.submit.
func (f *fleet) appendYielding(buf []byte, g int) []byte {
	s := &f.submit
	s.Tenure, s.Finished, f.last[g] = wire.Yield, f.last[g], s.Nonce
	cmd := wire.Command{Kind: wire.KindSubmit, Gateway: true, Heard: f.head.Last, Key: f.keys[g], Name: f.names[g]}
	s.Since -= min(s.Since-1, wire.Commit(len(f.names))) // from about its last visit
	if f.packed {
		cmd.Pack(s, f.body[:0])
	} else {
		cmd.Body = s.AppendBody(f.body[:0])
	}
	f.body = cmd.Body
	return cmd.Append(buf)
}

// nextGateway keeps the order shuffled, so that no two rounds walk memory alike.
// A gateway's turns are at least two thirds of a round apart.
func (f *fleet) nextGateway() int {
	n := len(f.order)
	i, back := f.turn%n, (f.turn+n-f.random.IntN(n/3+1))%n
	f.turn++
	g := f.order[i]
	f.order[i], f.order[back] = f.order[back], g
	return g
}

// entry appends to buf the next entry, with b's pending verdicts.
func (f *fleet) entry(buf []byte, b *Broker, visits int) vsr.Entry {
	buf, at := append(buf[:0], make([]byte, vsr.HeaderSize)...), f.head.Last
	add := func(gateway int, kind wire.Kind, numbers int) {
		buf = (&wire.Command{Kind: kind, Key: f.keys[gateway], Name: f.names[gateway], Body: wire.Frame(f.body).Body()}).Append(buf)
		at += wire.Commit(numbers)
	}
	for range visits {
		g := f.nextGateway()
		f.submit = wire.Submit{Since: f.head.Last, Window: wire.MaxWindow, First: 1, Writes: f.submit.Writes[:0]}
		le.PutUint64(f.submit.Nonce[:], f.random.Uint64()|1)
		for range f.writes {
			topic := f.topics[f.random.IntN(len(f.topics))]
			write := wire.Write{Checksum: f.random.Uint64(), Topic: topic, Payload: f.payload}
			if f.tagged {
				write.Tag = uint64(f.turn)
			}
			f.submit.Writes = append(f.submit.Writes, write)
		}
		if f.last != nil {
			buf, at = f.appendYielding(buf, g), at+wire.Commit(f.submit.Numbers())
			continue
		}
		f.open, f.body = append(f.open, visit{g, wire.SessionID(at + 1)}), f.submit.Append(f.body[:0])
		add(g, wire.KindSubmit, f.submit.Numbers())
		if len(f.open) > f.held {
			f.body = (&wire.Close{Session: f.open[0].session, Quiet: true}).Append(f.body[:0])
			add(f.open[0].gateway, wire.KindClose, 1)
			f.open = f.open[1:]
		}
	}
	size := len(buf)
	if buf, f.through = b.AppendVerdicts(buf, f.through, vsr.MaxBody); len(buf) > size {
		at++
	}
	now := f.head.Time + time.Duration(visits)*time.Second/time.Duration(f.rate)
	e := vsr.Seal(vsr.Header{Op: f.head.Op + 1, Kind: vsr.KindBatch, Format: f.head.Format, Time: now, Last: at, Numbers: uint32(at - f.head.Last)}, buf)
	f.head = e.Header
	return e
}

// start returns a broker whose first entry has set limits.
func (f *fleet) start(limits Limits) *primary {
	p := newPrimary()
	if f.last != nil {
		p.head.Format = uint8(wire.Format2)
	}
	p.commitEntry(AppendInitialLimits(nil, limits))
	f.head = p.head
	return p
}

// fill logs and applies entries of the fleet's.
func (f *fleet) fill(p *primary, entries, visits int) {
	for range entries {
		e := f.entry(nil, p.Broker, visits)
		p.head, p.now, p.log.entries = e.Header, e.Time, append(p.log.entries, e)
		p.Apply(e, nil)
	}
}
