package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/base/lobby"
	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/fetches"
)

const (
	// maxLinks bounds the connections from edges. So does half the open-file
	// limit, which leaves files for peers and the store. One more is refused.
	maxLinks = 8192
	// linkQueue bounds the bytes that wait for one link. A link that falls
	// further behind is closed, and its edge sends again what is unanswered.
	linkQueue = 64 << 20
	// linkSilence ends a link that has pinged and then brings no bytes. TCP would keep
	// it for minutes, with its share of the credits, and a primary that no edge
	// reaches would not know. Links for reads never ping.
	linkSilence = 2 * time.Second
)

// serveLink passes one link's frames to the node, and the node's to it.
func (s *server) serveLink(_ context.Context, c *conn) error {
	defer s.links.Add(-1)
	if limit := min(maxLinks, lobby.Files()/2); s.links.Add(1) > int64(limit) {
		return fmt.Errorf("edges already hold %d connections, which is the limit", limit)
	}
	out := newSendQueue(c, linkQueue)
	out.sent = fetches.Sent
	relieved := make(chan struct{}, 1)
	var edge *replica.Edge
	var err error
	s.enter(func() {
		edge, err = s.node.Connect(c.speaks, func(frame []byte) {
			if !s.post(out, frame) {
				c.close()
			}
			signal(relieved)
		})
	})
	if err != nil {
		return fmt.Errorf("%s: %w", c.peer.Name, err)
	}
	defer s.enter(func() {
		s.node.Disconnect(edge)
		delete(s.archiveLocks.byLink, c)
		s.copies.release(c.socket)
	})

	err = duplex(out, func() error { return s.readLink(c, out, edge, relieved) })
	for _, fault := range []error{wire.ErrMalformed, wire.ErrTooLarge, wire.ErrVersion, wire.ErrWrongGroup, replica.ErrFlooded, replica.ErrOldFormat, pki.ErrNoStatement} {
		if errors.Is(err, fault) {
			return fmt.Errorf("%s: %w", c.peer.Name, err)
		}
	}
	return nil
}

// hearOfGroups takes either frame in which an edge tells of the other groups.
func (s *server) hearOfGroups(frame wire.Frame) (err error) {
	var sharing wire.Sharing
	var others wire.Others
	if frame.Type() == wire.TypeSharing {
		if err = sharing.Decode(frame.Body()); err == nil {
			s.enter(func() { s.node.ShareMachines(int(sharing.Groups)) })
		}
	} else if err = others.Decode(frame.Body()); err == nil {
		s.enter(func() { s.node.Formats().HearOfOthers(others.Ready) })
	}
	return err
}

func (s *server) readLink(c *conn, out *sendQueue, edge *replica.Edge, relieved <-chan struct{}) (err error) {
	var frame wire.Frame
	var request replica.Request
	var backlogged bool
	bookSent, salvagesSent := -1, 0
	look := func() { backlogged = edge.Backlogged() }
	receive := func() {
		err = s.node.Receive(edge, &request)
		look()
	}
	for traded, copies := false, false; err == nil; {
		if frame, err = wire.ReadFrame(c, frame, wire.BatchHeadSize+wire.MaxBatch); err != nil {
			break
		}
		if frame.Type() == wire.TypePing {
			var ping wire.Ping
			if err = ping.Decode(frame.Body()); err == nil {
				c.socket.LimitSilence(linkSilence)
				s.enter(func() { s.node.Ping(edge, wire.Commit(ping.Token)) })
				s.tellOfSalvages(c, out, &salvagesSent)
				s.tellMoves(out, &bookSent)
			}
			continue
		}
		if frame.Type() == wire.TypeReplaced {
			return s.hearStatement(frame.Body())
		}
		if frame.Type() == wire.TypeUnfit {
			s.enter(edge.Unfit)
			continue
		}
		if frame.Type() == wire.TypeSharing || frame.Type() == wire.TypeOthers {
			err = s.hearOfGroups(frame)
			continue
		}
		if frame.Type() == wire.TypeClock {
			err = s.hearClock(frame)
			continue
		}
		if frame.Type() == wire.TypeTicketKeys {
			if !traded {
				s.offerLockedKeys(out)
			}
			traded, err = true, s.tradeKeys(c, out, frame)
			continue
		}
		switch frame.Type() {
		case wire.TypeSalvaged:
			s.hearOfSalvages(frame.Body())
			continue
		case wire.TypeKafkaHello:
			err = s.answerKafkaHello(out, frame)
			continue
		case wire.TypeQuestion:
			err = s.answerQuestion(out, frame)
			continue
		case wire.TypeStranded:
			err = s.healer.hearOfStranded(frame)
			continue
		case wire.TypeCarry:
			err = s.carrier.take(frame)
			continue
		case wire.TypeArchiveLock:
			err = s.takeArchiveLock(c, frame)
			continue
		case wire.TypeLockedKeys:
			err = s.takeLockedKeys(frame)
			continue
		case wire.TypeBatch:
			procs.Hurry() // every write waits for the primary
			c.socket.ReadAhead()
		case wire.TypeCopy:
			if c.socket.ReadAhead(); !copies {
				copies = true
				s.enter(func() { s.copies.admit(c.socket) })
			}
		case wire.TypeTail:
			out.shrinks.Store(true)
		}
		err = request.Parse(frame)
		if err == nil {
			err = request.CheckGroup(s.config.Group())
		}
		if err == nil {
			s.enter(receive)
		}
		for backlogged && err == nil {
			select {
			case <-relieved:
				s.enter(look)
			case <-s.halted:
				return nil
			}
		}
	}
	return err
}
