package vsr

import "fmt"

// assert stops the process at a mistake of this package's own. It stays on in
// production: a replica that dies is replaced, and one that goes on may do harm.
func (r *Replica) assert(ok bool, rule string) {
	if !ok {
		panic(fmt.Sprintf("vsr: replica %d broke the rule that %s: mode %d, view %d (saved %d), base %d, head %d, "+
			"written %d, synced %d, commit %d, match %d, applying %d, applied %d, checkpoint %d",
			r.cfg.Index, rule, r.mode, r.meta.View, r.writer.saved.View, r.log.base.Op, r.log.head().Op, r.writer.written,
			r.writer.synced, r.commit, r.backup.match, r.applier.started, r.applier.finished, r.saver.current))
	}
}

// checked is what only ever rises, as it was after the last event.
type checked struct {
	view, saved View
	commit      Op
	applied     Op
}

// checkInvariants ends every event.
func (r *Replica) checkInvariants() {
	head, w, a := r.log.head(), &r.writer, &r.applier
	was, now := r.checked, checked{r.meta.View, w.saved.View, r.commit, a.finished}
	r.checked = now
	r.assert(now.view >= was.view && now.saved >= was.saved, "the view never falls")
	r.assert(now.commit >= was.commit, "what is committed stays committed")
	r.assert(now.applied >= was.applied, "what is applied stays applied")
	r.assert(w.saved.View <= r.meta.View, "the disk is in no later view than memory")
	r.assert(head.View <= r.meta.View, "the log holds no entry of a later view")
	r.assert(r.log.base.Op <= r.commit && r.commit <= head.Op, "every uncommitted entry is in memory, and the commit point is in the log")
	r.assert(w.synced <= w.written && w.written <= head.Op, "only what is in the log is written, and only what is written is synced")
	r.assert(a.finished <= a.started && a.started <= r.commit, "only what is committed is applied")
	r.assert(r.saver.previous <= r.saver.current && r.saver.current <= r.commit, "a checkpoint covers only what is committed")
	r.assert(!r.member() || r.meta.Whole && r.meta.Replicas == r.cfg.Replicas, "a member has a whole disk, and knows the cluster's size")

	own := r.cfg.primaryOf(r.meta.View) == r.cfg.Index
	switch r.mode {
	case leading:
		r.assert(own && r.member() && r.viewSaved(), "a primary is a member, and leads a view of its own that it has saved")
		r.assert(head.View == r.meta.View && head.Op >= r.primary.opening, "a primary's log holds the entry that opened its view")
		r.assert(!r.primary.open || r.commit >= r.primary.opening, "a primary takes writes only once its opening is committed")
		r.assert(r.primary.roster[r.cfg.Index].Boot == r.boot, "a primary's roster admits its own run")
	case standing:
		r.assert(own && r.election.invite != nil, "a candidate stands in a view of its own")
	case following:
		b := &r.backup
		r.assert(!own, "nobody follows itself")
		r.assert(r.commit <= b.match && b.match <= head.Op, "a backup's committed entries match the primary's")
		r.assert(b.acked <= b.match, "a backup acknowledges only the primary's entries")
	case waiting:
	}
}
