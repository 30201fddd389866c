package signing

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

// VisitTime bounds a connection whose only purpose is to get a certificate.
const VisitTime = time.Minute

// Serve answers a connection that has chosen renewal.ALPN, and closes it.
func (d *Desk) Serve(ctx context.Context, conn *tls.Conn) {
	ctx, cancel := context.WithTimeout(ctx, VisitTime)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	var ask renewal.Ask
	var answer renewal.Answer
	err := json.NewDecoder(io.LimitReader(conn, renewal.MaxMessage)).Decode(&ask)
	switch {
	case err != nil:
	case ask.Confirm:
		err = d.confirm(ctx, conn.ConnectionState(), ask.Holder)
	case len(ask.DateNonce) == renewal.NonceSize:
		answer, err = d.stateDate(ctx, conn.ConnectionState(), ask)
	case ask.IsForAttestation():
		answer.Certificates, err = d.Attest(ctx, conn.ConnectionState(), ask)
	case len(ask.Request) > 0:
		var credential *pki.Credential
		if credential, err = d.Ask(ctx, conn.ConnectionState(), ask); err == nil {
			answer.Certificates = string(credential.PEM())
		}
	}
	if err != nil {
		answer.Error = err.Error()
	}
	answer.Date = d.date().UnixMilli()
	_ = json.NewEncoder(conn).Encode(answer) // a client that gets none asks again
}

const (
	// dateWait is how long the signer has to state the date, before the replicas are asked.
	dateWait = 2 * time.Second
	// maxWitnessing bounds the calls of WitnessDate that are under way. Each costs the replicas a handshake.
	maxWitnessing = 4
)

func (d *Desk) stateDate(ctx context.Context, state tls.ConnectionState, ask renewal.Ask) (answer renewal.Answer, err error) {
	if err := d.checkRevoked(state); err != nil {
		return answer, err
	}
	patience, cancel := context.WithTimeout(ctx, dateWait)
	defer cancel()
	if answer.Certificates, err = d.Attest(patience, state, ask); err == nil {
		return answer, nil
	}
	defer d.witnessing.Add(-1)
	if d.witnessing.Add(1) <= maxWitnessing {
		answer.Witnesses = d.WitnessDate(ctx, ask.DateNonce)
	}
	if answer.Witnesses == nil {
		return answer, fmt.Errorf("%w, and no three replicas have stated the date", err)
	}
	return answer, nil
}

var errPosing = errors.New("a factory's certificate poses as one of the cluster's")

// AdmitFactories changes a configuration from pki so that it also accepts devices' factory
// certificates. None of those has an identity, so they can do nothing but enrol.
func (d *Desk) AdmitFactories(config *tls.Config, own *pki.Credential) {
	renewed, verify := config.GetConfigForClient, config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		isOwn := func(chain []*x509.Certificate) bool {
			return slices.ContainsFunc(own.Current().Authorities(), chain[len(chain)-1].Equal)
		}
		if slices.ContainsFunc(state.VerifiedChains, isOwn) {
			return verify(state)
		} else if _, err := pki.PeerIdentity(state); err == nil {
			return errPosing
		}
		return nil
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		d.mu.Lock()
		factories := d.factories
		d.mu.Unlock()
		chosen, err := renewed(hello)
		if len(factories) == 0 || err != nil {
			return chosen, err
		}
		if chosen == nil {
			chosen = config.Clone()
		}
		chosen.ClientCAs = pki.Pool(slices.Concat(own.Current().Authorities(), factories)...)
		return chosen, nil
	}
}
