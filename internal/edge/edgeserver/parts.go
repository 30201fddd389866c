package edgeserver

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"slices"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/links"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A part is an edge's core for one group, and its links.
type part struct {
	hub   *hub.Hub
	links *links.Links
}

// newPart returns the part for one of a configuration's groups.
func (s *server) newPart(cfg config.Edge, index int, newHub func(edge.Config, *slog.Logger) *hub.Hub) (p part, err error) {
	core := edge.Config{Cluster: cfg.Cluster, Commands: cfg.Commands, Seed: rand.Uint64()}
	core.Group, _ = cfg.Group(index)
	core.Lineups.Current, core.Lineups.Next = cfg.Lineups(index)
	core.Replicas = int(core.Lineups.Current.Size)
	if len(cfg.Splits) > 0 {
		core.Map = cfg.GroupMap().Wire()
	}
	log := s.options.Logger
	if cfg.GroupCount() > 1 {
		log = log.With("group", index)
	}
	p.hub = newHub(core, log)
	if p.links, err = links.New(p.hub, cfg, &s.hosts, s.options.Dial); err == nil {
		p.links.Groups, p.links.Splits, p.links.Salvaged, p.links.Doubts = s.links, s.splits.learn, s.salvaged, s.splits.doubts
		p.links.KeepRevocations(s.kept.add)
	}
	return p, err
}

// links returns those of each group that serves.
func (s *server) links() []*links.Links { return *s.linksByGroup.Load() }

// enlist makes a part the next group that serves. Calls must not overlap.
func (s *server) enlist(p part) groups.Group {
	s.linksByGroup.Store(new(append(slices.Clip(s.links()), p.links)))
	return groups.Group{Hub: p.hub, Relay: reading.NewRelay(s.life, p.hub, p.links, rand.Uint64())}
}

// runLinks keeps a part in touch with its replicas until its life ends. If the whole edge is stopping, the MQTT door first uses them once more.
func (s *server) runLinks(life context.Context, p part) {
	ctx, stop := context.WithCancel(context.WithoutCancel(life))
	s.running.Go(func() error {
		defer stop()
		<-life.Done()
		if s.life.Err() != nil {
			s.mqtt.Resign()
		}
		return nil
	})
	s.running.Go(func() error { return p.links.Run(ctx) })
	s.running.Go(func() error { tick(ctx, p.hub); return nil })
}

// runReading starts the rest of a group's work.
func (s *server) runReading(g groups.Group) {
	s.running.Go(func() error { g.Relay.Run(s.life); return nil })
	if g.Hub != s.hub {
		s.running.Go(func() error { s.live.First.SweepMQTT(s.life, g); return nil })
	} else {
		s.running.Go(func() error { s.live.SweepBranches(s.life); return nil })
	}
}

// takesAnnouncement reports whether a connection is a replica's, which then says where its group is.
func (s *server) takesAnnouncement(conn *tls.Conn, socket *accept.Socket) bool {
	state := conn.ConnectionState()
	if state.NegotiatedProtocol != wire.AnnouncementProtocol {
		return false
	}
	from, err := pki.PeerIdentity(state)
	switch known := s.links(); {
	case err != nil || from.Role != pki.RoleReplica || from.Group.Index > len(known) || from.Group.Index == len(known) && !s.salvaged.HasAny():
		return false // the door refuses it
	case from.Group.Index < len(known):
		err = known[from.Group.Index].Announced(conn, from)
	default:
		err = s.splits.meetChild(conn, from)
	}
	if err != nil {
		s.hub.Sparse.Warn("refused a replica's word on where its group is", "replica", from.Name, "error", err)
	}
	_ = socket.Close()
	return true
}
