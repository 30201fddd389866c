package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// Old disks look like those of a power cut, but they may have lost acknowledged writes, names and holds.
// A group whose disks may be old does not try to repair itself. It stops until an operator
// confirms them, or takes it back in time with package salvage. There are three causes:
//
//   - The host says that the disk is a copy. It then counts as a damaged one in a cold start, so
//     a group with a majority of such disks does not start.
//   - An edge or a backup has heard of a commit number that the log has skipped. The primary logs that, and no
//     replica serves. A client's number would not do, since it may be made up.
//   - A replica has a committed entry that the log lacks. The primary logs that too: see witness.go.

// A History is what a node knows, beyond its log, of whether that log is the one that clients have seen.
type History struct {
	log *applied
	now func() time.Duration

	copied    bool           // until the operator has confirmed the disk, or the replica has rejoined
	proof     broker.PutBack // the highest that an edge or a backup has brought
	confirmed wire.Commit    // the operator has told this node to overlook numbers through here
	found     wire.Commit    // the last number that the disk had when the node started
	// backupDue, after a cold start, is when this node stops waiting for a following backup. It is 0 once one has been heard.
	backupDue time.Duration

	lost    LostHistory
	lostAt  time.Duration
	ahead   wire.Commit // a number that an edge had seen, and this node has yet to reach
	foreign wire.Commit // the broker's, as last noted
	skipped wire.Commit // the end of the last skip, likewise
}

// History returns the node's.
func (n *Node) History() *History { return &n.history }

// backupPatience is how long a cold start waits for a following backup, which may have died in the same power cut.
const backupPatience = 3 * time.Second

// awaitsBackup reports whether edges are to send this primary nothing yet, since a backup may still show that the disks are old.
func (n *Node) awaitsBackup() bool {
	return n.term != nil && n.history.backupDue != 0 && n.host.Now() < n.history.backupDue && len(n.term.backups.expected()) > 0
}

// hear takes a number that an edge had heard of before it connected.
func (h *History) hear(number wire.Commit) {
	if skip, found := h.log.skips.Find(number); found && number > h.proof.Seen {
		h.proof = broker.PutBack{Shared: skip.Sure(), Seen: number}
	}
}

// proofBeyondLog stands for a committed number that the log has yet to reach, since it can record only one below its own.
// The lost history passed the end of the last skip too.
func (h *History) proofBeyondLog() broker.PutBack {
	skips := h.log.skips
	if len(skips) == 0 {
		return broker.PutBack{}
	}
	return broker.PutBack{Shared: skips[len(skips)-1].Sure(), Seen: skips[len(skips)-1].To}
}

// putBack returns the proof that stops this replica, or zero.
func (h *History) putBack() broker.PutBack {
	l := &h.log.lineage
	if l.PutBack.Seen == 0 && h.proof.Seen > max(h.confirmed, l.Confirmed) {
		return h.proof
	}
	return l.PutBack
}

// serving reports whether edges may use this replica.
func (n *Node) serving() bool {
	return n.vsr.Serving() && n.history.putBack().Seen == 0 && !n.ended() && !n.applied.newborn
}

// watchDisks runs after each event.
func (n *Node) watchDisks() {
	n.history.copied = n.history.copied && !n.vsr.Serving()
	n.testify()
	t := n.term
	if proof := n.history.putBack(); t != nil && proof.Seen > t.putBack && n.applied.lineage.PutBack.Seen == 0 {
		t.putBack = proof.Seen
		n.enqueue(sender{numbers: 1}, broker.AppendPutBack(nil, proof))
	}
}

// HearFromBackup takes a commit number that a backup has copied from this history. The node must have
// confirmed, since the backup asked, that it leads. Its log then has all that was ever committed, unless the disks are old.
func (n *Node) HearFromBackup(number wire.Commit) {
	if number > n.vsr.Status().LastNumber {
		n.history.proof = n.history.proofBeyondLog()
	}
	n.history.hear(number)
	if number != 0 {
		n.history.backupDue = 0
	}
	n.proceed()
}

// OnCopy reports that the disk is a copy which no operator has confirmed, and that the replica has yet to rejoin.
func (h *History) OnCopy() bool { return h.copied }

// ConfirmDisks records an operator's confirmation that the group's disks are current. Every replica must be told.
// That covers each start so far, so one edge can stop a group only once after each of them.
// It calls done as Commit does.
func (n *Node) ConfirmDisks(done func(err error)) {
	defer n.proceed()
	stopped := n.history.putBack().Seen != 0
	n.history.copied, n.history.confirmed = false, n.applied.commit
	if t := n.term; t == nil || !stopped {
		done(nil)
		return
	}
	n.Commit(broker.AppendConfirmDisks(nil), 1, func(_ wire.Commit, err error) { done(err) })
}

// Lineage is broker.Lineage, as far as the node has applied the log.
func (h *History) Lineage() broker.Lineage { return h.log.lineage }

// Naming is broker.Naming, likewise.
func (h *History) Naming() broker.Naming { return h.log.naming }
