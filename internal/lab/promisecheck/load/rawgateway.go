package load

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// A rawGateway goes through one session after another, over every transport and
// edge, and mixes its writes with calls that must be turned away.
type rawGateway struct {
	*author
	ctx    context.Context
	config *tls.Config
	https  *raw.HTTPS
	conn   *raw.Conn
	ticket *raw.Ticket
	steady bool // it keeps to one connection, and so keeps its place in the edge's queue
	seen   uint64
	past   []*life // oldest first, and all ended
}

// A life is a registration, and the session that it led to.
type life struct {
	registration history.Call
	session      uint64
	writes       []history.Write // request n is at n-1
	done         int
	ended        bool
}

func newRawGateway(ctx context.Context, a *author) (*rawGateway, error) {
	config, err := raw.LoadTLS(a.pem("gateway", a.name))
	if err != nil {
		return nil, err
	}
	return &rawGateway{author: a, ctx: ctx, config: config, https: raw.NewHTTPS(config, a.log)}, nil
}

func (g *rawGateway) close() {
	g.hangUp()
	g.https.Close()
}

func runRaw(ctx context.Context, a *author) error {
	g, err := newRawGateway(ctx, a)
	if err != nil {
		return err
	}
	defer g.close()
	var previous *life
	for ctx.Err() == nil {
		l := g.register(previous)
		if l.session == 0 {
			continue
		}
		if previous != nil {
			g.past = append(g.past[max(0, len(g.past)-4):], previous)
		}
		g.foreign.Store(l.session)
		for steps := g.random.IntN(30); steps > 0 && !l.ended && g.rest(ctx, 20*time.Millisecond); steps-- {
			g.step(l)
		}
		g.leave(l)
		previous = l
		g.rest(ctx, 200*time.Millisecond)
	}
	return nil
}

// register asks until the nonce is granted or stale. Now and then it is out of
// date on purpose, or does not say that the previous session is finished.
func (g *rawGateway) register(previous *life) *life {
	l := &life{}
	c := history.Call{Nonce: g.nonce(), Since: g.seen, Window: pick(g.random, []int{1, 2, 4, 16})}
	if !g.released {
		c.Tenure, c.AsksTag = pick(g.random, []int{history.Lease, history.Yield, history.Yield, history.Yield, history.LeaseOrYield}), g.chance(40)
	}
	if previous != nil && g.chance(5) {
		c.Since = previous.session - 1
	}
	if previous != nil && !g.chance(15) {
		c.Finished = previous.registration.Nonce
	}
	if c.Since > 0 && g.chance(50) {
		c.First, c.Writes = 1, g.numbered(l, 0, 1+g.random.IntN(min(c.Window, 3)))
	}
	l.registration = c
	if !g.steady && g.chance(20) {
		g.fire(c)
	}
	for l.session == 0 && !l.ended && g.ctx.Err() == nil {
		if a := g.ask(l, c); a.Result == "registered" {
			l.session = a.Session
		} else if a.Receipt != nil {
			l.session = a.Receipt.Session // an earlier copy was granted
		}
	}
	return l
}

// numbered returns the count writes after request n, and makes up those that are new.
func (g *rawGateway) numbered(l *life, n, count int) []history.Write {
	for len(l.writes) < n+count {
		l.writes = append(l.writes, g.write(0))
	}
	return l.writes[n : n+count]
}

func (g *rawGateway) submit(l *life, n, count int) history.Call {
	return history.Call{Session: l.session, First: uint64(n + 1), Writes: g.numbered(l, n, count)}
}

func (g *rawGateway) probe(session uint64, n int) history.Call {
	return history.Call{Session: session, First: uint64(n + 1), Writes: []history.Write{g.write(0)}, Probe: true}
}

func (g *rawGateway) step(l *life) {
	window := l.registration.Window
	earlier := max(0, l.done-1-g.random.IntN(window+2)) // around the edge of the window
	switch roll := g.random.IntN(100); {
	case roll < 25:
		g.ask(l, g.submit(l, l.done, 1))
	case roll < 38:
		g.ask(l, g.submit(l, l.done, 1+g.random.IntN(window)))
	case roll < 46: // two copies race, and the second may have more
		g.fire(g.submit(l, l.done, 1))
		g.ask(l, g.submit(l, l.done, pick(g.random, []int{1, min(window, 3)})))
	case roll < 66 && l.done > 0: // a retry
		g.ask(l, g.submit(l, earlier, 1))
	case roll < 73 && l.done > 0: // another write under a used number
		g.ask(l, g.probe(l.session, earlier))
	case roll < 78: // a gap
		g.ask(l, g.submit(l, l.done+1, 1))
	case roll < 82:
		g.ask(l, history.Call{Session: l.session})
	case roll < 85:
		g.ask(l, l.registration)
	case roll < 89:
		g.trespass(l)
	case roll < 92 && g.ticket != nil:
		c := g.probe(l.session, l.done)
		c.Credential = g.name
		if g.ticket.Fits(&c) {
			g.ticket.Misdate(pick(g.random, g.cluster.Edges), c, pick(g.random, []time.Duration{-40 * time.Second, time.Hour}))
		}
	case roll < 99 && len(g.past) > 0:
		g.revisit(pick(g.random, g.past))
	case roll == 99:
		g.inspect()
	}
}

