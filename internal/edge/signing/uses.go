package signing

import (
	"crypto/tls"
	"maps"
	"slices"
	"strings"
	"time"
	"unique"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// An edge remembers between maxRecent and twice as many clients of a rotation's old authority. The signer records them for longer.
	maxRecent = 1 << 15
	// usesPage is how many uses make a page full.
	usesPage = 1 << 16
)

// A visitor is a client, and the authority of its certificate.
type visitor struct {
	renewal.Client
	issuer unique.Handle[pki.Pin]
}

// A connection is what each open one holds.
type connection struct {
	visitor
	opened time.Duration // see sinceStart
}

var start = time.Now()

func sinceStart() time.Duration { return time.Since(start) }

// visitorOf returns nil for a peer that no rotation has to wait for.
func visitorOf(state tls.ConnectionState, id pki.Identity, mark renewal.Mark) *visitor {
	id.Role = unique.Make(id.Role).Value() // or it would hold the whole URI
	client, counts := renewal.ClientOf(id, state.PeerCertificates[0].NotAfter, mark)
	if !counts || len(state.VerifiedChains) == 0 {
		return nil
	}
	chain := state.VerifiedChains[0]
	return &visitor{client, unique.Make(pki.PinOf(chain[len(chain)-1]))}
}

// recent has the time of each visitor's last handshake, in two generations.
type recent [2]map[visitor]time.Time

func (r *recent) note(v visitor, now time.Time) {
	if r[0] == nil || len(r[0]) >= maxRecent {
		r[0], r[1] = map[visitor]time.Time{}, r[0]
	}
	r[0][v] = now
}

// Uses answers a query. open has what Saw returned for each connection that is still open.
func (d *Desk) Uses(query renewal.UsesQuery, open []any) (page renewal.UsesPage) {
	issuer := unique.Make(query.Authority)
	isWanted := func(v *visitor) bool { return v.issuer == issuer && v.Name > query.After }
	for _, peer := range open {
		if c, is := peer.(*connection); is && isWanted(&c.visitor) {
			page.Uses = append(page.Uses, renewal.Use{Client: c.Client, Open: true, Age: sinceStart() - c.opened})
		}
	}
	add := func(seen sighting) {
		if seen.Behind != nil && isWanted(&visitor{*seen.Behind, unique.Make(seen.Rotation)}) {
			page.Uses = append(page.Uses, renewal.Use{Client: *seen.Behind, Age: time.Since(seen.Last)})
		}
	}
	d.overflow.Lock()
	defer d.overflow.Unlock()
	others := len(page.Uses)
	unread := d.overflow.each(query.After+"\x01", func(s spilled) bool {
		add(s.Seen)
		n := len(page.Uses) // one use of a further name ends the page below, before that name
		return n-others <= usesPage || page.Uses[n-1].Name == page.Uses[n-2].Name
	})
	d.mu.Lock()
	for _, generation := range d.recent {
		for v, last := range generation {
			if isWanted(&v) {
				page.Uses = append(page.Uses, renewal.Use{Client: v.Client, Age: time.Since(last)})
			}
		}
	}
	for _, seen := range d.seen.Held {
		add(seen)
	}
	page.Lost = d.seen.Lost == query.Authority || unread != nil
	if d.seen.ReceiptsOf == query.Authority {
		page.Receipts = maps.Clone(d.seen.Receipts)
	}
	d.mu.Unlock()
	slices.SortFunc(page.Uses, func(a, b renewal.Use) int { return strings.Compare(a.Name, b.Name) })
	for end := usesPage; end < len(page.Uses); end++ {
		if page.Uses[end].Name != page.Uses[end-1].Name {
			page.Uses, page.More = page.Uses[:end], true
		}
	}
	return page
}
