package fleet

import (
	"context"
	"time"

	core "corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

const (
	// earlierAtOnce is how many gateways of all shards are making their earlier write at a time.
	earlierAtOnce = 65_536
	// EarlierGrace is how long those that are under way get to finish, once no more may begin.
	EarlierGrace = 5 * time.Second
	// earlierAge is how long before the run the gateways believe that they wrote.
	earlierAge = time.Hour
	// shuffle is a prime above any number of sleepers. Turns are that far apart, so that every group has
	// the same share of them if the time runs out.
	shuffle = 2_654_435_761
	// maxStreams bounds the connections of a shard's light clients.
	maxStreams = 4096
)

// Warm gives tickets to the gateways that are not whole clients, and has each make one real write, so that the
// cluster remembers it. None begins that write after until. In the run they may have spareSockets connections open.
func (shard *Shard) Warm(ctx context.Context, replicaLinks []string, edgesSecret [32]byte, spareSockets int, until time.Time) error {
	m, err := newMint(ctx, shard, replicaLinks, edgesSecret)
	if err != nil {
		return err
	}
	w := newSwarm(shard, m, min(spareSockets, maxStreams))
	clock := &link.Clock{Start: time.Now()}
	sockets, err := link.NewSockets(clock)
	if err != nil {
		return err
	}
	defer sockets.Close()
	x, err := newExchange(shard, m, clock, sockets, nil)
	if err != nil {
		return err
	}
	defer x.close()
	p := &past{swarm: w, x: x, until: until.Sub(clock.Start), underWay: map[*earlierWrite]bool{}, done: make(chan error, 1)}
	clock.At(0, func() { p.turn(ctx) })
	err = <-p.done
	if err == nil {
		shard.crowd, err = newCrowd(ctx, shard, m, until)
	}
	w.epoch, shard.swarm = clock.Now()+earlierAge, w
	return err
}

// past makes the swarm's earlier writes, as fast as the cluster takes them. It runs on its exchange's clock.
type past struct {
	swarm    *swarm
	x        *exchange
	until    time.Duration
	next     int // how many sleepers have had their turn
	underWay map[*earlierWrite]bool
	spare    []*light
	done     chan error
}

func (p *past) turn(ctx context.Context) {
	w, now, err := p.swarm, p.x.clock.Now(), ctx.Err()
	more := func() bool { return p.next < len(w.sleepers) && now < p.until && err == nil }
	for begun := 0; begun < wakesPerTurn && more() && len(p.underWay) <= earlierAtOnce/w.shard.meter.result.Of; p.next++ {
		if i := uint32(uint64(p.next) * shuffle % uint64(len(w.sleepers))); !w.sleepers[i].whole {
			begun, err = begun+1, p.begin(i)
		}
	}
	if !more() {
		p.until = min(p.until, now)
	}
	if more() || len(p.underWay) > 0 && now < p.until+EarlierGrace && err == nil {
		p.x.clock.At(now+1, func() { p.turn(ctx) })
		return
	}
	for e := range p.underWay {
		e.light.kill()
	}
	p.done <- err
}

// An earlierWrite goes over its gateway's own link, so that the gateway learns its round trip.
type earlierWrite struct {
	past     *past
	sleeper  *sleeper
	light    *light
	finished bool
}

func (p *past) begin(i uint32) error {
	s, id := p.swarm.shard.s, p.swarm.idOf(i)
	e := &earlierWrite{past: p, sleeper: &p.swarm.sleepers[i]}
	if last := len(p.spare) - 1; last >= 0 {
		e.light, p.spare = p.spare[last], p.spare[:last]
	} else {
		e.light = new(light)
	}
	e.light.become(p.x, id, link.New(s, p.x.clock, id, func([]byte) {}), flash{resting: e.sleeper.resting.Alone()}, e)
	e.light.config.Lease = false // a lease would outlast the write
	if err := e.light.boot(); err != nil {
		return err
	}
	p.underWay[e] = true
	topic := s.Groups[id.Group()].AppendTopic(nil, s.Topic(id, scenario.Earlier))
	err := e.light.publish(0, topic, scenario.AppendEarlierPayload(nil, id))
	e.light.pump()
	return err
}

func (e *earlierWrite) ended(_ uint64, outcome record.Outcome, _ audit.Reply) {
	e.finished = true
	if outcome == "" || outcome == record.ReplyLost {
		e.past.swarm.counts.Written++
	}
}

func (e *earlierWrite) idle() {
	if e.finished && e.light.rest(core.Never) {
		e.sleeper.resting = e.light.flash.resting
		delete(e.past.underWay, e)
		e.past.spare = append(e.past.spare, e.light) // none dials before the run
	}
}
