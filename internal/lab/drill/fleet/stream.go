package fleet

import (
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
	core "corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A stream is a light client's TLS connection, or its wish for one. Whatever
// happens to it on another goroutine is passed to the clock's.
type stream struct {
	l         *light
	edge      int
	fallsBack bool

	place  *list.Element      // while it waits for a socket
	cancel context.CancelFunc // once it has one
	conn   client.Conn        // once the dial has returned
	early  [][]byte           // frames that came before that
	ended  bool
}

func (l *light) streamTo(edge int) *stream {
	if i := slices.IndexFunc(l.streams, func(s *stream) bool { return s.edge == edge }); i >= 0 {
		return l.streams[i]
	}
	return nil
}

// tendStreams hangs up and dials as the core says.
func (l *light) tendStreams(now time.Duration) {
	for {
		switch action, edge := l.sealed.Core.Link(now); action {
		case route.Stay:
			return
		case route.HangUp, route.Release:
			l.streamTo(edge).hangUp()
		case route.Dial:
			s := &stream{l: l, edge: edge, fallsBack: l.sealed.Core.FallsBack()}
			l.streams, s.place = append(l.streams, s), l.x.queued.PushFront(s)
			l.x.dialQueued()
		case route.Knock: // a link carries none, for a whole client either
		}
	}
}

func (l *light) hangUpAll() {
	for len(l.streams) > 0 {
		l.streams[0].hangUp()
	}
}

// dialQueued starts the newest dials first, for the reason that turns does.
func (x *exchange) dialQueued() {
	for x.spareStreams > 0 && x.queued.Len() > 0 {
		x.spareStreams--
		x.queued.Remove(x.queued.Front()).(*stream).dial()
	}
}

// issueWhenAsked makes a device's certificate only once an edge asks for it. In an outage
// every gateway that is awake dials, and signing for them all would stall the shard.
func (shard *Shard) issueWhenAsked(id scenario.ID) *tls.Config {
	config, issue := shard.audience.scout.Clone(), sync.OnceValues(func() (*tls.Config, error) { return shard.issue(id) })
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{wire.AppendU64(nil, uint64(id))}}} // only hashed, for the hello's label
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		own, err := issue()
		if err != nil {
			return nil, err
		}
		return own.GetClientCertificate(request)
	}
	return config
}

func (s *stream) dial() {
	l, shard := s.l, s.l.x.shard
	if l.dialer == nil {
		l.dialer = shard.transport(l.id, shard.issueWhenAsked(l.id))
	}
	ctx, cancel := context.WithCancel(context.WithValue(context.Background(), core.FallbackKey{}, s.fallsBack))
	s.place, s.cancel = nil, cancel
	go func() {
		conn, err := l.link.Dial(ctx, shard.edges[s.edge], s)
		if err != nil {
			s.Closed(err)
			return
		}
		l.x.clock.At(0, func() { s.opened(conn) })
	}()
}

func (s *stream) opened(conn client.Conn) {
	if s.ended {
		_ = conn.Close() // nothing more is expected of it
		return
	}
	s.conn = conn
	s.l.sealed.Core.Opened(s.l.x.now().Now, s.edge)
	s.l.pump()
	for _, frame := range s.early {
		s.take(frame)
	}
	s.early = nil
}

// Frame implements client.Receiver.
func (s *stream) Frame(frame []byte) {
	frame = bytes.Clone(frame)
	s.l.x.clock.At(0, func() { s.take(frame) })
}

func (s *stream) take(frame wire.Frame) {
	if s.ended {
		return
	}
	if s.conn == nil {
		s.early = append(s.early, frame)
		return
	}
	l, now := s.l, s.l.x.now()
	if err := l.sealed.Core.Receive(now.Now, s.edge, frame); err != nil {
		s.failed(err)
		return
	}
	if exporter, able := s.conn.(client.KeyExporter); able && frame.Type() == wire.TypeTicket {
		if keys, err := exporter.ExportKeyingMaterial(seal.ExporterLabel, nil, seal.KeysSize); err == nil {
			l.sealed.TakeTicket(now, s.edge, frame, (*seal.Keys)(keys))
			l.flash.ticket = []byte{} // so that halt saves the new one
		}
	}
	l.pump()
}

// Closed implements client.Receiver.
func (s *stream) Closed(err error) { s.l.x.clock.At(0, func() { s.failed(err) }) }

func (s *stream) failed(err error) {
	if s.ended {
		return
	}
	s.hangUp()
	// This is how crypto/tls reports the alert by which a busy edge refuses a hello.
	c, now := s.l.sealed.Core, s.l.x.now().Now
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "remote error" && strings.HasSuffix(op.Err.Error(), "internal error") {
		c.TurnedAway(now, s.edge)
	} else {
		c.Disconnected(now, s.edge)
	}
	s.l.pump()
}

func (s *stream) hangUp() {
	l, x := s.l, s.l.x
	s.ended, l.streams = true, slices.DeleteFunc(l.streams, func(other *stream) bool { return other == s })
	if s.place != nil {
		x.queued.Remove(s.place)
		x.dialsNotMade++
		return
	}
	s.cancel()
	if s.conn != nil {
		go func() { _ = s.conn.Close() }() // nothing more is expected of it
	}
	x.spareStreams++
	x.dialQueued()
}
