package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An edgeLink speaks to the primary as an edge does, for loads whose millions
// of credentials would take many minutes of handshakes.
type edgeLink struct {
	net.Conn
	view  uint64
	frame wire.Frame
}

func (p *harrowgatePeer) dialPrimary(ctx context.Context) (link *edgeLink, commit uint64, err error) {
	primary, err := p.primary()
	if err != nil {
		return nil, 0, err
	}
	edge, err := pki.Load(p.cluster.Config.CredentialPath(pki.EdgeName(0)))
	if err != nil {
		return nil, 0, err
	}
	dialer := tls.Dialer{Config: edge.ClientTLS(pki.RoleReplica)}
	conn, err := dialer.DialContext(ctx, "tcp", p.cluster.Config.Replicas[primary.Index].Link)
	return &edgeLink{Conn: conn, view: primary.View}, primary.Commit, err
}

// appendSubmit adds a credential's submit to a batch's commands.
func appendSubmit(commands []byte, name string, m *wire.Submit) []byte {
	command := wire.Command{Kind: wire.KindSubmit, Key: wire.KeyOf(name), Name: []byte(name), Body: m.AppendBody(nil)}
	return command.Append(commands)
}

func (l *edgeLink) send(id uint64, commands []byte) error {
	_, err := l.Write((&wire.Batch{ID: id, View: l.view, Commands: commands}).Append(nil))
	return err
}

// receive shows each the answers to the next batch.
func (l *edgeLink) receive(each func(*wire.Answer) error) (err error) {
	for more := true; more; more = l.frame.Type() != wire.TypeAnswers {
		if l.frame, err = wire.ReadFrame(l, l.frame, wire.MaxFrame); err != nil {
			return err
		}
		if state := (wire.State{}); l.frame.Type() == wire.TypeState && state.Decode(l.frame.Body()) == nil && state.View != l.view {
			return errors.New("the view changed")
		}
	}
	var batch wire.Answers
	var answer wire.Answer
	for err = batch.Decode(l.frame.Body()); err == nil && len(batch.Frames) > 0; {
		var f wire.Frame
		if f, batch.Frames, err = wire.NextAnswer(batch.Frames); err != nil {
			break
		}
		if err = answer.Decode(f.Body()); err == nil {
			err = each(&answer)
		}
	}
	return err
}
