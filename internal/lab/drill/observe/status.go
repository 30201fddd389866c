package observe

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	sampleInterval = 100 * time.Millisecond
	maxChanges     = 1000 // kept in the record
)

// monitor keeps what the replicas say of themselves.
type monitor struct {
	mu        sync.Mutex
	before    admin.Counters
	latest    []admin.Status
	away      []bool // ever seen not serving
	usage     []record.Process
	primary   admin.Status
	commit    uint64
	states    audit.States
	table     record.Table
	samples   []record.Sample // one a second
	changes   []record.Change
	sightings []sighting
}

func (m *monitor) begin(primary admin.Status, group wire.Group, replicas int) {
	m.before, m.primary = primary.Counters, primary
	m.latest, m.away = slices.Repeat([]admin.Status{{Status: admin.Normal}}, replicas), make([]bool, replicas)
	for i := range replicas {
		m.usage = append(m.usage, record.Process{Name: pki.ReplicaNameIn(group, i)})
	}
}

func (o *Observer) sample(ctx context.Context, replica int) {
	for {
		asked := o.now()
		status, err := o.lineup.Load().status(ctx, replica)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			status = admin.Status{Status: admin.Unreachable}
		}
		o.status.add(replica, status, max(0, asked+o.now())/2)
		_ = link.Sleep(ctx, sampleInterval)
	}
}

func (m *monitor) add(replica int, s admin.Status, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	note := func(format string, args ...any) {
		if len(m.changes) < maxChanges {
			m.changes = append(m.changes, record.Change{At: now.Round(time.Millisecond).Seconds(), What: fmt.Sprintf(format, args...)})
		}
	}
	if s.Status != m.latest[replica].Status {
		note("replica %d is %s", replica, s.Status)
	}
	m.latest[replica] = s
	m.usage[replica].PeakBytes = max(m.usage[replica].PeakBytes, s.PeakMemory)
	if s.Status != admin.Normal {
		m.away[replica] = m.away[replica] || s.Status != admin.ViewChange
		return
	}
	if s.IsPrimary && s.View >= m.primary.View {
		if s.View > m.primary.View {
			note("replica %d is the primary of view %d", replica, s.View)
		}
		m.primary = s
	}
	m.commit = max(m.commit, s.Commit)
	m.sightings = append(m.sightings, sighting{replica, now, s.Commit})
	if s.Digest != "" { // it is unknown just after a checkpoint is loaded
		m.states.Add(replica, s.Commit, s.Digest, s.Sessions)
	}
	since := func(now, before uint64) uint64 { return now - min(now, before) }
	m.table.Peak = max(m.table.Peak, s.Sessions)
	m.table.Registrations = max(m.table.Registrations, since(s.Counters.Registrations, m.before.Registrations))
	m.table.Evictions = max(m.table.Evictions, since(s.Counters.Evictions, m.before.Evictions))
	if last := len(m.samples) - 1; last >= 0 && m.samples[last].At/time.Second >= now/time.Second {
		m.samples[last].Sessions = max(m.samples[last].Sessions, s.Sessions)
	} else {
		m.samples = append(m.samples, record.Sample{At: now, Sessions: s.Sessions})
	}
}

func (m *monitor) status(replica int) admin.Status {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest[replica]
}

func (m *monitor) floor(replica int) uint64 { return m.status(replica).Log.Floor }

func (m *monitor) serving(replica int) bool { return m.status(replica).Status == admin.Normal }

func isBackup(s admin.Status) bool { return s.Status == admin.Normal && !s.IsPrimary }

// nextBackup goes backwards from a replica to a serving backup, or by one if there is none.
// That way round it comes first to the backups that relay no entries.
func (m *monitor) nextBackup(from int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	for step := range m.latest {
		if i := (from + 2*len(m.latest) - 1 - step) % len(m.latest); isBackup(m.latest[i]) && i != m.primary.Index {
			return i
		}
	}
	return (from + len(m.latest) - 1) % len(m.latest)
}

func (m *monitor) wasAway(replica int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.away[replica]
}

func (m *monitor) highestCommit() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.commit
}

// appliedByAll is the highest commit number that every replica has, those that are away aside.
func (m *monitor) appliedByAll() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	least := m.commit
	for _, s := range m.latest {
		if s.Status == admin.Normal || s.Status == admin.ViewChange {
			least = min(least, s.Commit)
		}
	}
	return least
}

// logExceeds reports whether the log has taken more than so many quarters of its budget.
func (m *monitor) logExceeds(quarters int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.primary.Log.Bytes > m.primary.Log.Budget/4*quarters
}

func (m *monitor) progress() Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	return Progress{Sessions: m.primary.Sessions, Primary: m.primary.Index}
}

// atOneCommit reports whether the replicas, those that are gone aside, last reported the newest commit number.
func (m *monitor) atOneCommit(gone []int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, s := range m.latest {
		if !slices.Contains(gone, i) && (s.Status != admin.Normal || s.Commit != m.commit) {
			return false
		}
	}
	return true
}

// Unreachable lists the replicas that did not answer when last asked.
func (o *Observer) Unreachable() []int {
	var silent []int
	for i := range o.replicas {
		if o.status.status(i).Status == admin.Unreachable {
			silent = append(silent, i)
		}
	}
	return silent
}

func (m *monitor) close(o *record.Observer, size int) {
	o.Table, o.Samples, o.Changes, o.Usage = m.table, m.samples, m.changes, m.usage[:size]
	o.Lags = lags(m.sightings, len(m.latest))
	for i, s := range m.latest[:size] {
		if s.Status != admin.Normal {
			o.Down = append(o.Down, i)
		}
	}
	m.states.Close(o)
}
