package signer

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// maxUnrecorded bounds the edges' lists of certificates that wait to be recorded.
	// One that is dropped is made up for by its clients' next handshakes.
	maxUnrecorded = 1024
	// maxRemembered bounds the hashes of certificates that are known to be recorded.
	maxRemembered = 1 << 18
	// recordPause is longer than a command waits between two tries to open the record.
	recordPause = 100 * time.Millisecond
	// A census is followed by a pause of censusRest times its length, and of minCensusPause at least.
	censusRest     = 50
	minCensusPause = 5 * time.Second
)

func (s *signer) offerSightings(seen [][]byte) {
	if len(seen) > 0 {
		select {
		case s.seen <- seen:
		default:
		}
	}
}

// recordSightings keeps the folder's record of which certificates clients connect with.
func (s *signer) recordSightings(ctx context.Context) {
	recorded := map[[sha256.Size]byte]bool{}
	for sleep(ctx, recordPause) {
		var fresh [][]byte
		for range len(s.seen) {
			for _, der := range <-s.seen {
				if hash := sha256.Sum256(der); !recorded[hash] {
					fresh, recorded[hash] = append(fresh, der), true
				}
			}
		}
		err := s.record(fresh)
		if err != nil {
			s.sparse.Warn("cannot record which certificates are in use", "error", err)
		}
		if err != nil || len(recorded) > maxRemembered {
			clear(recorded)
		}
	}
}

func (s *signer) record(ders [][]byte) error {
	if len(ders) == 0 {
		return nil
	}
	authority, err := s.cluster.Authority()
	if err != nil {
		return err
	}
	var grants []config.Grant
	for _, der := range ders {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			continue
		}
		if id, issuer, err := authority.Verify(cert, time.Now()); err == nil {
			seen := &config.Sighting{Renewed: id.Renewed, Expires: cert.NotAfter.Unix(), Authority: issuer}
			grants = append(grants, config.Grant{Name: id.Name, Issued: id.Issued, Seen: seen})
		}
	}
	return s.cluster.RecordSightings(grants)
}

func (s *signer) keepCounting(ctx context.Context) {
	for {
		began := time.Now()
		if census, err := count(ctx, s.cluster); err == nil {
			s.census.Store(&census)
		} else if ctx.Err() == nil {
			s.sparse.Warn("cannot count the certificates that end soon", "error", err)
		}
		if !sleep(ctx, max(minCensusPause, censusRest*time.Since(began))) {
			return
		}
	}
}

// count finds those that are overdue: a client that renews by itself does so with a sixth of the life left.
func count(ctx context.Context, cluster config.Cluster) (census renewal.Census, _ error) {
	authority, err := cluster.Authority()
	if err != nil {
		return census, err
	}
	census.AuthorityEnds = authority.Certificates()[0].NotAfter.Unix()
	endsSoon := func(g config.Grant) bool {
		return g.Role != pki.RoleAdmin && time.Until(g.End()) < g.Lifetime.Duration/10
	}
	var last string
	err = issuing.InUse(ctx, cluster, endsSoon, func(g config.Grant) {
		if g.Name != last {
			census.Ending++
		}
		last = g.Name
	})
	return census, err
}
