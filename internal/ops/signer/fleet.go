package signer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// maxUnrecorded bounds the edges' lists of certificates that wait to be recorded.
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
	mark        renewal.Mark
	confirms    bool // the client has confirmed its renewal
}

// A run is a series of reports to one edge: see renewal.Report.
type run struct {
	name     string
	recorded atomic.Uint64
	failed   atomic.Bool
}

// A receiptBook numbers the signer's writes to the record of a rotation's handshakes.
type receiptBook struct {
	writing sync.Mutex
	last    atomic.Pointer[renewal.Receipt]
}

func (b *receiptBook) latest() renewal.Receipt { return *cmp.Or(b.last.Load(), new(renewal.Receipt)) }

func (b *receiptBook) record(folder registry.Folder, authority pki.Pin, handshakes []registry.Handshake) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	next := b.latest()
	if !strings.HasPrefix(next.Series, string(authority)) {
		next = renewal.Receipt{Series: string(authority) + rand.Text()}
	}
	next.Count++
	if err := folder.RecordHandshakes(authority, handshakes, next); err != nil {
		return err
	}
	b.last.Store(&next)
	return nil
}

// A showing is the sightings with which an edge has answered one report.
type showing struct {
	seen    []sighting
	run     *run
	number  uint64
	trusted []pki.Anchor // by the edge
}

// settle lets the edge drop the sightings if they are recorded, or else has it show them again.
func (sh showing) settle(recorded bool) {
	if !recorded {
		sh.run.failed.Store(true)
	} else if !sh.run.failed.Load() {
		sh.run.recorded.Store(sh.number)
	}
}

func (s *signer) offerSightings(work renewal.Work, of *run, number uint64) {
	seen, ages, now := make([]sighting, len(work.Seen)), make([]renewal.Age, len(work.Seen)), time.Now()
	copy(ages, work.Ages)
	for i, der := range work.Seen {
		seen[i] = sighting{der, now.Add(-max(ages[i].First, 0)), now.Add(-max(ages[i].Last, 0)), ages[i].Mark, false}
	}
	if shown := (showing{seen, of, number, work.Trusted}); len(seen) > 0 {
		select {
		case s.seen <- shown:
		default:
			shown.settle(false)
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
		a, err := s.cluster.Authority()
		readable := err == nil
		rotating := !readable || a.Rotation().Stage != pki.Settled
		if rotating || time.Since(since) > remembered || len(recorded) > maxRemembered {
			clear(recorded)
			since = time.Now()
		}
		var fresh []sighting
		showings := make([]showing, len(s.seen))
		for i := range showings {
			showings[i] = <-s.seen
			fresh = append(fresh, slices.DeleteFunc(showings[i].seen, func(seen sighting) (known bool) {
				hash := sha256.Sum256(seen.certificate)
				known, recorded[hash] = recorded[hash], true
				return known && !rotating
			})...)
		}
		if err = s.record(fresh...); err != nil {
			s.sparse.Warn("cannot record which certificates are in use", "error", err)
			clear(recorded)
			sleep(ctx, maxRedial)
		}
		for _, shown := range showings {
			// A folder that has missed the start of a rotation records none of its handshakes.
			shown.settle(err == nil && readable && !a.Predates(shown.trusted))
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
	var grants []registry.Grant
	var handshakes []registry.Handshake
	for _, seen := range all {
		cert, err := x509.ParseCertificate(seen.certificate)
		if err != nil {
			continue
		}
		id, issuer, err := authority.Verify(cert, time.Now())
		if err != nil {
			continue
		}
		grants = append(grants, registry.Grant{Name: id.Name, Issued: id.Issued, Seen: &registry.Sighting{Renewed: id.Renewed, Expires: cert.NotAfter.Unix(), Authority: issuer}})
		if client, counts := renewal.ClientOf(id, cert.NotAfter, seen.mark); counts && authority.Rotation().Stage != pki.Settled {
			handshakes = append(handshakes, registry.Handshake{
				Client: client, First: seen.first.UnixMilli(), Last: seen.last.UnixMilli(), IsOld: issuer != authority.Newest(), Confirms: seen.confirms,
			})
		}
	}
	// These come first, so that no credential counts as moved while it is unknown which of its copies has.
	if len(handshakes) > 0 {
		if err := s.receipts.record(registry.Of(s.cluster), authority.Newest(), handshakes); err != nil {
			return err
		}
	}
	return registry.Of(s.cluster).RecordSightings(grants)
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
	endsSoon := func(g registry.Grant) bool {
		return g.Role != pki.RoleAdmin && !g.Unclaimed() && !g.Expired() && time.Until(g.End()) < g.Lifetime.Duration/10
	}
	var last string
	err = issuing.InUse(ctx, cluster, endsSoon, func(g registry.Grant) {
		if g.Name != last {
			census.Ending++
		}
		last = g.Name
	})
	return census, err
}
