package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/proto/pki"
)

// checkEdge completes a handshake's verification of the edge, and learns from the edge's certificate.
func (c *Credential) checkEdge(state tls.ConnectionState, verify func(tls.ConnectionState) error) error {
	err := verify(state)
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown && c.renewer.reread() {
		err = verify(state)
	}
	if invalid, is := errors.AsType[x509.CertificateInvalidError](err); is && invalid.Reason == x509.Expired {
		c.date.ask(c)
	}
	if err != nil {
		return err
	}
	edge, _ := pki.PeerIdentity(state) // verify has read it
	if err := c.revoked.meet(edge, newStatementFiles(nil, c)); err != nil {
		return err
	}
	c.renewer.meet(state)
	return nil
}

// maxRevokedFile bounds what is read of a file of revokedEdges.
const maxRevokedFile = 64 << 10

// revokedEdges are those that edges' certificates have told a credential's clients of. Later programs find each in the file
// harrowgate-AUTHORITY-CLUSTER-EDGE.revoked, beside the statementFiles. Each line is a time before which that edge's certificates are revoked.
type revokedEdges struct {
	mu   sync.Mutex
	list pki.RevokedEdges
}

// meet takes the list in a verified edge's certificate, and refuses the edge if it is revoked itself.
func (r *revokedEdges) meet(edge pki.Identity, files statementFiles) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	id, _ := pki.EdgeID(edge.Name)
	news := slices.DeleteFunc(slices.Clone(edge.RevokedEdges), func(e pki.RevokedEdge) bool { return slices.Contains(r.list, e) })
	r.list = r.list.With(news...)
	for _, statement := range files.paths(edge.Cluster) {
		pathOf := func(id int) string {
			return fmt.Sprintf("%s-%s.revoked", strings.TrimSuffix(statement, filepath.Ext(statement)), pki.EdgeName(id))
		}
		for _, e := range news {
			if readRevoked(pathOf(e.ID)) < e.Before {
				appendRevoked(pathOf(e.ID), e.Before)
			}
		}
		if before := readRevoked(pathOf(id)); before > 0 {
			r.list = r.list.With(pki.RevokedEdge{ID: id, Before: before})
		}
	}
	return r.list.Check(edge)
}

func readRevoked(path string) (before uint64) {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	text, _ := io.ReadAll(io.LimitReader(file, maxRevokedFile))
	for digits := range strings.FieldsSeq(string(text)) {
		if time, err := strconv.ParseUint(digits, 10, 64); err == nil {
			before = max(before, time)
		}
	}
	return before
}

// appendRevoked ignores failures, since a device that can store nothing must still work.
func appendRevoked(path string, before uint64) {
	if os.MkdirAll(filepath.Dir(path), 0o700) != nil {
		return
	}
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err == nil { //nolint:gosec // A revocation is public.
		_, _ = fmt.Fprintf(file, "\n%d\n", before)
		_, _ = file.Sync(), file.Close()
		_ = outbox.SyncDir(path)
	}
}
