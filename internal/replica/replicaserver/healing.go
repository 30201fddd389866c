package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/healing"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// quietRebuildRate is how fast a spare copies from a group that takes no writes.
	quietRebuildRate = int64(256 * config.MiB)
	spareTimeout     = 2 * time.Second
	// spareNameAge is how often each replica looks a free spare's host up.
	spareNameAge = time.Minute
)

// A healer runs the replica's healing.Healer, and makes its calls to spares.
type healer struct {
	server *server
	core   *healing.Healer // guarded by the node's lock
	// stranded has when an edge last said that it reaches each replica that is without a primary, or 0.
	stranded [wire.MaxReplicas]atomic.Int64
	spares   map[string]admin.Node
	told     []healing.Wait // in the log
}

func newHealer(s *server) *healer {
	h, cfg := &healer{server: s, spares: map[string]admin.Node{}}, s.config
	h.core = healing.New(healing.Config{
		Cluster: cfg.Cluster.String(), History: cfg.History().String(), Group: cfg.Group().Index, Lineup: int(s.lineup()), SameMachine: config.SameMachine,
		IsRevoked: func(spare string) bool { return s.revocations.timeOf(spare) > 0 },
		IsEarlier: func(history string) bool {
			var id config.ID
			return id.UnmarshalText([]byte(history)) == nil && cfg.History().Follows(id)
		},
	}, healing.NodeLog{Node: s.node, Index: cfg.Index, Budget: int64(cfg.DiskBudget), Locate: h.locate, Decided: h.logDecision})
	return h
}

// locate is called with the node's lock held.
func (h *healer) locate(index int) healing.Member {
	s := h.server
	m := healing.Member{Name: host{s}.name(index), Host: strings.ToLower(config.Host(s.book.Whereabouts(index))), Arrived: s.book.Residence(index).Since, Unreached: math.MaxInt64}
	if at := h.stranded[index].Load(); at != 0 {
		m.Unreached = s.Now() - time.Duration(at)
	}
	known, _ := s.node.PrimaryDirectory()
	m.Moving = slices.ContainsFunc(host{s}.movePlans(known), func(p admin.MovePlan) bool { return p.Index == index && !p.CalledOff })
	return m
}

// hearOfStranded takes an edge's wire.Stranded.
func (h *healer) hearOfStranded(frame wire.Frame) error {
	var m wire.Stranded
	err := m.Decode(frame.Body())
	for index := range h.stranded {
		if m.Replicas&(1<<index) != 0 {
			h.stranded[index].Store(int64(h.server.Now()))
		}
	}
	return err
}

func (h *healer) run(ctx context.Context) {
	s := h.server
	every(ctx, healing.DefaultPeriod, func() {
		var calls []healing.Dispatch
		var status *healing.Status
		s.enter(func() {
			calls, status = h.core.Tick(s.Now()), h.core.Status()
			for _, spare := range h.core.Facts().Spares {
				if spare.Available() { // a backup may become the primary while the name server is down
					dial.System.Known(config.Host(spare.Peer), spareNameAge)
				}
			}
		})
		h.keepClients(status)
		for _, d := range calls {
			h.call(ctx, d)
		}
		h.logWaits(status)
	})
	h.keepClients(nil)
}

// keepClients closes those of the spares that a status does not list.
func (h *healer) keepClients(status *healing.Status) {
	for name, client := range h.spares {
		if status == nil || !slices.ContainsFunc(status.Spares, func(s healing.SpareStatus) bool { return s.Name == name }) {
			client.Close()
			delete(h.spares, name)
		}
	}
}

func (h *healer) call(ctx context.Context, d healing.Dispatch) {
	s, request := h.server, admin.SpareCall{Spare: d.To.Name, Call: d.Call}
	request.ShutOut = s.shutOut()
	if seat := d.Call.Offer; seat != nil {
		request.Replica = new(s.config.OfferSeat(seat.Index, d.Source, seat.Since, s.book))
		request.Found = map[string][]netip.Addr{}
		for _, peer := range request.Replica.Peers {
			request.Found[config.Host(peer)] = dial.System.Hint(config.Host(peer))
		}
	}
	client, known := h.spares[d.To.Name]
	if !known {
		client = admin.NewNode(s.config.Credential, pki.RoleSpare, d.To.Peer)
		h.spares[d.To.Name] = client
	}
	s.running.Go(func() {
		answer, err := admin.Post[healing.Answer](ctx, client, spareTimeout, admin.PathSpare, request)
		s.enter(func() { h.core.Hear(s.Now(), d.To.Name, answer, err) })
	})
}

