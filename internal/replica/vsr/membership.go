package vsr

import "errors"

// ErrReplaced stops a replica whose place another process has taken.
var ErrReplaced = errors.New("another process has rejoined as this replica; run only one of them")

// member reports whether this run may vote and acknowledge.
func (r *Replica) member() bool { return r.since != Stamp{} }

// admitted reports whether a committed entry has ever admitted this run.
func (r *Replica) admitted() bool { return r.lastAdmitted == r.boot }

// peerIsMember reports whether a peer is a member, as far as this replica can see. One that
// ran on out of reach during a cold start still takes itself for one, with another history's log.
func (r *Replica) peerIsMember(i int) bool { return r.peers[i].Member && r.rosterNames(i) }

// peerIsProved reports whether all that a peer holds is of this replica's history: it is a
// member, or lacks only the commit of the entry that admits it.
func (r *Replica) peerIsProved(i int) bool {
	p := &r.peers[i]
	return (p.Member || p.Proved && p.View == r.meta.View) && r.rosterNames(i)
}

// rosterNames reports whether the primary's roster, if one is known, has a peer's present run.
func (r *Replica) rosterNames(i int) bool {
	if r.mode == leading {
		return r.primary.roster[i].Boot == r.peers[i].Boot
	}
	primary := r.primaryBeat()
	return primary == nil || primary.Roster[i].Boot == r.peers[i].Boot
}

// joiners returns the peers whose present runs a member knows to be admitted, and that only have the log to copy. That needs no primary.
func (r *Replica) joiners() Set {
	return setOf(r.cfg.Replicas, func(i int) bool {
		p := &r.peers[i]
		return r.member() && r.live(i) && !p.Member && !p.Roomless && p.View == r.meta.View && r.roster[i].Boot == p.Boot
	})
}

// join makes this run a member, by the entry that admits it.
func (r *Replica) join(since Stamp) {
	r.since, r.meta.Whole, r.meta.Replicas = since, true, r.cfg.Replicas
}

// ColdOpening returns the entry that admitted this run, if that opened a cold start, or else 0.
func (r *Replica) ColdOpening() Op {
	if own := r.roster[r.cfg.Index]; own.Boot == r.boot && own.Cold {
		return own.Since.Op
	}
	return 0
}

// countsAsWhole reports whether a cold start may rely on this disk. A copy may lack what the replica has acknowledged, as a damaged disk may.
func (r *Replica) countsAsWhole() bool {
	return r.meta.Whole && (r.member() || r.cfg.Copied == nil || !r.cfg.Copied())
}

// Serving reports whether the replica may answer from its applied state.
func (r *Replica) Serving() bool {
	return r.member() && !r.applier.loading && r.applier.finished >= r.since.Op
}

// linked reports whether this backup's log is known to hold an entry of its primary's view.
// Until then it may end in entries that the primary lacks.
func (r *Replica) linked() bool {
	return r.mode == following && r.log.header(r.backup.match).View == r.meta.View
}

// proved reports whether all that this backup takes for committed is in its primary's log, and on its own disk.
//
// A replica that has lost its record of the view may start from a checkpoint with entries that a later view
// committed, and that the primary which it now follows lacks. It is then not linked. If it is linked, the entry at
// match was made by that primary, so the hash chain puts every earlier entry in the primary's log too. The
// checkpoint is among those, since it never passes the commit point, and that never passes match.
func (r *Replica) proved() bool { return r.linked() && r.holdsRetainedLog() }

// checkMembership follows what the primary's log says of this run.
func (r *Replica) checkMembership() {
	if !r.linked() {
		return
	}
	roster := r.logRoster()
	me := roster[r.cfg.Index]
	switch {
	case !r.fits(roster.size()):
	case me.Boot == r.boot:
		if !r.member() && r.mayJoin(me) {
			r.join(me.Since)
			r.counts.Rejoins++
		}
	case !r.member():
	case r.admitted() && !me.Cold && !me.isFence():
		r.stop(ErrReplaced)
	default:
		// It has been fenced, the cold start that admitted it did not last, or a later one went without it.
		r.renew()
	}
}

// renew ends this run, and begins another in the same process, which has yet to rejoin.
func (r *Replica) renew() { r.since, r.boot = Stamp{}, r.host.Random() }

// mayJoin reports whether the disk holds the whole retained log through the
// entry that admits this run. That entry must be committed, unless every
// replica that is up voted for it: then nobody else could commit it.
func (r *Replica) mayJoin(me Incarnation) bool {
	op := me.Since.Op
	return op <= r.writer.synced && (op <= r.commit || me.Cold) && r.holdsRetainedLog()
}

// holdsRetainedLog reports whether the disk is in this view, and lacks none of the committed entries that it needs.
func (r *Replica) holdsRetainedLog() bool {
	if r.transfer.active || !r.viewSaved() {
		return false
	}
	_, _, hole := r.hole()
	return !hole
}
