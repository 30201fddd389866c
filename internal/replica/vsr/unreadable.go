package vsr

import "time"

// Read errors can pass, and storage that replicas share gives them to all at once. So a replica keeps trying what it could not
// read, and gives none of it up unless a quorum of other disks is whole. Those then have every committed entry, and keep it.

// retryEvery is the pause between tries, in units of Config.Suspect.
const retryEvery = 4

type retrier struct {
	due  time.Duration
	busy bool
}

// keepsUnreadable reports whether the disk must stay as it is, since a change would make its provisional damage final.
func (r *Replica) keepsUnreadable() bool {
	if !r.disk.Provisional() {
		return false
	}
	whole := setOf(r.cfg.Replicas, r.canBeReliedOn)
	return whole.Len() < r.cfg.quorum() && !r.unexcusedHoldTheLog(whole)
}

// unexcusedHoldTheLog reports whether these whole disks are enough beside an excuse. Every commit since the fence is on a quorum
// of the unexcused replicas, so each excused one stands for a whole disk. But newer entries may then be left with one copy.
// So the errors must have lasted, and all of the unexcused must be in reach, since any of them may know that the excuse has ended.
func (r *Replica) unexcusedHoldTheLog(whole Set) bool {
	excused := r.excuses()
	if excused.Has(r.cfg.Index) || r.now-r.began < r.cfg.FenceAfter/2 || r.nonVoters()&^excused != 0 {
		return false
	}
	return whole&^excused != 0 && (whole|excused).Len() >= r.cfg.quorum()
}

// votesUnsaved reports whether the replica answers its invitation though the view is not on its disk. Waiting could be for ever,
// since the peers may need a primary before they can be relied on. A cold start trusts no damaged disk to remember a view, and counts this one as damaged.
// But while a fence may stand, the next start may ask so few disks that each must remember this one.
func (r *Replica) votesUnsaved() bool {
	return r.election.invite.Cold && r.mode == waiting && r.keepsUnreadable() && !r.election.invite.Fenced
}

// offeredHead returns the entry that a candidate's log must reach to have this replica's vote.
// A replica that cannot save a view cannot lead, so it insists only on what it knows to be committed.
func (r *Replica) offeredHead() Stamp {
	if r.keepsUnreadable() {
		return r.log.header(r.commit).Stamp()
	}
	return r.log.head().Stamp()
}

// canBeReliedOn reports whether all that a peer has acknowledged can be had without this disk. A whole
// disk may have holes, or log that it has yet to check. Another that has neither must then reach as far.
func (r *Replica) canBeReliedOn(i int) bool {
	p := &r.peers[i]
	doubted := p.Checkpoint
	if p.LacksNew {
		doubted = p.Commit
	}
	covers := func(other int) bool {
		o := &r.peers[other]
		return r.hasWholeLog(other) && (other == i || o.Commit >= doubted || o.Head.Op >= doubted && o.Head.View >= p.Head.View)
	}
	return r.isStillWhole(i) && r.cfg.count(covers) > 0
}

// isStillWhole reports whether a peer has said that its disk is whole since it heard this run. An earlier
// beat may be a late one, from before that peer counted on this disk and gave up part of its own.
func (r *Replica) isStillWhole(i int) bool {
	echo := r.peers[i].Echoes[r.cfg.Index]
	return r.live(i) && r.peers[i].Whole && echo > r.began && echo < r.now+r.timeout()
}

// OthersHoldTheLog reports whether a quorum of other replicas have rejoined, and so have had no hole since they started.
// They know which entries each of their segments has, and keep it until those very entries have been replaced.
func (r *Replica) OthersHoldTheLog() bool {
	return r.cfg.count(func(i int) bool { return r.canBeReliedOn(i) && r.peers[i].Member }) >= r.cfg.quorum()
}

// NeedsUnreadableSpace reports whether a hole cannot be mended for lack of room, and a quorum of
// other replicas have no hole. What cannot be read may then go before it has been replaced.
func (r *Replica) NeedsUnreadableSpace() bool {
	if r.err != nil || r.repair.from == 0 || !r.historyWaitsForRoom() && r.room.fitsOld(0) {
		return false
	}
	return r.cfg.count(func(i int) bool { return r.peers[i].Member && r.hasWholeLog(i) }) >= r.cfg.quorum()
}

// GaveUpUnreadable says that some has gone. Its replacement takes no more room, so only the file system limits that.
func (r *Replica) GaveUpUnreadable() { r.repair.replaces = true }

// hasWholeLog reports whether a peer's disk is still whole, has no hole, and has been checked.
func (r *Replica) hasWholeLog(i int) bool {
	p := &r.peers[i]
	return r.isStillWhole(i) && !p.LacksOld && !p.LacksNew && !p.Note.Unchecked
}

func (t *retrier) postpone(cfg *Config, now time.Duration) {
	*t = retrier{due: now + retryEvery*cfg.Suspect}
}

func (r *Replica) retryUnreadable() {
	if r.retrier.busy || r.now < r.retrier.due {
		return
	}
	r.retrier.postpone(&r.cfg, r.now)
	// If the others can do without this disk, a sector that reads only now and then must not end one run after another.
	if r.disk.Unreadable() && (!r.disk.Provisional() || r.keepsUnreadable()) {
		r.retrier.busy = true
		r.run(LaneBulk, "try the unreadable files again", r.disk.Retry, func() { r.retrier.postpone(&r.cfg, r.now) }, nil)
	}
}
