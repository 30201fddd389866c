package broker

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// A registration is remembered for one or two generations after its last probe.
	waitGeneration = 30 * time.Second
	// A generation also ends when it has maxWaits registrations, which take about 4 MiB.
	maxWaits = 1 << 17
)

// leaseWaits remembers when each registration that waits for a lease was first probed, by any edge. So a gateway
// that changes edges keeps its place in the queue. It is not replicated, and a new primary starts without it.
type leaseWaits struct {
	recent, older map[uint64]time.Duration // in log time, by a hash of the credential, nonce and since
	began         time.Duration            // the recent generation
}

// note takes a probe, and returns how long ago its registration's first one was.
func (l *leaseWaits) note(now time.Duration, credential *wire.Key, s *wire.Submit) time.Duration {
	if l.recent == nil || now-l.began >= waitGeneration || len(l.recent) >= maxWaits {
		l.recent, l.older, l.began = map[uint64]time.Duration{}, l.recent, now
	}
	key := flat.Mix(flat.Hash(credential)+uint64(s.Since), flat.Hash(&s.Nonce))
	first, known := l.recent[key]
	if !known {
		if first, known = l.older[key]; !known {
			first = now
		}
		l.recent[key] = first
	}
	return now - first
}

// waited returns how long the registration that is being probed has waited for a lease.
func (b *Broker) waited() time.Duration {
	if !b.entry.Format.Has(rule.LeaseWaits) {
		return 0 // an edge of an earlier version could not read it
	}
	return b.leaseWaits.note(b.entry.Time, &b.entry.Command.Key, &b.entry.Submit)
}
