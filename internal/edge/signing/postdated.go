package signing

import (
	"maps"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

// maxPostdated bounds the names in a postdated. Any more are left out until the dates of those have all passed.
const maxPostdated = 1 << 16

// postdated has, by name, the latest date of any certificate that a client has shown before that date.
// Such a certificate is from a fast clock, and a revocation must be told of it to cover it.
type postdated struct {
	dates  map[string]uint64
	latest uint64
}

func (p *postdated) note(id pki.Identity, date time.Time) {
	now := uint64(date.UnixNano())
	if id.Issued <= now {
		return
	}
	if p.latest < now || p.dates == nil {
		p.dates = map[string]uint64{}
	}
	if known, found := p.dates[id.Name]; found || len(p.dates) < maxPostdated {
		p.dates[id.Name], p.latest = max(known, id.Issued), max(p.latest, id.Issued)
	}
}

// Postdated answers renewal.PostdatedPath.
func (d *Desk) Postdated() map[string]uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.postdated.dates)
}
