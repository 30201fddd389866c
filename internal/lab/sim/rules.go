package sim

import (
	"cmp"
	"io"

	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A broken rule of replication loses a write only if several more faults follow
// in the right order. So the rules themselves are checked, on what each replica
// sends and stores.

// viewHistory is what the messages of one view have shown.
type viewHistory struct {
	cold    bool
	opening vsr.Header
}

// checkMessage sees each message that the machine sends, lost or not.
func (m *machine) checkMessage(message vsr.Message) {
	w, views := m.w, m.w.oracle.views
	switch message := message.(type) {
	case *vsr.Invite:
		m.requireSaved(message.View, "invited votes")
		m.noteInvite(message)
		views[message.View] = viewHistory{cold: message.Cold, opening: views[message.View].opening}
	case *vsr.Vote:
		if !m.mayVoteUnsaved(message) {
			m.requireSaved(message.View, "voted")
		}
		if head := m.node.Status().Head; message.Head.Op < head && !m.mayVoteUnsaved(message) {
			w.failf("P9: replica %d voted with op %d of a sound log that ends at op %d", m.index, message.Head.Op, head)
		}
		m.noteVote(message)
		if !views[message.View].cold && !m.node.Status().Member {
			w.failf("P9: replica %d voted in view %d before it had rejoined", m.index, message.View)
		}
	case *vsr.Ack:
		m.requireSaved(message.View, "acknowledged")
		w.oracle.vouched[m.process] = vsr.Stamp{View: message.View, Op: message.Op}
	case *vsr.Outline:
		m.checkMessage(&vsr.Prepare{View: message.View, Commit: message.Commit})
	case *vsr.Prepare:
		v := views[message.View]
		if v.opening.Op == 0 && len(message.Entries) > 0 {
			v.opening = message.Entries[0].Header
			views[message.View] = v
		}
		if message.Commit > v.opening.Commit && message.Commit < v.opening.Op {
			w.failf("P1: view %d committed op %d before its opening, op %d", message.View, message.Commit, v.opening.Op)
		}
	case *vsr.Fetched:
		for _, e := range message.Entries {
			if e.Op > message.Commit && int(message.View)%m.size() != m.index ||
				e.Op <= message.Commit && int(e.Op) <= len(w.oracle.log) && w.oracle.log[e.Op-1].sum != e.Sum {
				w.failf("P1: replica %d served an uncommitted op %d as part of view %d", m.index, e.Op, message.View)
			}
		}
	}
}

// mayVoteUnsaved reports whether a vote needs no sync. It must be for another replica's cold start, call its disk damaged, and
// come from a disk that the run has had read errors from and has left as it was.
func (m *machine) mayVoteUnsaved(vote *vsr.Vote) bool {
	return m.w.oracle.views[vote.View].cold && !vote.Whole && int(vote.View)%m.size() != m.index && m.bad &&
		m.reads.refused && m.disk.Provisional()
}

func (m *machine) requireSaved(v vsr.View, deed string) {
	if m.savedView < v {
		m.w.failf("P1: replica %d %s in view %d, and has saved only view %d", m.index, deed, v, m.savedView)
	}
}

// watchedDisk notes what reaches the disk.
type watchedDisk struct {
	*store.Store
	m        *machine
	received vsr.Header
	appended []vsr.Header // by this run, and not truncated since
	// uncommitted is the first op that was not committed when the replica last chose to truncate.
	// It is 0 once the disk has acted on that.
	uncommitted vsr.Op
	choseIn     vsr.View // its view then
}

func (d *watchedDisk) SaveMeta(meta vsr.Meta) error {
	err := d.Store.SaveMeta(meta)
	if err == nil {
		d.m.savedView, d.m.savedRecalls = meta.View, meta.Recalled
	}
	return err
}

func (d *watchedDisk) Append(entries []vsr.Entry) error {
	err := d.Store.Append(entries)
	for _, e := range entries {
		d.m.requireSaved(e.View, "stored an entry")
		// After an error the next run may still find the entry, and sync it.
		d.m.synced[e.Sum] = true
		d.m.noteStored(&e)
		d.appended = append(d.appended, e.Header)
	}
	return err
}

func (d *watchedDisk) noteTruncating() {
	d.uncommitted, d.choseIn = vsr.Op(len(d.m.w.oracle.log))+1, d.m.node.Status().View
}

// committedWithout reports whether an op was committed in a view that a replica has yet to reach, and by a majority of the others.
// Nobody has then counted on its copy, and it cannot know better than to follow the view that it is in.
func (o *oracle) committedWithout(m *machine, in vsr.View, op vsr.Op) bool {
	c, others := o.log[op-1], 0
	for _, other := range o.w.machines {
		if other != m && other.synced[c.sum] {
			others++
		}
	}
	return in < c.view && others > o.w.plan.Replicas/2
}

// Truncate must drop no retained entry that was committed when the replica chose to. The others who synced it may
// have lost their disks. A stalled disk acts much later, and by then a later view may have committed it without this replica.
func (d *watchedDisk) Truncate(head vsr.Header) error {
	o := d.m.w.oracle
	uncommitted := cmp.Or(d.uncommitted, vsr.Op(len(o.log))+1)
	in := cmp.Or(d.choseIn, d.m.savedView)
	d.uncommitted, d.choseIn = 0, 0
	for n := len(d.appended); n > 0 && d.appended[n-1].Op > head.Op; n-- {
		e := d.appended[n-1]
		if e.Op < uncommitted && o.log[e.Op-1].sum == e.Sum && e.Op >= o.firstRetained() && o.lost == nil && !o.committedWithout(d.m, in, e.Op) {
			d.m.w.failf("P1: replica %d gave up op %d, which is committed", d.m.index, e.Op)
		}
		d.appended = d.appended[:n-1]
	}
	return d.Store.Truncate(head)
}

func (d *watchedDisk) ReadReceived(load func(io.Reader) error) (_ vsr.Header, err error) {
	d.received, err = d.Store.ReadReceived(load)
	return d.received, err
}

func (d *watchedDisk) InstallCheckpoint() error {
	d.m.requireSaved(d.received.View, "installed a checkpoint")
	return d.Store.InstallCheckpoint()
}
