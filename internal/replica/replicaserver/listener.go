package replicaserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/base/lobby"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// acceptBackoff is the pause after accept itself fails.
const acceptBackoff = 20 * time.Millisecond

type listeners struct{ peer, link, admin net.Listener }

func listen(ctx context.Context, at config.ReplicaAddresses, wrapLink func(net.Listener) net.Listener) (l listeners, err error) {
	open := func(name, address string) (listener net.Listener) {
		if err == nil {
			if listener, err = new(net.ListenConfig).Listen(ctx, "tcp", address); err != nil {
				err = fmt.Errorf("%s listener: %w", name, err)
			}
		}
		return listener
	}
	l = listeners{open("peer", at.Peer), open("link", at.Link), open("admin", at.Admin)}
	if err != nil {
		l.close()
	} else if wrapLink != nil {
		l.link = wrapLink(l.link)
	}
	return l, err
}

func (l listeners) close() {
	for _, listener := range []net.Listener{l.peer, l.link, l.admin} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}

// accept serves l until it is closed. It hands serve each connection whose
// certificate has the role and is not revoked, and closes it afterwards.
func (s *server) accept(ctx context.Context, l net.Listener, role pki.Role, serve func(context.Context, *conn) error) {
	settings := s.config.Credential.ServerTLS(role)
	settings.SessionTicketsDisabled, settings.DynamicRecordSizingDisabled = true, true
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
			if err != nil && ctx.Err() == nil {
				s.warn("refused a connection", "role", role, "from", raw.RemoteAddr().String(), "error", err)
			}
		})
	}
}
