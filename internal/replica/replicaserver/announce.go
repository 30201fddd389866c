package replicaserver

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// announceEvery is the time between two tries to reach an edge that is down.
const announceEvery = time.Second

// announce has a replica at a new address tell each edge where its group is, once in each run. A backup does so too, since the primary may be a spare, whose word edges refuse.
// An edge that was down while all the replicas changed their machines has no other way to find the group.
func (s *server) announce(ctx context.Context) {
	listed := s.config.EdgesToTell()
	if len(listed) == 0 {
		return
	}
	var telling sync.WaitGroup
	begun := map[string]bool{}
	every(ctx, announceEvery, func() {
		for _, address := range slices.Concat(listed, s.edgesInDirectory()) {
			if !begun[address] {
				begun[address] = true
				telling.Go(func() { s.announceTo(ctx, address) })
			}
		}
	})
	telling.Wait()
}

// primaryDirectory is empty unless this replica is the primary.
func (s *server) primaryDirectory() (d admin.Directory) {
	s.enter(func() {
		if known, leads := s.node.PrimaryDirectory(); leads {
			d.Facts = known.Facts()
		}
	})
	return d
}

// edgesInDirectory returns the binary addresses of the edges that any operator has added.
func (s *server) edgesInDirectory() (addresses []string) {
	var d admin.Directory
	s.enter(func() {
		known, _ := s.node.PrimaryDirectory()
		d.Facts = known.Facts()
	})
	for _, e := range d.Edges() {
		if e.Addresses != nil {
			addresses = append(addresses, e.Addresses.Binary)
		}
	}
	return addresses
}

// announceTo returns once an edge has been told, or ctx has ended.
func (s *server) announceTo(ctx context.Context, address string) {
	ctx, told := context.WithCancel(ctx)
	defer told()
	every(ctx, announceEvery, func() {
		var own wire.Lineup
		s.enter(func() {
			if p := s.node.Lineups().Current; s.node.Status().Serving && s.node.Format() >= wire.Format5 && p.Number == s.lineup() {
				own = wire.Lineup{Number: uint16(p.Number), Size: uint8(s.book.Len()), Begun: true, Addresses: p.Addresses}
			}
		})
		if own.Begun && s.tellEdge(ctx, address, own) == nil {
			told()
		}
	})
}

// tellEdge sends the lineup, the book, and any statements of salvages. It returns nil once the edge has echoed the lineup.
func (s *server) tellEdge(ctx context.Context, address string, own wire.Lineup) error {
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	settings := s.config.Credential.ClientTLS(pki.RoleEdge)
	settings.NextProtos = []string{wire.AnnouncementProtocol}
	conn, err := dial.TLS(ctx, address, settings)
	if err != nil {
		return err
	}
	defer conn.Close()
	limited := conn.SetDeadline(time.Now().Add(pulseTimeout))
	book, _ := s.book.Encode()
	_, sent := conn.Write(s.salvaged.AppendNews(wire.AppendBook(own.Append(nil), book), new(int)))
	echo, err := wire.ReadFrame(conn, nil, wire.MaxClientFrame)
	if err == nil && echo.Type() == wire.TypeSplits {
		err = errors.Join(errUnknownToEdge, s.tellOfSplits(conn))
	} else if err == nil && echo.Type() != wire.TypeLineup {
		err = wire.ErrMalformed
	}
	return errors.Join(limited, sent, err)
}

var errUnknownToEdge = errors.New("the edge has yet to hear of this group")

// tellOfSplits answers an edge that does not know the replica's group, whose parent may have gone back in time to before the split.
func (s *server) tellOfSplits(conn io.Writer) error {
	var m wire.Splits
	if s.enter(func() { m.Map = s.node.Splits().Map }); m.Map == nil {
		return nil
	}
	_, err := conn.Write(m.Append(nil))
	return err
}
