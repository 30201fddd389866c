package client

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"corvale.example/harrowgate/internal/base/userstate"
	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/proto/pki"
)

// statementFiles keeps, for later programs, the statements that clusters have been replaced.
// Each is the file harrowgate-AUTHORITY-CLUSTER.replaced, in DER. The Python client uses the same files.
// A file's name alone says that its cluster is replaced, so one that a power cut has left empty still counts.
type statementFiles struct {
	folders []string
	// authorities gives the certificates that name the files, so that one authority's statements never bear on another's clusters.
	authorities func() [][]byte
}

// newStatementFiles uses the credential's folder, the service's state folder and the user's. cred may be nil.
func newStatementFiles(transport Transport, cred *Credential) statementFiles {
	f := statementFiles{authorities: func() [][]byte { return [][]byte{nil} }}
	if cred != nil {
		f.folders = append(f.folders, cred.folder)
		f.authorities = func() (all [][]byte) {
			for _, cert := range cred.inner.Current().Authorities() {
				all = append(all, cert.Raw)
			}
			return all
		}
	} else if t, is := transport.(interface{ tlsConfig() *tls.Config }); is && t.tlsConfig() != nil {
		own := ownCertificate(t.tlsConfig()) // a tls.Config does not give out its authorities' certificates
		f.authorities = func() [][]byte { return [][]byte{own} }
	}
	service, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	f.folders = append(f.folders, service, userstate.Dir())
	return f
}

func (f *statementFiles) paths(cluster [16]byte) (paths []string) {
	for _, authority := range f.authorities() {
		sum := sha256.Sum256(authority)
		for _, folder := range f.folders {
			if filepath.IsAbs(folder) {
				paths = append(paths, filepath.Join(folder, fmt.Sprintf("harrowgate-%x-%x.replaced", sum[:8], cluster)))
			}
		}
	}
	return paths
}

// find reports whether a cluster is replaced, and returns the longest copy of the statement that can be read.
func (f *statementFiles) find(cluster [16]byte) (statement []byte, replaced bool) {
	for _, path := range f.paths(cluster) {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			continue
		}
		replaced = true
		if file, err := os.Open(path); err == nil {
			if content, _ := io.ReadAll(io.LimitReader(file, pki.MaxStatement)); len(content) > len(statement) {
				statement = content
			}
			_ = file.Close()
		}
	}
	return statement, replaced
}

// keep syncs a statement to every folder that lacks it and can be written. A device with no such folder
// must still be able to use the new cluster, so a failure is not an error.
func (f *statementFiles) keep(cluster [16]byte, statement []byte) {
	for _, path := range f.paths(cluster) {
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644) //nolint:gosec // A statement is public.
		if err != nil {
			continue
		}
		_, _ = file.Write(statement)
		_, _ = file.Sync(), file.Close()
		_, _ = outbox.SyncDir(path), outbox.SyncDir(filepath.Dir(path)) // the folder may be new too
	}
}
