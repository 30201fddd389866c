package replicaserver

import (
	"context"
	"errors"
	"io"
	"runtime/debug"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// errRetired ends the node of a replica that has marked its folder as retired.
var errRetired = errors.New("other replicas have taken over")

// signpost is all that a retired replica does, until ctx ends. It has no node, so it never votes. It tells edges
// and operators that were away where the group is now, and tells its peers that were away to retire too.
func (s *server) signpost(ctx context.Context, successor *config.Lineup) error {
	links, err := listenAt(ctx, "link", s.config.Listen.Link)
	if err != nil {
		return err
	}
	defer links.Close()
	debug.FreeOSMemory() // its successor may share this machine
	s.log.Info("this replica has retired, and only says where the new ones are; its data folder is no longer needed", "new_hosts", successor.Hosts())
	frame := wire.Lineup{Number: uint16(successor.Number), Size: uint8(len(successor.Replicas)), Begun: true, Addresses: successor.Text()}
	s.running.Go(func() {
		s.accept(ctx, links, pki.RoleEdge, func(_ context.Context, c *conn) error {
			err := errors.Join(c.send(frame.Append(nil)), c.socket.SetReadDeadline(time.Now().Add(linkSilence)))
			_, _ = io.Copy(io.Discard, c) // closing first could reset the connection before the edge has read
			return err
		})
	})
	var peers []string
	for peer := range s.book.Len() {
		if peer != s.config.Index {
			peers = append(peers, s.book.Whereabouts(peer))
		}
	}
	s.dismiss(ctx, int(s.lineup()), peers, frame.Addresses, time.Second)
	<-ctx.Done()
	return nil
}
