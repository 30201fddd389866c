// Package recall tells listeners that their edge has restarted. An edge that crashes or loses power
// sends nothing, and a listener may not ask for minutes. So the edge keeps their addresses in a file.
// No promise depends on that file: without it, a listener finds out at its next check.
package recall

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// A recall sends so many packets in each pause.
const (
	perPause = 500
	pause    = 10 * time.Millisecond
)

// Any packet may be lost, and the link to the field may return long after the edge. So a recall goes on in rounds, each
// a third of the time so far after the last, until every listener will have checked by itself. One that has come back ignores them.
const (
	leastGap    = 5 * time.Second
	gapShare    = 3
	recallLasts = 30 * time.Minute
)

// Ends are the addresses of a connection, or of a datagram.
type Ends struct{ Edge, Client netip.AddrPort }

// A Listener is a client that waits in silence.
type Listener struct {
	Ends
	// Dismissal is empty for a TCP connection. Otherwise it is the sealed datagram that ends the registration.
	Dismissal []byte
	// Rivalled says that the listener may be waiting on the registration before this one, which is then recalled too.
	Rivalled bool
}

// Ways are an edge's means of reaching its former listeners.
type Ways struct {
	// Ports are the TCP listeners on which their connections were accepted.
	Ports []*net.TCPListener
	// Send sends a listener its Dismissal.
	Send func(Listener)
}

// Recall tells the listeners of earlier runs to register again, and in the end forgets them. date returns the cluster's,
// in Unix seconds. After the first round, report is told how many there were, and the last error in reaching one.
func (b *Book) Recall(ctx context.Context, date func() uint32, ways Ways, report func(count int, err error)) {
	began := time.Now()
	for first := true; ; first = false {
		former, err := b.Former(date())
		if len(former) > 0 {
			err = ways.round(ctx, former)
		}
		if first && ctx.Err() == nil {
			report(len(former), err)
		}
		passed := time.Since(began)
		if len(former) == 0 && err == nil || passed >= recallLasts {
			b.recalled.Store(!first)
			return
		}
		if !sleep(ctx, max(passed/gapShare, leastGap)) {
			return // the next run begins again
		}
	}
}

func (w Ways) round(ctx context.Context, listeners []Listener) error {
	if err := sharePorts(w.Ports, true); err != nil {
		return err
	}
	return errors.Join(w.tell(ctx, listeners), sharePorts(w.Ports, false))
}

func (w Ways) tell(ctx context.Context, listeners []Listener) (lastErr error) {
	for i, l := range listeners {
		if i%perPause == 0 && !sleep(ctx, pause) {
			break
		}
		if len(l.Dismissal) > 0 {
			w.Send(l)
		} else if err := reset(l.Ends); err != nil {
			lastErr = err
		}
	}
	return lastErr
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