// trespass uses a session that is another credential's, or nobody's.
func (g *rawGateway) trespass(own *life) {
	session := g.foreign.Load()
	if session <= own.session || g.chance(30) {
		session = 1<<50 + g.random.Uint64N(1000)
	}
	if g.chance(30) {
		g.ask(&life{}, history.Call{Session: session, Close: true})
	} else {
		g.ask(&life{}, g.probe(session, g.random.IntN(3)))
	}
}

// revisit sends a late copy of something, or a new write, to a session that has ended.
func (g *rawGateway) revisit(l *life) {
	switch g.random.IntN(5) {
	case 0, 1:
		g.ask(l, l.registration)
	case 2:
		g.ask(l, g.submit(l, max(0, l.done-1), 1))
	case 3:
		g.ask(l, g.probe(l.session, l.done))
	case 4:
		g.ask(l, history.Call{Session: l.session, Close: true})
	}
}

// leave gives up a session in one of the ways that a gateway does, perhaps with a write in flight.
func (g *rawGateway) leave(l *life) {
	if g.chance(40) {
		g.fire(g.submit(l, l.done, 1+g.random.IntN(l.registration.Window)))
	}
	switch roll := g.random.IntN(100); {
	case l.ended:
	case roll < 25:
		g.outlast(g.ctx)
		g.ask(l, history.Call{Session: l.session})
	case roll < 75:
		g.ask(l, history.Call{Session: l.session, Close: true})
	case roll < 90:
		g.fire(history.Call{Session: l.session, Close: true, Quiet: true})
	}
	if l.ended {
		g.revisit(l)
	}
}

// ask makes one call, and notes in l what the answer says.
func (g *rawGateway) ask(l *life, c history.Call) history.Answer {
	a, err := g.exchange(c)
	if err != nil || a.Result == "retry_later" {
		rig.Sleep(g.ctx, 100*time.Millisecond)
		return history.Answer{}
	}
	g.seen = max(g.seen, a.Commit)
	if a.Result == "registered" {
		g.seen = max(g.seen, a.Session)
	}
	l.ended = l.ended || a.Result == "stale" || a.Result == "session_ended" || a.Result == "closed" || !g.released && a.Flags&history.FlagEnded != 0
	for i, reply := range a.Replies {
		if reply.Final() {
			l.done = max(l.done, int(a.First)+i)
		}
	}
	return a
}

// inspect records what session each replica that answers has for the credential.
func (g *rawGateway) inspect() {
	var result struct {
		Replicas []struct {
			Index   int
			Commit  uint64
			Session struct {
				Number uint64
				Nonce  string
			}
		}
	}
	if g.cluster.Command(g.ctx, &result, "credential", "inspect", g.name, "--timeout", "2s") != nil {
		return // as it may during a fault
	}
	for _, r := range result.Replicas {
		g.log.Add(history.Event{Inspection: &history.Inspection{
			At: g.log.Now(), Credential: g.name, Replica: r.Index, Commit: r.Commit, Session: r.Session.Number, Nonce: r.Session.Nonce,
		}})
	}
}

// Hog implements rig.Load.
func (r *run) Hog(ctx context.Context) (release func()) {
	holding, stop := context.WithCancel(context.WithoutCancel(ctx))
	var hogs sync.WaitGroup
	var held atomic.Int64
	for _, a := range r.hogs {
		hogs.Go(func() {
			g, err := newRawGateway(holding, a)
			r.problem(a.name, err)
			if err != nil {
				return
			}
			defer g.close()
			g.steady = true
			for holding.Err() == nil {
				l := g.register(nil)
				if l.ended {
					continue
				}
				held.Add(1)
				for !l.ended && rig.Sleep(holding, r.header.Lease/5) {
					g.ask(l, history.Call{Session: l.session})
				}
				held.Add(-1)
			}
		})
	}
	for rig.Sleep(ctx, 20*time.Millisecond) && held.Load() < int64(len(r.hogs)) {
	}
	return func() { stop(); hogs.Wait() }
}
