package edgeserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/links"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// splits runs the edge's groups.Growth.
type splits struct {
	server  *server
	keeping sync.Mutex
	doubts  *groups.Doubts

	mu     sync.Mutex
	growth groups.Growth
	config config.Edge // with every split that has happened
}

func newSplits(s *server) *splits {
	sp := &splits{server: s, config: s.config}
	sp.growth = groups.Growth{Map: s.config.GroupMap().Wire(), Open: sp.open}
	sp.doubts = groups.NewDoubts(s.config.GroupCount(), func() int { return len(s.live.Now().Set) })
	return sp
}

// meetChild takes the announcement of a group that the edge does not know. A salvage may have lost the split that made it.
func (sp *splits) meetChild(conn *tls.Conn, from pki.Identity) error {
	m, err := links.AskSplits(conn)
	if err != nil {
		return err
	}
	made, cfg := m.Done().SplitOf(from.Group.Index), sp.known()
	if from.Spare != nil || made == nil || from.Group.Index != cfg.GroupCount() || m.Map.Roots != cfg.GroupMap().Roots {
		return errors.New("it is not of the group that the next split makes")
	} else if history, salvaged := sp.server.salvaged.Latest(made.Parent); !salvaged || !config.SameGroup(from.Group.ID, history) {
		return errors.New("it is not from a split that a salvage can have lost")
	}
	if err := errors.Join(sp.doubts.CheckLost(made.Parent, min(from.Lineup, int(made.Lineup.Number))), sp.server.checkRevoked(from)); err != nil {
		return err
	}
	return sp.learn(from.Group.Index, wire.Splits{Map: cfg.GroupMap().Wire().With(*made)})
}

func (sp *splits) learn(from int, m wire.Splits) error {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if err := sp.growth.Learn(from, m); err != nil {
		return fmt.Errorf("this edge cannot follow a split: %w", err)
	}
	return nil
}

func (sp *splits) open(m *wire.Map) (groups.Child, error) {
	s, index := sp.server, m.Count()-1
	g, err := config.GroupMapOf(m)
	if err != nil {
		return nil, err
	} else if index != sp.config.GroupCount() {
		return nil, fmt.Errorf("its node.toml does not list the %d groups that the cluster was made with", m.Roots)
	}
	p, err := s.newPart(sp.config.WithSplits(g), index, s.live.Now().Set[m.SplitOf(index).Parent].Hub.NewChild)
	if err != nil {
		return nil, err
	}
	p.links.Kafka, p.links.Keys = s.kafka, s.datagrams.KeysFor(p.hub)
	ctx, stop := context.WithCancel(s.life)
	s.runLinks(ctx, p)
	return &child{p, sp, stop}, nil
}

// A child implements groups.Child.
type child struct {
	part
	splits *splits
	stop   context.CancelFunc
}

func (c *child) Discard() {
	c.stop()
	c.links.Discard()
}

func (c *child) Serve(m *wire.Map) {
	sp, s, parent := c.splits, c.splits.server, m.SplitOf(m.Count()-1).Parent
	g, _ := config.GroupMapOf(m) // open has read its lineups
	sp.config = sp.config.WithSplits(g)
	before, group := s.live.Now().Set, s.enlist(c.part)

	before[parent].Hub.Divide(c.hub, func(now time.Duration) {
		old := before[parent].Hub.Core
		old.LearnMap(m)
		c.hub.Core.LearnMap(m)
		s.live.Grow(group, m)
		s.datagrams.Divide(c.hub, m, old.Divide(now, c.hub.Core))
	})
	for _, other := range before {
		other.Hub.Lock()
		other.Hub.Core.LearnMap(m)
		other.Hub.Unlock()
	}
	s.runReading(group)
	c.hub.Log.Info("this group has split from another", "parent", parent)
	s.running.Go(sp.keep)
}

// keep has the edge's folder remember the splits. No link waits for that disk.
func (sp *splits) keep() error {
	sp.keeping.Lock()
	defer sp.keeping.Unlock()
	if err := sp.known().KeepSplits(); err != nil {
		sp.server.hub.Log.Warn("cannot keep the new group's addresses; after a restart this edge learns them again from that group's parent", "error", err)
	}
	return nil
}

func (sp *splits) known() config.Edge {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.config
}
