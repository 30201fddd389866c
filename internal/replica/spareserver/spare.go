// Package spareserver runs a spare as a process. It waits until a group's primary offers it a replica's seat, and
// then runs that replica. If the seat is called off before it takes over, the spare deletes its copy and waits again.
package spareserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/healing"
	"corvale.example/harrowgate/internal/replica/replicaserver"
)

const maxRequestBytes = 64 << 10

// A RunFunc runs a replica until ctx ends, with at least these options.
type RunFunc func(ctx context.Context, replica config.Replica, options replicaserver.Options) error

// Run serves until ctx ends, or the spare's replica has to stop.
func Run(ctx context.Context, dir string, log *slog.Logger, run RunFunc) error {
	desk, age := new(healing.Desk), steady.NewStopwatch()
	for ctx.Err() == nil {
		folder, err := config.LoadSpare(dir)
		if err != nil {
			return err
		}
		replica, err := folder.Replica()
		if err != nil {
			return err
		}
		revoked, _, err := blocklist.Open(folder.Folder())
		if err != nil {
			return err
		}
		s := &spare{folder: folder, revoked: revoked, log: log.With("node", folder.Credential.Name), age: age, desk: desk}
		phase, end := context.WithCancel(ctx)
		s.endPhase = end
		if replica == nil {
			err = s.wait(phase)
		} else {
			err = s.serve(phase, *replica, run)
		}
		if end(); err != nil || replica != nil && !s.released {
			return err
		}
	}
	return nil
}

// A spare lasts for one phase: while it is free, or while it has one seat.
type spare struct {
	folder   config.Spare
	log      *slog.Logger
	age      steady.Stopwatch
	endPhase context.CancelFunc

	mu      sync.Mutex
	desk    *healing.Desk // it outlasts the phase, as does age
	held    *healing.Key
	offered *config.SeatOffer // by the call that is being answered
	caller  pki.Identity      // of that call
	// revoked has the nodes that primaries have said are shut out. It is only for refusing calls, and a seat does not inherit it.
	revoked *blocklist.List
	// Either of these ends the phase.
	taken, released bool
	// outlived says that the seat was released by a later history of its group.
	outlived bool
}

// wait returns when ctx ends, which it does once the spare has taken a seat.
func (s *spare) wait(ctx context.Context) error {
	at, own := s.folder.Listen, s.folder.Credential
	peers, err := new(net.ListenConfig).Listen(ctx, "tcp", at.Peer)
	if err != nil {
		return fmt.Errorf("peer listener: %w", err)
	}
	defer peers.Close()
	operators, err := new(net.ListenConfig).Listen(ctx, "tcp", at.Admin)
	if err != nil {
		return fmt.Errorf("admin listener: %w", err)
	}
	s.log.Info("waiting as a spare", "peer_address", peers.Addr().String())
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return s.answerPrimaries(ctx, peers, func() replicaserver.Progress { return replicaserver.Progress{} })
	})
	tasks.Go(func() error {
		return s.answer(ctx, operators, pki.RoleAdmin, admin.PathCertificate, handle(func(_ pki.Identity, _ netip.Addr, r config.Renewal) (struct{}, error) {
			return struct{}{}, r.GiveTo(own)
		}))
	})
	tasks.Go(func() error {
		return telemetry.Serve(ctx, at.Metrics, own, s.log, telemetry.Source[struct{}]{
			Read:    func(context.Context) (struct{}, error) { return struct{}{}, nil },
			Ready:   func(struct{}) error { return nil },
			Metrics: func(struct{}) []telemetry.Metric { return nil },
		})
	})
	return tasks.Wait()
}

// serve runs the replica whose seat the spare has.
func (s *spare) serve(ctx context.Context, replica config.Replica, run RunFunc) error {
	s.held = &healing.Key{
		Replica: replica.Credential.Name, Group: replica.Group().Index, History: replica.History().String(),
		Lineup: replica.Credential.Lineup, Since: replica.Residence().Since,
	}
	err := run(ctx, replica, replicaserver.Options{WhileMoving: func(ctx context.Context, peers net.Listener, progress func() replicaserver.Progress) {
		_ = s.answerPrimaries(ctx, peers, progress) // the replica closes the listener
	}})
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.released {
		return err
	}
	if s.outlived {
		kept, err := s.folder.SetSeatAside(s.held.Since)
		s.log.Warn("a salvage has replaced the seat's group, so this spare sets its copy aside; that may have writes which the new history lacks, and can be deleted otherwise", "folder", kept)
		return err
	}
	s.log.Info("the seat was called off, so this spare deletes its copy", "replica", s.held.Replica)
	return s.folder.Vacate()
}

