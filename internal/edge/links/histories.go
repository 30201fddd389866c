package links

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// History returns the one of their group that the links are for.
func (s *Links) History() config.ID { return cmp.Or(s.hub.Core.Group().ID, s.config.Cluster) }

// CheckHistory returns a salvaged.ReplacedError if a salvage has replaced that history.
func (s *Links) CheckHistory() error { return s.Salvaged.Check(s.hub.Core.Group().Index, s.History()) }

func (l *link) learnOfSalvages(statements []byte) {
	if err := l.Salvaged.Learn(statements); err != nil {
		l.hub.Sparse.Warn("a replica's word on a salvaged group is ignored", "replica", l.index, "error", err)
	}
}

// appendSalvages appends the edge's book, unless this connection has carried that version.
func (l *link) appendSalvages(frames []byte, sent *int) []byte {
	if !l.speaks.Has(rule.SalvagedGroups) {
		return frames
	}
	return l.Salvaged.AppendNews(frames, sent)
}

// Addresses returns where the edge looks for each of the group's replicas, and whether it has a link there.
func (s *Links) Addresses() map[string]bool {
	current, linked := s.current.Load(), map[string]bool{}
	for index := range current.book.Len() {
		linked[current.book.Address(index, int(current.failures[index].Load()))] = current.linked[index].Load()
	}
	return linked
}

// ShowSalvages gives the edge's book to any replica of the cluster that is at an address, which stops if its history is replaced.
// It drops every error, since such a replica is usually gone.
func (s *Links) ShowSalvages(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	tcp, err := s.dial(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = tcp.Close() })
	settings := s.config.Credential.ClientTLS(pki.RoleReplica)
	settings.Time = s.hub.CertificateTime
	conn := tls.Client(tcp, settings)
	if conn.HandshakeContext(ctx) != nil || !wire.FormatSpoken(conn.ConnectionState().NegotiatedProtocol).Has(rule.SalvagedGroups) {
		return
	}
	if _, err := conn.Write(s.Salvaged.AppendNews(nil, new(int))); err == nil && conn.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, conn) // closing first could reset the connection before the frame is read
	}
}
