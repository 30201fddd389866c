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

// sightings are certificates that clients have connected with, in DER, and when the signer heard of that.
type sightings struct {
	certificates [][]byte
	at           time.Time
}

func (s *signer) offerSightings(seen [][]byte) {
	if len(seen) > 0 {
		select {
		case s.seen <- sightings{seen, time.Now()}:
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
		fresh := make([]sightings, len(s.seen))
		for i := range fresh {
			fresh[i] = <-s.seen
			fresh[i].certificates = slices.DeleteFunc(fresh[i].certificates, func(der []byte) (known bool) {
				hash := sha256.Sum256(der)
				known, recorded[hash] = recorded[hash], true
				return known
			})
		}
		if err := s.record(fresh...); err != nil {
			s.sparse.Warn("cannot record which certificates are in use", "error", err)
			clear(recorded)
		}
	}
}

func (s *signer) record(lists ...sightings) error {
	if !slices.ContainsFunc(lists, func(list sightings) bool { return len(list.certificates) > 0 }) {
		return nil
	}
	authority, err := s.cluster.Authority()
	if err != nil {
		return err
	}
	var grants []config.Grant
	for _, list := range lists {
		for _, der := range list.certificates {
			if g, err := sighted(authority, der, list.at); err == nil {
				grants = append(grants, g)
			}
		}
	}
	return s.cluster.RecordSightings(grants)
}

// sighted returns the grant of a certificate that was seen at some time.
func sighted(authority *pki.Authority, der []byte, at time.Time) (config.Grant, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return config.Grant{}, err
	}
	id, issuer, err := authority.Verify(cert, time.Now())
	seen := &config.Sighting{Renewed: id.Renewed, Expires: cert.NotAfter.Unix(), Authority: issuer, First: at.UnixMilli()}
	if authority.Rotation().Stage == pki.Renewing && issuer == pki.PinOf(authority.Certificates()[0]) {
		seen.OldUse = seen.First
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
