// Package hub shares an edge's core among its doors and links.
//
// One mutex guards the core. Decrypting, checking, encrypting and every system
// call happen outside it.
package hub

import (
	"crypto/tls"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/base/sparselog"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An Outlet holds the answers that the core has given a door, until the core is
// unlocked and they can be sent.
type Outlet interface {
	// HandOver is called with the core still locked. It returns the work of
	// sending, which runs after the unlock and must not wait for a client.
	HandOver() (send func())
}

// started is the zero of the clock that cores are given.
var started = steady.NewStopwatch()

// A Hub is an edge's core with its lock.
type Hub struct {
	// Core may be used only between Lock and Unlock.
	Core *edge.Core
	Log  *slog.Logger
	// Sparse is the log for what clients can cause at will.
	Sparse *sparselog.Log
	// Uploads holds the requests that are still arriving. It needs no lock, and an edge's hubs share one.
	Uploads *upload.Room
	// Refusals is shared likewise. A door notes there what it refuses by itself, without the lock.
	Refusals *refusals.Book
	// Workers counts the goroutines that work for one connection or read.
	Workers sync.WaitGroup

	dateOrigin  atomic.Uint64   // the cluster's date at started, in Unix milliseconds, or 0
	behindUntil atomic.Int64    // since started
	due         []chan struct{} // by replica
	tickers     tickers

	mu       sync.Mutex
	real     realTime
	outlets  []Outlet // have been given answers since mu was locked
	children []*Hub   // of the groups that have split from this one while the edge ran
}

// New returns the hub of a new core.
func New(config edge.Config, log *slog.Logger) *Hub {
	h := &Hub{Core: edge.New(config), Log: log, Sparse: sparselog.New(log), Uploads: new(upload.Room), real: realTime{clock: steady.New(steady.Unslewed())}}
	h.Refusals = refusals.New(h.Sparse.Warn)
	for range wire.MaxReplicas {
		h.due = append(h.due, make(chan struct{}, 1))
	}
	return h
}

// Lock gives the caller the core, and the time to pass to it.
func (h *Hub) Lock() time.Duration {
	h.mu.Lock()
	return h.now()
}

// Flush has the next Unlock send what an outlet holds. A door calls it, with
// the core locked, when it puts the first answer there.
func (h *Hub) Flush(o Outlet) { h.outlets = append(h.outlets, o) }

// Unlock gives the core back, and sends what it produced meanwhile.
func (h *Hub) Unlock() {
	dispatch(h.release(make([]chan struct{}, 0, wire.MaxReplicas), make([]func(), 0, 4)))
}

// release unlocks the core, and appends the work that dispatch must then do.
func (h *Hub) release(signals []chan struct{}, sends []func()) ([]chan struct{}, []func()) {
	signals = h.settle(signals)
	for _, o := range h.outlets {
		sends = append(sends, o.HandOver())
	}
	h.outlets = h.outlets[:0]
	if refused := h.Core.TakeRefused(); refused != nil {
		// They are noted first, so that a client that has its answer can be inspected.
		sends = slices.Insert(sends, 0, func() {
			for _, r := range refused {
				if r.Ended {
					h.Refusals.NoteEnd(r.Credential, r.From, r.Door, r.Reason)
				} else {
					h.Refusals.Note(r.Credential, r.From, r.Refusal)
				}
			}
		})
	}
	h.mu.Unlock()
	return signals, sends
}

func dispatch(signals []chan struct{}, sends []func()) {
	for _, signal := range signals {
		nowait.Send(signal)
	}
	for _, send := range sends {
		send()
	}
}

// settle publishes the core's date, keeps its ticks coming, and appends the signals of its links that have something to send.
func (h *Hub) settle(signals []chan struct{}) []chan struct{} {
	if origin := h.Core.Uplink.Date(0); origin != h.dateOrigin.Load() {
		h.dateOrigin.Store(origin)
	}
	if h.Core.HasWork() {
		if h.Stir(); h.Core.Uplink.Patience() == 0 {
			procs.Hurry()
		}
	}
	due := h.Core.Uplink.CopiesDue()
	if primary, ok := h.Core.Uplink.Due(); ok {
		due |= 1 << primary
	}
	for replica, signal := range h.due {
		if due&(1<<replica) != 0 {
			signals = append(signals, signal)
		}
	}
	return signals
}

// Due is signalled when the core has batches for a replica.
func (h *Hub) Due(replica int) <-chan struct{} { return h.due[replica] }

// Identify returns what the certificate at the other end of a connection says.
func Identify(conn *tls.Conn) (edge.Identity, error) {
	state := conn.ConnectionState()
	id, err := pki.PeerIdentity(state)
	if err != nil {
		return edge.Identity{}, err
	}
	from, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // it is only shown
	return edge.Identity{
		Name: id.Name, Role: edge.Role(id.Role), Topics: id.Topics, Follow: id.Follow, Priority: id.Priority, Issued: id.Issued, Precedents: id.Precedents,
		Speaks: wire.FormatSpoken(state.NegotiatedProtocol), Expires: uint64(state.PeerCertificates[0].NotAfter.UnixMilli()), From: from.Addr().Unmap(),
	}, nil
}
