package replicaserver

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/directory"
)

const (
	carryPurpose = "harrowgate: a message between groups, version 1"
	carryTick    = 20 * time.Millisecond
	// carryQueue bounds the messages that wait to be checked. One more is dropped, and its sender asks again.
	carryQueue = 2 * wire.MaxGroups
)

// A carrier runs the replica's directory.Carrier. It signs and checks messages on a
// goroutine of its own, so that neither a link nor the node's lock waits for that.
type carrier struct {
	server  *server
	courier replica.Courier // guarded by the node's lock
	arrived chan []byte
	told    directory.Stats // in the log
}

func newCarrier(s *server) *carrier {
	group := s.config.Group()
	own := []wire.Key{wire.KeyOf(pki.LineupName(group, int(s.lineup())))}
	for index := range s.config.Peers {
		name := pki.ReplicaNameIn(group, index)
		own = append(own, wire.KeyOf(name), wire.KeyOf(admin.MovesOf(name)))
	}
	courier := replica.NewCourier(s.node, directory.Config{Group: group.Index, Groups: group.Count}, own)
	return &carrier{server: s, courier: courier, arrived: make(chan []byte, carryQueue)}
}

// take takes a Carry frame from an edge.
func (c *carrier) take(frame wire.Frame) error {
	var m wire.Carry
	if err := m.Decode(frame.Body()); err != nil {
		return err
	}
	select {
	case c.arrived <- append([]byte(nil), m.Signed...):
	default:
	}
	return nil
}

func (c *carrier) run(ctx context.Context) {
	s := c.server
	ticks := procs.NewTimer(steady.UntilNext(carryTick))
	defer ticks.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
			c.tick()
			ticks.Reset(s.ticker.untilChore(carryTick))
		case signed := <-c.arrived:
			if err := c.receive(signed); err != nil {
				s.warn("refused a message from another group", "error", err)
			}
		}
	}
}

func (c *carrier) tick() {
	s := c.server
	var questions []directory.Message
	var stats directory.Stats
	s.enter(func() { questions, stats = c.courier.Tick(s.Now()), c.courier.Stats() })
	for _, q := range questions {
		c.send(q)
	}
	if stats.Facts != c.told.Facts || stats.Revocations != c.told.Revocations {
		s.log.Info("took news from another group", "facts", stats.Facts-c.told.Facts, "revocations", stats.Revocations-c.told.Revocations)
	}
	if stats.Err != nil && c.told.Err == nil {
		s.warn("cannot log news from another group, and will ask again", "error", stats.Err)
	}
	c.told = stats
}

func (c *carrier) receive(signed []byte) error {
	s := c.server
	signer, text, err := s.config.Credential.Verify(carryPurpose, signed, s.certificateTime())
	if err != nil {
		return err
	}
	m, err := directory.DecodeMessage(text)
	switch {
	case err != nil:
		return err
	case signer.Role != pki.RoleReplica || signer.Group.Index != m.From:
		return fmt.Errorf("%s is no replica of group %d", signer.Name, m.From)
	case s.revocations.revoked(signer) || s.node.Revocations().Covers(pki.LineupName(signer.Group, signer.Lineup), signer.Issued) || s.healer.disowns(signer):
		return fmt.Errorf("%s: %w", signer.Name, errRevoked)
	}
	if err := s.salvaged.Check(m.From, cmp.Or(signer.Group.ID, signer.Cluster)); err != nil {
		return err
	}
	var answered bool
	if s.enter(func() { m, answered = c.courier.Receive(m) }); answered {
		c.send(m)
	}
	return nil
}

func (c *carrier) send(m directory.Message) {
	s := c.server
	signed, err := s.config.Credential.Sign(carryPurpose, m.Append(nil))
	if err != nil {
		s.warn("cannot sign a message to another group", "error", err)
		return
	}
	frame := (&wire.Carry{To: uint8(m.To), Signed: signed}).Append(nil)
	s.enter(func() { c.courier.Send(frame) })
}
