package observe

import (
	"context"
	"fmt"
	"slices"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Which gateways a split moves is known beforehand. So a group that a split is yet to make has its observer from the start. That
// watches the group which has those gateways meanwhile, and takes only their records. Each gateway is thus audited in one ledger.
type route struct {
	last  wire.Ownership // the groups at the end of the run, and the observer's own
	known *wire.Map      // the groups now
	grows bool           // the run has splits
}

// group returns the one that now has the observer's gateways.
func (r *route) group() int {
	group := r.last.Group
	for group >= r.known.Count() {
		group = r.last.Map.SplitOf(group).Parent
	}
	return group
}

// own returns the records of the observer's gateways. From a single group it also keeps any that
// the group should not have served at all, so that the audit finds them in two ledgers.
func (r *route) own(records []client.Record, ofOneGroup bool) []client.Record {
	if !r.grows {
		return records
	}
	return slices.DeleteFunc(records, func(record client.Record) bool {
		return wire.Owner(r.last.Map, record.Credential) != r.last.Group && (!ofOneGroup || wire.Owner(r.known, record.Credential) == r.group())
	})
}

// sharedThrough returns the commit number above which the observer gets every record of its group's log.
func (r *route) sharedThrough() uint64 {
	if generation, _ := r.last.Map.LastSplit(r.last.Group); generation > r.known.Count() {
		return open
	}
	_, at := r.known.LastSplit(r.last.Group)
	return uint64(at)
}

// Watches returns the group whose replicas the observer reads now.
func (o *Observer) Watches() int { return o.admin().Group.Index }

// FollowSplit takes the map after one more split, and the new group's client and size.
func (o *Observer) FollowSplit(ctx context.Context, known *wire.Map, child *admin.Client, size int) (err error) {
	o.stop()
	o.running.Wait()
	defer o.watchAgain()
	o.route.known = known
	o.log.ledger.Shares(o.route.sharedThrough())
	if o.route.group() == child.Group.Index {
		if err := o.moveTo(ctx, child, size); err != nil {
			return fmt.Errorf("watch group %d: %w", child.Group.Index, err)
		}
	}
	for i := 0; i < len(o.positions) && err == nil; i++ {
		p := &o.positions[i]
		_ = p.keeper.Close()
		p.keeper, err = o.keeperOf(p.group, o.freed)
	}
	return err
}

func (o *Observer) moveTo(ctx context.Context, child *admin.Client, size int) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	primary, err := child.Primary(ctx)
	if err != nil {
		return err
	}
	o.lineup.Store(&lineup{child, size})
	o.status.beginChild(primary)
	// The parent's later numbers mean nothing in the child.
	at := uint64(o.route.known.SplitOf(child.Group.Index).At)
	for _, f := range o.replicas {
		f.through.Store(min(f.through.Load(), at))
	}
	o.log.mu.Lock()
	defer o.log.mu.Unlock()
	o.freed, o.log.through = min(o.freed, at), min(o.log.through, at)
	o.log.arrivals = slices.DeleteFunc(o.log.arrivals, func(a arrival) bool { return a.through > at })
	return nil
}

// beginChild forgets what the parent's own observer reports. The child's replicas count as
// having been away, so each is read again from the start of the run, and compared with the parent's.
func (m *monitor) beginChild(primary admin.Status) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.before, m.primary, m.commit, m.changes, m.sightings = primary.Counters, primary, primary.Commit, nil, nil
	m.table.Registrations, m.table.Evictions = 0, 0
	m.away = slices.Repeat([]bool{true}, len(m.away))
	m.states = audit.States{}
	for i := range m.usage {
		m.usage[i].PeakBytes = 0
	}
}