func (s *spare) answerPrimaries(ctx context.Context, peers net.Listener, progress func() replicaserver.Progress) error {
	return s.answer(ctx, peers, pki.RoleReplica, admin.PathSpare, handle(func(from pki.Identity, at netip.Addr, call admin.SpareCall) (healing.Answer, error) {
		if own := s.folder.Credential.Name; call.Spare != own {
			return healing.Answer{}, fmt.Errorf("%s answers there", own)
		} else if call.Group != from.Group.Index || call.Release != nil && call.Release.Group != call.Group || (call.Offer == nil) != (call.Replica == nil) {
			return healing.Answer{}, fmt.Errorf("the call of %s is malformed, or for another group", from.Name)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if err := s.checkCaller(from, call.ShutOut); err != nil {
			return healing.Answer{}, err
		}
		learnAddresses(from, at, call)
		s.offered, s.caller = call.Replica, from
		made := progress()
		if made.Full {
			s.desk.Fail(s.age.Elapsed(), "its file system was full")
		}
		a, err := s.desk.Answer(s.age.Elapsed(), call.Call, s)
		a.Doing, a.Gains, a.Budget = made.Doing, made.Gains, int64(s.folder.DiskBudget)
		return a, err
	}))
}

// learnAddresses lets the spare reach the group of an offer while the name server is down.
// A primary never dials its own host, so the address that it calls from stands for that.
func learnAddresses(from pki.Identity, at netip.Addr, call admin.SpareCall) {
	if index, _ := from.ReplicaIndex(); call.Replica != nil && index < len(call.Replica.Peers) {
		dial.System.Suggest(config.Host(call.Replica.Peers[index]), []netip.Addr{at})
	}
	for host, addresses := range call.Found {
		dial.System.Suggest(host, addresses)
	}
}

// checkCaller refuses one that is known to be revoked, and otherwise keeps what it says of others. The caller holds s.mu.
func (s *spare) checkCaller(from pki.Identity, others config.ShutOut) error {
	if from.IsRevokedIn(s.revoked.RevokedBefore) || s.revoked.Refuses(pki.LineupName(from.Group, from.Lineup), from.Issued) {
		return fmt.Errorf("this certificate of %s is revoked", from.Holder())
	}
	if len(s.revoked.Add(others.Revocations())) > 0 {
		if err := s.revoked.Save(); err != nil {
			s.log.Warn("cannot store revocations, so after a restart this spare must hear of them again", "error", err)
		}
	}
	return nil
}

// answer serves one path to one role. A phase that a request has ended is over only when its answer has left.
func (s *spare) answer(ctx context.Context, l net.Listener, role pki.Role, path string, handler http.Handler) error {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		reply(w, http.StatusServiceUnavailable, map[string]string{"error": s.folder.Credential.Name + " is a spare that has no replica's seat"})
	})
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		_ = http.NewResponseController(w).Flush() // a caller that hears nothing asks again
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.taken || s.released {
			s.endPhase()
		}
	})
	return telemetry.ServeHTTP(ctx, tls.NewListener(l, s.folder.Credential.ServerTLS(role)), mux, func(*http.Request) bool { return true }, s.log)
}

func handle[In, Out any](do func(from pki.Identity, at netip.Addr, request In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		var out Out
		from, err := pki.PeerIdentity(*r.TLS)
		if err = errors.Join(err, json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&in)); err == nil {
			at, _ := netip.ParseAddrPort(r.RemoteAddr) // of a TCP connection
			out, err = do(from, at.Addr(), in)
		}
		if err != nil {
			reply(w, http.StatusBadRequest, map[string]string{"error": err.Error()})
		} else {
			reply(w, http.StatusOK, out)
		}
	}
}

func reply(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // as above
}

// Holds implements healing.Folder.
func (s *spare) Holds() *healing.Key { return s.held }

// Take implements healing.Folder. After a failure the next phase looks at what the folder has.
func (s *spare) Take(seat healing.Seat) error {
	if s.taken {
		return errors.New("the spare is looking at its folder again")
	}
	s.taken = true
	if err := s.folder.Take(*s.offered); err != nil {
		s.log.Error("cannot save a seat", "replica", seat.Replica, "error", err)
		return err
	}
	s.log.Info("took a replica's seat", "replica", seat.Replica, "from", seat.From)
	s.held = &seat.Key
	return nil
}

// Vacate implements healing.Folder.
func (s *spare) Vacate() {
	s.released, s.outlived = true, s.outlived || cmp.Or(config.ID(s.caller.Group.ID), s.folder.Cluster).String() != s.held.History
}
