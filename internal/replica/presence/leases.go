package presence

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Host is the rest of the replicated state.
type Host interface {
	// Disowns reports whether a split has left a credential's sessions to another group.
	Disowns(name string, gateway bool) bool
	// Expiry returns how long a connection's session would outlast it.
	Expiry(c Client, connection wire.SessionID) time.Duration
	// Cut ends a connection that has lost its lease, so that none of its messages can follow its will.
	Cut(c Client, connection wire.SessionID)
}

// A lease vouches for the connections that one run of an edge has made since a commit number.
type lease struct {
	id      uint64
	since   wire.Commit
	renewed time.Duration
}

const (
	// longestStep is the most that one entry moves the clock. Entries come several times a second
	// while there is a lease, so a longer gap is the cluster's fault, and no edge could have renewed.
	longestStep = time.Second
	// entryWork is how many connections one entry ends or prunes.
	entryWork = 64
)

// Renew extends or begins a lease, and returns the commit number at which it began. at is the running command's.
func (t *Table) Renew(id uint64, at wire.Commit) (since wire.Commit) {
	l := t.lease(id)
	if l == nil {
		t.leases = append(t.leases, lease{id: id, since: at})
		l = t.lease(id)
	}
	l.renewed = t.clock
	delete(t.rollCall.byLease, id) // so the next call counts for it too
	return l.since
}

func (t *Table) lease(id uint64) *lease {
	if i := slices.IndexFunc(t.leases, func(l lease) bool { return l.id == id }); i >= 0 {
		return &t.leases[i]
	}
	return nil
}

// isUnderLease reports whether a connection's edge still vouches for it.
func (t *Table) isUnderLease(w *watch) bool {
	l := t.lease(w.lease)
	return l != nil && wire.Commit(w.connection) >= l.since
}

// Resign ends a lease.
func (t *Table) Resign(id uint64) { t.endLeases(func(l lease) bool { return l.id == id }) }

func (t *Table) endLeases(ends func(lease) bool) {
	before := len(t.leases)
	t.leases = slices.DeleteFunc(t.leases, ends)
	t.mayHaveOrphans = t.mayHaveOrphans || len(t.leases) < before
}

// Idle reports whether the table is empty, and so has no use for the passing of time.
func (t *Table) Idle() bool {
	return len(t.leases) == 0 && (t.byClient == nil || t.byClient.Len() == 0)
}

// NeedsAdvance reports whether Advance would do anything.
func (t *Table) NeedsAdvance() bool { return !t.Idle() || t.Busy() || t.clock != 0 }

// Busy reports whether further entries would do work at once.
func (t *Table) Busy() bool { return t.mayHaveOrphans || t.pruning }

// Advance follows each entry's commands. The time on a full disk, which logs no renewals, must not count as elapsed.
func (t *Table) Advance(host Host, elapsed time.Duration) {
	if !t.Idle() {
		t.clock += min(elapsed, longestStep)
		t.endLeases(func(l lease) bool { return t.clock-l.renewed >= wire.MQTTLeaseTime })
		t.endOrphans(host)
		t.prune(host)
	}
	if t.Idle() {
		t.progress, t.mayHaveOrphans = progress{}, false // a checkpoint leaves an idle table out
	}
}

func (t *Table) endOrphans(host Host) {
	for work := 0; work < entryWork && t.mayHaveOrphans; work++ {
		w := t.firstOrphan()
		if w == nil {
			t.mayHaveOrphans = false
			return
		}
		host.Cut(w.Client, t.End(w.Client, w.nonce, Ending{Least: MoveTime, Most: host.Expiry(w.Client, w.connection)}))
	}
}

// firstOrphan returns a connection whose lease has ended, or nil. It looks only at the oldest of each edge.
func (t *Table) firstOrphan() *watch {
	for id := uint64(1); id != 0; {
		w := first(t.byLease, &watch{lease: id})
		if w == nil {
			break
		}
		if !t.isUnderLease(w) {
			return w
		}
		id = w.lease + 1
	}
	return nil
}

// Split begins to drop the watches that are now another group's.
func (t *Table) Split() { t.pruning, t.pruneFrom = true, Client{} }

func (t *Table) prune(host Host) {
	for work := 0; work < entryWork && t.pruning; work++ {
		switch w := first(t.byClient, &watch{Client: t.pruneFrom}); {
		case w == nil:
			t.pruning, t.pruneFrom = false, Client{}
		case host.Disowns(w.Name, w.Gateway):
			t.remove(w)
		default:
			t.pruneFrom = Client{Name: w.Name + "\x00"}
		}
	}
}

// Doubt is for a log that has lost what followed a commit number. It drops the wills of the connections up to there,
// since their clients may have said goodbye or returned in the lost part. It also ends those connections, so that a client which is still there sets its will again.
func (t *Table) Doubt(end wire.Commit) {
	for i := range t.leases {
		t.leases[i].since = max(t.leases[i].since, end+1)
	}
	if t.byClient == nil {
		return
	}
	for _, w := range t.byClient.Items() {
		if wire.Commit(w.connection) > end {
			continue
		}
		t.remove(w)
		if w.lease != 0 {
			t.add(&watch{Client: w.Client, connection: w.connection, nonce: w.nonce, lease: w.lease})
		}
	}
	t.mayHaveOrphans = true
}
