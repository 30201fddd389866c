package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// A commander leaves an edge that sends it nothing for commandSilence, and doubles that time
	// up to longestCommandSilence until it has an answer, in case the link is merely slow.
	commandSilence        = 2 * time.Second
	longestCommandSilence = time.Minute
	// commandPause precedes a repeat.
	commandPause = 100 * time.Millisecond
	// An edge puts parts off by its own listeners, and may be the only slow one. So a
	// commander leaves an edge that has held a part back, and answered fewer than briskAnswers meanwhile.
	briskAnswers = 8
)

var errCommandLater = errors.New("the cluster said to retry later: it is overloaded, or its disks are full")

// A commandCaller has a commander's requests answered, over one connection at a time.
type commandCaller struct {
	mu      sync.Mutex
	edges   edges
	current *commandLink
	// patience is for an answer, and pulse for any frame. Each doubles when it runs out, so an outage leaves no long wait at a frozen edge.
	patience, pulse time.Duration
	token           uint64
	err             error // why no further connection is made
}

// A commandLink is one connection.
type commandLink struct {
	caller  *commandCaller
	ctx     context.Context // ends with the connection
	cancel  context.CancelFunc
	frames  chan []byte
	waiting map[uint64]chan *wire.FleetAnswer // by token; guarded by the caller, as is all that follows
	heard   time.Time
	spoke   time.Time // with a frame of any kind
	served  int       // requests that were not told to retry
}

// ask implements commanding.Asker.
func (l *commandCaller) ask(ctx context.Context, m *wire.FleetRequest) (*wire.FleetAnswer, error) {
	for {
		a, trouble, err := l.try(ctx, *m)
		if err != nil || a != nil && a.Result != wire.RetryLater {
			return a, err
		}
		if a != nil {
			trouble = errCommandLater
		}
		select {
		case <-ctx.Done():
			return nil, explain(context.Cause(ctx), trouble)
		case <-time.After(commandPause):
		}
	}
}

// try sends a request once. It returns no answer if the context or the connection ends first.
func (l *commandCaller) try(ctx context.Context, m wire.FleetRequest) (a *wire.FleetAnswer, trouble, err error) {
	answers := make(chan *wire.FleetAnswer, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return nil, nil, l.err
	}
	if l.current == nil {
		l.connect()
	}
	l.token++
	link, patience, pulse := l.current, max(l.patience, l.pulse, commandSilence), max(l.pulse, commandSilence)
	served := link.served
	m.Token, link.waiting[l.token] = l.token, answers
	l.mu.Unlock()
	a = link.exchange(ctx, m.Append(nil), answers, patience, pulse)
	l.mu.Lock()
	delete(link.waiting, m.Token)
	if putOff := a != nil && a.Result == wire.RetryLater && string(a.Data) == wire.WhyPutOff; putOff && link.served-served < briskAnswers {
		link.leave()
	}
	return a, l.edges.trouble, nil
}

func (l *commandCaller) connect() {
	link := &commandLink{caller: l, frames: make(chan []byte), waiting: map[uint64]chan *wire.FleetAnswer{}}
	link.ctx, link.cancel = context.WithCancel(l.edges.succession.within(context.Background()))
	l.current = link
	addrs := []string{l.edges.next()}
	if l.pulse > silentHandshake { // which is too long to wait at an edge that may be frozen
		addrs = l.edges.upcoming()
	}
	dials, cancel := context.WithCancel(link.ctx)
	go (&hedge{owner: link, cancel: cancel, frugal: true}).run(dials, l.edges.transport, addrs)
}

func (l *commandCaller) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current != nil {
		l.current.cancel()
	}
	l.current, l.err = nil, ErrClosed
}

// leave has the next request go to another edge, if there is one. The caller is locked.
func (k *commandLink) leave() {
	if l := k.caller; l.current == k && len(l.edges.addrs) > 1 {
		l.current = nil
		k.cancel()
	}
}

func (k *commandLink) turnTo(addr string) {
	l := k.caller
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == k {
		l.edges.turnTo(addr)
	}
}

func (*commandLink) arriving() {}
func (*commandLink) hedging()  {}

// dialled sends the link's frames until it ends.
func (k *commandLink) dialled(conn Conn) {
	context.AfterFunc(k.ctx, func() { closeConn(conn) })
	var err error
	for err == nil {
		select {
		case <-k.ctx.Done():
			return
		case frame := <-k.frames:
			err = conn.Send(frame)
		}
	}
	k.Closed(err)
}

func (k *commandLink) exchange(ctx context.Context, frame []byte, answers chan *wire.FleetAnswer, patience, pulse time.Duration) *wire.FleetAnswer {
	check := time.NewTicker(pulse / 4)
	defer check.Stop()
	for frames, began := k.frames, time.Now(); ; {
		select {
		case frames <- frame:
			frames = nil
		case a := <-answers:
			return a
		case <-ctx.Done():
			return nil
		case <-k.ctx.Done():
			return nil
		case <-check.C:
			if k.leaveIfSilent(began, patience, pulse); frames == nil && patience > pulse {
				frames, frame = k.frames, new(wire.Ping).Append(nil)
			}
		}
	}
}

func (k *commandLink) leaveIfSilent(asked time.Time, patience, pulse time.Duration) {
	var waited time.Duration
	k.caller.mu.Lock()
	switch {
	case !k.spoke.IsZero() && min(time.Since(k.heard), time.Since(asked)) >= patience:
		waited, k.caller.patience = patience, min(2*patience, longestCommandSilence)
	case min(time.Since(k.spoke), time.Since(asked)) >= pulse:
		waited, k.caller.pulse = pulse, min(2*pulse, longestCommandSilence)
	}
	k.caller.mu.Unlock()
	if waited != 0 {
		k.Closed(fmt.Errorf("no answer for %v", waited))
	}
}

// Frame implements [Receiver].
func (k *commandLink) Frame(frame []byte) {
	k.caller.mu.Lock()
	k.spoke = time.Now()
	k.caller.mu.Unlock()
	switch f := wire.Frame(frame); f.Type() {
	case wire.TypeError:
		refusal := new(wire.Error)
		k.Closed(errors.Join(refusal.Decode(f.Body()), refusal))
	case wire.TypeFleetAnswer:
		a := new(wire.FleetAnswer)
		if err := a.Decode(slices.Clone(f.Body())); err != nil {
			k.Closed(err)
			return
		}
		k.caller.mu.Lock()
		defer k.caller.mu.Unlock()
		k.heard, k.caller.patience, k.caller.pulse = time.Now(), 0, 0
		k.caller.edges.succeeded()
		k.served += int(wire.Flag(a.Result != wire.RetryLater, 1))
		if answers := k.waiting[a.Token]; answers != nil {
			answers <- a
			delete(k.waiting, a.Token)
		}
	default:
	}
}

// Closed implements [Receiver].
func (k *commandLink) Closed(err error) {
	l := k.caller
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == k {
		l.current, l.err = nil, l.edges.failed(err)
	}
	k.cancel()
}