func (h *healer) logDecision(seat healing.Seat) {
	h.server.log.Info("logged a step of a rebuild", "replica", seat.Replica, "stage", seat.Stage, "why", seat.Why, "from", seat.From, "spare", seat.Spare, "to", seat.To)
}

func (h *healer) logWaits(status *healing.Status) {
	var waits []healing.Wait
	if status != nil {
		waits = status.Waits
	}
	for _, w := range waits {
		if !slices.ContainsFunc(h.told, func(old healing.Wait) bool { return old.Replica == w.Replica && old.Hold == w.Hold }) {
			h.server.log.Info("a replica is away, and is not being rebuilt", "replica", w.Replica, "hold", w.Hold, "why", w.Why)
		}
	}
	h.told = waits
}

// settleSeats puts in the book each seat for which the log has shut the old machine out. Peers and edges then accept that spare.
func (h *healer) settleSeats() {
	s := h.server
	for index := range s.book.Len() {
		var at config.Residence
		s.enter(func() {
			name := host{s}.name(index)
			if seat, settled := h.core.Settled(name, s.node.Revocations().RevokedBefore(wire.KeyOf(name))); settled {
				spare := h.core.Facts().Spare(seat.Spare)
				at = config.Residence{Since: seat.Since, Peer: spare.Peer, Link: spare.Link, Admin: spare.Admin, Holder: spare.Name}
			}
		})
		switch known := s.book.Residence(index); {
		case at.Since > known.Since:
			s.noteMoves([]int{index}, s.book.Settle(index, at))
		case at.Since == known.Since && at.Holder != known.Holder: // version 0.7.0 kept no name
			s.noteMoves(nil, s.book.Settle(index, at))
		}
	}
}

// disowns reports whether the directory contradicts the seat that the signer of another group's message claims.
// It may not have that seat yet, and could not learn of it if it refused. The edge that carried the message has checked it.
func (h *healer) disowns(signer pki.Identity) (contradicts bool) {
	if signer.Spare != nil {
		h.server.enter(func() {
			spare := h.core.Facts().Spare(signer.Spare.Name)
			contradicts = spare.Seated != nil && (spare.Seated.Replica != signer.Name || spare.Seated.Since != signer.Issued)
		})
	}
	return contradicts
}

// A spareHost is the replica as a spare sees it that follows. It lends its log only for a seat that the log has given.
type spareHost struct {
	host
	spare pki.Identity
	index int
}

func (h spareHost) key() healing.Key { return h.healer.core.Key(h.spare.Name, h.spare.Issued) }

func (h spareHost) State() moving.State {
	state, wanted := h.host.State(), false
	h.enter(func() { wanted = h.healer.core.Facts().Wants(h.spare.Spare.Name, h.key()) })
	state.Serving = state.Serving && wanted
	return state
}

// IsShutOut is true only of this very seat. The revocation may be that of a later one.
func (h spareHost) IsShutOut(int, uint64) bool {
	return h.book.Residence(h.index).Since == h.spare.Issued && h.book.CheckSeat(h.index, h.spare) == nil
}

func (h spareHost) ShutOut(ctx context.Context, _ int, _ uint64) error {
	outcome := make(chan error, 1)
	h.enter(func() { h.healer.core.TakeOver(h.spare.Spare.Name, h.key(), func(err error) { outcome <- err }) })
	select {
	case err := <-outcome:
		h.healer.settleSeats()
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h spareHost) CheckMove(ctx context.Context, index int, _ uint64, _ string) error {
	if index == h.config.Index {
		return errors.New("the old machine is back")
	}
	return h.host.CheckMove(ctx, index, h.spare.Issued, h.spare.Spare.Peer)
}

func (spareHost) Withdraw(int, vsr.Lineup) func() bool { return nil }

// Retire takes the word of a retired peer.
func (h spareHost) Retire(successor string) error {
	if !h.IsShutOut(0, 0) {
		return fmt.Errorf("%s has no seat", h.spare.Spare.Name)
	}
	return h.host.Retire(successor)
}
