package client

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

// An attestedDate is the word of the authority, or of most of a group's replicas, on the date. A client asks for it when an edge's certificate has ended by its
// own clock. Either that clock is ahead, or a thief has an old key, and nothing that the edge says can tell which.
type attestedDate struct {
	mu      sync.Mutex
	date    time.Time // zero until one is known
	askedAt time.Time // the date was no later than that then
	nextAsk time.Time
	asks    int
}

// bound returns the earlier of a time and the attested date, as that has run on.
func (d *attestedDate) bound(now time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if date := d.date.Add(time.Since(d.askedAt)); !d.date.IsZero() && date.Before(now) {
		return date
	}
	return now
}

// ask begins to fetch it, unless that is under way or was done lately.
func (d *attestedDate) ask(c *Credential) {
	c.renewer.mu.Lock()
	users := slices.Clone(c.renewer.users)
	c.renewer.mu.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	askedAt := time.Now()
	if len(users) == 0 || askedAt.Before(d.nextAsk) {
		return
	}
	d.nextAsk = askedAt.Add(renewalTimeout)
	go func() {
		date, err := fetchDate(c.inner, users[0])
		d.mu.Lock()
		defer d.mu.Unlock()
		d.nextAsk = time.Now().Add(min(time.Second<<min(d.asks, 12), longestRenewalPause))
		if d.asks++; err == nil {
			d.date, d.askedAt = date, askedAt
		}
	}()
}

// fetchDate asks each edge in turn. Its connections carry nothing else, so they judge the edge by the date of the client's own certificate.
func fetchDate(own *pki.Credential, usual *renewalRoute) (date time.Time, err error) {
	config := own.ClientTLS(pki.RoleEdge)
	config.Time = own.Current().Began
	route := &renewalRoute{TLSTransport{Config: config, DialContext: usual.transport.DialContext, renews: true}, usual.succession, usual.addrs}
	nonce := make([]byte, renewal.NonceSize)
	rand.Read(nonce)
	for _, addr := range route.addrs {
		ctx, cancel := context.WithTimeout(context.Background(), renewalTimeout/3)
		var answer renewal.Answer
		var edge pki.Identity
		answer, edge, err = visit{route, addr}.ask(ctx, renewal.Ask{DateNonce: nonce})
		cancel()
		if err == nil && len(answer.Witnesses) > 0 {
			date, err = own.WitnessedDate(edge.Cluster, answer.Witnesses, nonce)
		} else if err == nil {
			date, err = own.Current().AttestedDate([]byte(answer.Certificates), nonce)
		}
		if err == nil {
			break
		}
	}
	return date, err
}
