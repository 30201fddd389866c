package signer

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"slices"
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
	remembered    = time.Minute
	// recordPause is longer than a command waits between two tries to open the record.
	recordPause = 100 * time.Millisecond
	// A census is followed by a pause of censusRest times its length, and of minCensusPause at least.
	censusRest     = 50
	minCensusPause = 5 * time.Second
)

// A sighting is a certificate that clients have connected with, in DER, and the times of the first and last handshake.
type sighting struct {
	certificate []byte
	first, last time.Time
}

func (s *signer) offerSightings(work renewal.Work) {
	seen, ages, now := make([]sighting, len(work.Seen)), make([]renewal.Age, len(work.Seen)), time.Now()
	copy(ages, work.Ages)
	for i, der := range work.Seen {
		seen[i] = sighting{der, now.Add(-max(ages[i].First, 0)), now.Add(-max(ages[i].Last, 0))}
	}
	if len(seen) > 0 {
		select {
		case s.seen <- seen:
		default:
		}
	}
}

// recordSightings keeps the folder's record of which certificates clients connect with.
func (s *signer) recordSightings(ctx context.Context) {
	recorded, since := map[[sha256.Size]byte]bool{}, time.Now()
	for sleep(ctx, recordPause) {
		if len(s.seen) == 0 {
			continue
		}
		// In a rotation every handshake counts. Otherwise one counts again only in case the record has been deleted.
		if a, err := s.cluster.Authority(); err != nil || a.Rotation().Stage != pki.Settled || time.Since(since) > remembered || len(recorded) > maxRemembered {
			clear(recorded)
			since = time.Now()
		}
		var fresh []sighting
		for range len(s.seen) {
			fresh = append(fresh, slices.DeleteFunc(<-s.seen, func(seen sighting) (known bool) {
				hash := sha256.Sum256(seen.certificate)
				known, recorded[hash] = recorded[hash], true
				return known
			})...)
		}
		if err := s.record(fresh...); err != nil {
			s.sparse.Warn("cannot record which certificates are in use", "error", err)
			clear(recorded)
		}
	}
}

func (s *signer) record(all ...sighting) error {
	if len(all) == 0 {
		return nil
	}
	authority, err := s.cluster.Authority()
	if err != nil {
		return err
	}
	var grants []config.Grant
	for _, seen := range all {
		if g, err := sighted(authority, seen); err == nil {
			grants = append(grants, g)
		}
	}
	return s.cluster.RecordSightings(grants)
}

// sighted returns the grant of a certificate that was seen at some time.
func sighted(authority *pki.Authority, s sighting) (config.Grant, error) {
	cert, err := x509.ParseCertificate(s.certificate)
	if err != nil {
		return config.Grant{}, err
	}
	id, issuer, err := authority.Verify(cert, time.Now())
	seen := &config.Sighting{Renewed: id.Renewed, Expires: cert.NotAfter.Unix(), Authority: issuer, First: s.first.UnixMilli()}
	if authority.Rotation().Stage == pki.Renewing && issuer == pki.PinOf(authority.Certificates()[0]) {
		seen.OldUse = s.last.UnixMilli()
	}
	return config.Grant{Name: id.Name, Issued: id.Issued, Seen: seen}, err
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
	endsSoon := func(g config.Grant, _ bool) bool {
		return g.Role != pki.RoleAdmin && !g.Expired() && time.Until(g.End()) < g.Lifetime.Duration/10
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
