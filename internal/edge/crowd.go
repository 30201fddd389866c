package edge

import "time"

const (
	// crowdBytes of light requests that await the primary are more than a failover leaves.
	crowdBytes = 8 << 20
	// crowdRound is how often an edge looks whether a crowd has gone.
	crowdRound = time.Second
)

// A crowd is light gateways that together ask for more than the cluster takes. While
// there is one, they join the backlogs. In a queue of their own they would shut those out,
// and a gateway whose window lay in both queues would lose its session between the parts.
type crowd struct {
	present bool
	// Bytes since the round began: that were within their allowances, and that were answered.
	offered, served int
	began           time.Duration
}

func (cs *commands) judgeCrowd(now time.Duration) {
	c := &cs.crowd
	switch {
	case !c.present:
		*c = crowd{present: cs.uplink.UrgentBytes() > min(crowdBytes, cs.maxPendingBytes/2), began: now}
	case now-c.began >= crowdRound:
		calm := cs.backlog.bytes == 0 || c.offered < c.served*3/4
		*c = crowd{present: !calm, began: now}
	}
}
