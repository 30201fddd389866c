package hub

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// NewChild returns the hub of a group that is to split from h's. It has a lock of its own.
func (h *Hub) NewChild(config edge.Config, log *slog.Logger) *Hub {
	child := New(config, log)
	h.mu.Lock()
	defer h.mu.Unlock()
	child.Uploads, child.Refusals, child.real = h.Uploads, h.Refusals, h.real // so that both count the cluster's clock from the same zero
	return child
}

// Divide runs a split's hand-over with both hubs locked. From then on, seats follow their gateways from h to the child.
func (h *Hub) Divide(child *Hub, handOver func(now time.Duration)) {
	h.Lock()
	h.children = append(h.children, child)
	h.finishWith(child, handOver)
}

// finishWith locks a child beside h, runs something, and unlocks both. Nobody locks a parent while holding its child.
func (h *Hub) finishWith(child *Hub, run func(now time.Duration)) {
	run(child.Lock())
	signals, sends := h.release(nil, nil)
	dispatch(child.release(signals, sends)) // sending may take either lock
}

func (h *Hub) childWith(core *edge.Core) *Hub {
	return h.children[slices.IndexFunc(h.children, func(child *Hub) bool { return child.Core == core })]
}

// A Seat leads a door to the hub that serves one of its clients, which a split may change.
// Whatever the door keeps for that client under a hub's lock is guarded by the seat's present hub.
type Seat struct {
	hub      atomic.Pointer[Hub] // changed only with both the old and the new one locked
	identity *edge.Identity
	conn     *edge.Conn // nil until a core has admitted the client
}

// Place must come first. The hub is the client's home, or one that its home has split from.
func (s *Seat) Place(h *Hub, id *edge.Identity) {
	s.hub.Store(h)
	s.identity = id
}

// Hub returns the present one. It can change at any time, unless the caller has it locked.
func (s *Seat) Hub() *Hub { return s.hub.Load() }

// Lock locks the client's hub. It first hands the client to any group that has split off with it since its last request.
func (s *Seat) Lock() (*Hub, time.Duration) {
	for {
		h := s.Hub()
		now := h.Lock()
		if s.Hub() != h {
			h.Unlock()
			continue
		}
		heir := s.heir(h)
		if heir == nil {
			return h, now
		}
		h.finishWith(h.childWith(heir), func(now time.Duration) {
			if s.conn != nil {
				s.conn.MoveTo(now, heir)
			} else {
				s.Moved(heir)
			}
		})
	}
}

// IsAt reports whether Lock would return a hub that the caller has locked. The answer stands until it is unlocked.
func (s *Seat) IsAt(h *Hub) bool { return s.Hub() == h && s.heir(h) == nil }

func (s *Seat) heir(h *Hub) *edge.Core {
	if s.conn != nil {
		return s.conn.Heir()
	}
	return h.Core.Heir(s.identity)
}

// Open is edge.Core.Open at the seat's hub, which is locked. The closer's Moved must call the seat's.
func (s *Seat) Open(now time.Duration, terms *edge.Terms, closer edge.Mover) (conn *edge.Conn, refusal *wire.Error) {
	s.conn, refusal = s.Hub().Core.Open(now, *s.identity, terms, closer)
	return s.conn, refusal
}

// Leave closes the connection that Open made, if there is one. The seat's hub is locked.
func (s *Seat) Leave(now time.Duration) { s.LeaveFor(now, "") }

// LeaveFor is Leave with a reason, as in edge.Core.ClosedFor.
func (s *Seat) LeaveFor(now time.Duration, why string) {
	if s.conn != nil {
		s.Hub().Core.ClosedFor(now, s.conn, why)
		s.conn = nil
	}
}

// Moved follows the client to a child's core. Both hubs are locked.
func (s *Seat) Moved(to *edge.Core) { s.hub.Store(s.Hub().childWith(to)) }
