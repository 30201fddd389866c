package replicaserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/base/lobby"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/store"
)

// acceptBackoff is the pause after accept itself fails.
const acceptBackoff = 20 * time.Millisecond

type listeners struct{ peer, link net.Listener }

func listenAt(ctx context.Context, name, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s listener: %w", name, err)
	}
	return listener, nil
}

// listenEarly opens the operators' port, before the data folder is checked. It tries the
// folder's lock and the other ports too, so that a mistake is not reported minutes later.
func listenEarly(ctx context.Context, at config.ReplicaAddresses, folder vfs.FS) (net.Listener, error) {
	if err := store.CheckUnclaimed(folder); err != nil {
		return nil, err
	}
	l, err := listen(ctx, at, nil)
	if err != nil {
		return nil, err
	}
	l.close()
	return listenAt(ctx, "admin", at.Admin)
}

// listen opens the ports for peers and edges.
func listen(ctx context.Context, at config.ReplicaAddresses, wrapLink func(net.Listener) net.Listener) (l listeners, err error) {
	if l.peer, err = listenAt(ctx, "peer", at.Peer); err != nil {
		return l, err
	}
	if l.link, err = listenAt(ctx, "link", at.Link); err != nil {
		return l, errors.Join(err, l.peer.Close())
	}
	if wrapLink != nil {
		l.link = wrapLink(l.link)
	}
	return l, nil
}

func (l listeners) close() {
	_ = l.peer.Close()
	_ = l.link.Close()
}

// accept serves l until it is closed. It hands serve each connection whose
// certificate has the role and is not revoked, and closes it afterwards.
func (s *server) accept(ctx context.Context, l net.Listener, role pki.Role, serve func(context.Context, *conn) error) {
	settings := s.config.Credential.ServerTLS(role)
	settings.SessionTicketsDisabled, settings.DynamicRecordSizingDisabled = true, true
	settings.Time = s.certificateTime
	strangers := lobby.New()
	for {
		raw, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.warn("cannot accept a connection", "role", role, "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		strangers.Enter(raw)
		s.running.Go(func() {
			c, err := secure(ctx, raw, tls.Server, settings)
			strangers.Leave(raw)
			if err == nil {
				err = s.hold(ctx, c, serve)
			}
			if err != nil && ctx.Err() == nil && !errors.Is(err, errCopy) {
				s.warn("refused a connection", "role", role, "from", raw.RemoteAddr().String(), "error", err)
			}
		})
	}
}
