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

// roundGaps lie between the rounds of a recall, since any packet may be lost. A listener that has come back ignores later ones.
var roundGaps = [...]time.Duration{5 * time.Second, 15 * time.Second}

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

// Recall tells the listeners of earlier runs to register again, and then forgets them. date is the cluster's, in Unix seconds.
// It returns how many there were, and the last error in reaching one.
func (b *Book) Recall(ctx context.Context, date uint32, ways Ways) (count int, err error) {
	former, err := b.Former(date)
	if err != nil || len(former) == 0 {
		return 0, err
	}
	if err := sharePorts(ways.Ports, true); err != nil {
		return len(former), err
	}
	err = ways.tell(ctx, former)
	for _, gap := range roundGaps {
		if sleep(ctx, gap) {
			err = ways.tell(ctx, former)
		}
	}
	if ctx.Err() != nil {
		return len(former), nil // the ports are closed, and the next run begins again
	}
	b.recalled.Store(true)
	return len(former), errors.Join(err, sharePorts(ways.Ports, false))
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
