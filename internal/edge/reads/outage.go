package reads

import "time"

// outageTime is how long the links for reading must keep failing before readers are sent to another edge.
const outageTime = 10 * time.Second

// A linkOutage is a run of failures of those links with no answer between them. The edge's other links
// may work meanwhile, as behind a firewall that has begun to refuse new connections.
type linkOutage struct{ first, last time.Duration }

func (o *linkOutage) failed(now time.Duration) {
	if o.first == 0 || now-o.last > patience {
		o.first = now
	}
	o.last = now
}

func (o *linkOutage) lasts(now time.Duration) bool {
	return o.last-o.first >= outageTime && now-o.last <= patience
}
