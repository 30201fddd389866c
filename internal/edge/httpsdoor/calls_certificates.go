package httpsdoor

import (
	"context"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/smallstep/pkcs7"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/signing"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// estPath begins the calls of Enrollment over Secure Transport (RFC 7030, with RFC 8951).
	estPath = "/.well-known/est/"
	// proofHeader has renewal.Ask.Proof, in base64.
	proofHeader = "Harrowgate-Proof"
	// estRetry is the Retry-After, in seconds, of a request that must wait for the signer.
	estRetry = "60"
)

var errOnlyEnrols = &wire.Error{Code: wire.CodeForbidden, Text: "a factory's certificate can only be traded for a credential, at " + estPath + "simpleenroll"}

// refusalOf returns why the connection may not make a call, if it may not.
func (c *caller) refusalOf(r *http.Request) error {
	if errors.Is(c.refusal, errOnlyEnrols) && strings.HasPrefix(r.URL.Path, estPath) {
		return nil
	}
	if r.URL.Path == groupsPath && c.identity.Role == edge.Admin && c.refusal != nil && edge.Reason(c.refusal).Code == wire.CodeBusy {
		return c.door.CheckRevoked(c.tls.ConnectionState())
	}
	return c.refusal
}

func (c *call) authorities() error { return c.respondCertificates(c.door.Own.Current().Chain()...) }

// noAttributes says that the edge wants nothing in a signing request but its key.
func (c *call) noAttributes() error {
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

// enrol serves both simpleenroll and simplereenroll. The client's certificate says which is meant.
func (c *call) enrol() error {
	body, err := io.ReadAll(http.MaxBytesReader(c.w, c.r.Body, renewal.MaxMessage))
	if err != nil {
		return err
	}
	ask := renewal.Ask{Request: fromBase64(string(body)), Proof: fromBase64(c.r.Header.Get(proofHeader))}
	state := c.tls.ConnectionState()
	// The signer checks this too. Here it spares the signer, and tells a mistake from a refusal.
	if _, err := ask.Check(state.PeerCertificates[0].PublicKey); err != nil {
		device := state.PeerCertificates[0].Subject.String()
		c.hub.Sparse.WarnAbout(device, "refused a certificate", "device", device, "error", err)
		return err
	}
	credential, err := c.door.Desk.Ask(c.r.Context(), state, ask)
	if err != nil {
		return c.unsigned(err)
	}
	return c.respondCertificates(credential.Certificate())
}

// signedAuthorities is cacerts in a form that no edge can forge.
func (c *call) signedAuthorities() error {
	message, err := c.door.Desk.Attest(c.r.Context(), c.tls.ConnectionState(), renewal.Ask{Authorities: true})
	if err != nil {
		return c.unsigned(err)
	}
	c.extendWriteDeadline()
	c.w.Header().Set("Content-Type", "application/x-pem-file")
	c.w.Header().Set("Content-Length", fmt.Sprint(len(message)))
	_, _ = io.WriteString(c.w, message) // a failed write ends the connection
	return nil
}

// unsigned answers a request that the signer has refused, or has not answered.
func (c *call) unsigned(why error) error {
	if _, refused := errors.AsType[signing.RefusalError](why); refused {
		return &wire.Error{Code: wire.CodeForbidden, Text: why.Error()}
	}
	c.w.Header().Set("Retry-After", estRetry)
	c.respond(http.StatusServiceUnavailable, failure(wire.RetryLater, why.Error()))
	return nil
}

// fromBase64 ignores white space. It returns anything else as it is, since that may be PEM or DER.
func fromBase64(text string) []byte {
	if decoded, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text), "")); err == nil {
		return decoded
	}
	return []byte(text)
}

func (c *call) respondCertificates(certs ...*x509.Certificate) error {
	var ders []byte
	for _, cert := range certs {
		ders = append(ders, cert.Raw...)
	}
	message, err := pkcs7.DegenerateCertificate(ders)
	if err != nil {
		return err
	}
	var text []byte
	for line := range slices.Chunk(message, 48) { // "openssl base64 -d" needs short lines
		text = append(base64.StdEncoding.AppendEncode(text, line), '\n')
	}
	c.extendWriteDeadline()
	header := c.w.Header()
	header.Set("Content-Type", "application/pkcs7-mime; smime-type=certs-only")
	header.Set("Content-Transfer-Encoding", "base64")
	header.Set("Content-Length", fmt.Sprint(len(text)))
	_, _ = c.w.Write(text) // a failed write ends the connection
	return nil
}

func (c *call) decodeFromAdmin(limit int64, into any) error {
	if err := c.requireAdmin(); err != nil {
		return err
	}
	return json.NewDecoder(http.MaxBytesReader(c.w, c.r.Body, limit)).Decode(into)
}

func (c *call) exchangeWithSigner() error {
	if c.identity.Name != renewal.SignerName {
		return &wire.Error{Code: wire.CodeForbidden, Text: "only the signer may ask this"}
	}
	var report renewal.Report
	if err := c.decodeFromAdmin(renewal.MaxExchange, &report); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, c.r.Body) // only after the body's end does net/http notice that a caller has gone
	if report.Census != nil && report.Number == 0 {
		return &wire.Error{Code: wire.CodeForbidden, Text: "this signer runs " + wire.TooOld + "; upgrade it"}
	}
	work, err := c.door.Desk.Exchange(c.r.Context(), report)
	if err == nil {
		work.Trusted = c.door.Own.Current().Anchors()
		c.respond(http.StatusOK, work)
	}
	return err
}

// bind carries the signer's order to the first group, since the signer need reach only the edges.
func (c *call) bind() error {
	var order pki.Order
	if err := c.decodeFromAdmin(wire.MaxBatch, &order); err != nil {
		return err
	}
	taken, err := inquire(c, func(ctx context.Context, cluster *question.Cluster) ([]bool, error) {
		first, err := cluster.Groups[0]()
		if err != nil {
			return nil, err
		}
		answer, err := first.Ask(ctx, first.Primary, &question.Question{Bind: &order})
		return answer.Taken, err
	})
	if err == nil {
		c.respond(http.StatusOK, renewal.Bound{Taken: taken})
	}
	return err
}

func (c *call) takeCertificate() error {
	var renewed config.Renewal
	err := c.decodeFromAdmin(renewal.MaxMessage, &renewed)
	if err == nil {
		err = renewed.GiveTo(c.door.Own)
	}
	if err != nil {
		c.hub.Sparse.Warn("refused a certificate for this edge", "operator", c.identity.Name, "error", err)
		return err
	}
	c.hub.Log.Info("this edge has a new certificate", "operator", c.identity.Name, "authority", c.door.Own.Current().Issuer())
	c.respond(http.StatusOK, struct{}{})
	return nil
}

func (c *call) postdated() error {
	if err := c.requireAdmin(); err != nil {
		return err
	}
	c.respond(http.StatusOK, c.door.Desk.Postdated())
	return nil
}

func (c *call) uses() error {
	var query renewal.UsesQuery
	if err := c.decodeFromAdmin(renewal.MaxMessage, &query); err != nil {
		return err
	}
	page := c.door.Desk.Uses(query, c.door.Acceptor.Peers())
	page.Unshown = c.door.Unshown(renewal.UseCounts)
	c.respond(http.StatusOK, page)
	return nil
}
