package vsr

// A cold start needs every replica, so one very slow disk would keep the whole group down. Such a disk is therefore treated as one that
// cannot be read: its replica votes as one with a damaged disk, and so counts towards the minority of bad disks that a cold start allows.
//
// Until the disk has been opened, a stand-in does that. It is a run of its own, which follows no primary and stores nothing.
// The run that follows it knows nothing of its votes, as after an unsaved vote: see unreadable.go.

// heededByStandIn reports whether a stand-in acts on a message.
func heededByStandIn(m Message) bool {
	switch m.(type) {
	case *Beat, *Invite:
		return true
	}
	return false
}

// withholdsLog reports whether a cold start should go by the other logs, since this replica cannot lead for a long time.
func (r *Replica) withholdsLog() bool { return r.keepsUnreadable() || r.replayHoldsUpOthers() }

// replayHoldsUpOthers reports whether peers are ready to lead, and wait for nothing but this replica's newer log on its slow disk.
func (r *Replica) replayHoldsUpOthers() bool {
	if !r.replaying() || r.hasPrimary() || r.mode == standing || r.cfg.SlowDisk == nil || !r.cfg.SlowDisk() {
		return false
	}
	ready := func(i int) bool { return r.live(i) && r.peers[i].Able }
	asNew := func(i int) bool { return ready(i) && !r.peers[i].Head.Before(r.log.head().Stamp()) }
	return r.count(ready) > 0 && r.count(asNew) == 0
}

// replaying reports whether the state machine waits for a checkpoint, or for entries that only the disk has.
func (r *Replica) replaying() bool { return r.applier.loading || r.applier.started < r.log.base.Op }
