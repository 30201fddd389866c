package main

import (
	"context"
	"crypto/tls"
	"strconv"

	"corvale.example/harrowgate/internal/pki"
	"corvale.example/harrowgate/internal/wire"
)

// fillTable registers the idle sessions by speaking to
// the primary as an edge does: a million handshakes would take minutes.
func (p *harrowgatePeer) fillTable(ctx context.Context) error {
	if p.idleSessions == 0 {
		return nil
	}
	primary, err := p.primary()
	if err != nil {
		return err
	}
	edge, err := pki.Load(p.cluster.Config.CredentialPath(pki.EdgeName(0)))
	if err != nil {
		return err
	}
	dialer := tls.Dialer{Config: edge.ClientTLS(pki.RoleReplica)}
	link, err := dialer.DialContext(ctx, "tcp", p.cluster.Config.Replicas[primary.Index].Link)
	if err != nil {
		return err
	}
	defer func() { _ = link.Close() }()
	const perBatch = 2000
	for first := 0; first < p.idleSessions; first += perBatch {
		batch := wire.Batch{ID: uint64(first), View: primary.View}
		for i := first; i < min(first+perBatch, p.idleSessions); i++ {
			name := "idle-" + strconv.Itoa(i)
			key := wire.KeyOf(name)
			registration := wire.Submit{Nonce: key, Since: primary.Commit, Window: wire.MaxWindow}
			command := wire.Command{Kind: wire.KindSubmit, Key: key, Name: []byte(name), Body: registration.AppendBody(nil)}
			batch.Commands = command.Append(batch.Commands)
		}
		if _, err := link.Write(batch.Append(nil)); err != nil {
			return err
		}
		for f := wire.Frame(nil); f == nil || f.Type() != wire.TypeAnswers; {
			if f, err = wire.ReadFrame(link, f, wire.MaxFrame); err != nil {
				return err
			}
		}
	}
	primary, err = p.primary()
	p.notes["idle sessions"] = float64(primary.Sessions)
	return err
}
