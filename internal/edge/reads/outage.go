package reads

import "time"

// outageTime is how long the links for reading must keep failing before readers are sent to another edge.
const outageTime = 10 * time.Second

// A linkOutage is a run of failures of those links with no answer between them. The edge's other links
// may work meanwhile, as behind a firewall that has begun to refuse new connections.
type linkOutage struct {
	first, last time.Duration
	link        uint64 // the ID of the first that failed
}

func (o *linkOutage) failed(now time.Duration, link Link) {
	if o.first == 0 || now-o.last > patience {
		o.first, o.link = now, link.ID
	}
	o.last = now
}

// answered ends the outage, unless the answer is an older feed's. That does not show that a link can be opened.
func (o *linkOutage) answered(link Link) {
	if !link.Feed || link.ID > o.link {
		*o = linkOutage{}
	}
}

func (o *linkOutage) lasts(now time.Duration) bool {
	return o.last-o.first >= outageTime && now-o.last <= patience
}
