package vsr

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// backup is a replica's knowledge of its view's primary. Each view starts it anew.
type backup struct {
	patience time.Duration // when it starts to complain
	match    Op            // the log is known to equal the primary's through here
	head     Op            // the primary's log reaches at least here
	commit   Op            // and is committed at least through here
	acked    Op

	beatMatch, beatHead Op   // match and head at the primary's last beat
	streaming           bool // since that beat, a Prepare has left no hole before it

	behind     bool // entries were missed, and must be fetched
	early      []Entry
	earlyBytes int64
	fetch      request
	probe      Op // fetch from here, past an entry that the source has lost
}

// follow accepts the sender as the primary of a view that is not an old one.
func (r *Replica) follow(v View) {
	if v > r.meta.View {
		r.enterView(v)
	}
	if r.mode != following {
		r.mode, r.election = following, election{}
	}
}

func (r *Replica) onPrimaryBeat(from int, m *Beat) {
	r.follow(m.View)
	b := &r.backup
	b.patience = r.now + r.timeout()
	// A beat may overtake entries, so only a whole beat without progress shows a loss.
	b.behind = b.behind || b.match < b.beatHead && b.match == b.beatMatch && !b.streaming
	b.head = max(b.head, m.Head.Op)
	b.beatMatch, b.beatHead, b.streaming = b.match, b.head, false
	r.learnCommit(m.Commit)
	if me := m.Roster[r.cfg.Index]; !r.member() && me.Boot != r.boot {
		r.host.Send(from, &Rejoin{Boot: r.boot, Previous: me.Since})
	}
}

func (r *Replica) onPrepare(m *Prepare) {
	if m.View < r.meta.View || r.cfg.Index == r.cfg.primaryOf(m.View) {
		return
	}
	r.relay(m)
	r.follow(m.View)
	b := &r.backup
	for _, e := range m.Entries {
		b.head = max(b.head, e.Op)
		if !r.accept(e) {
			// Entries take different ways, so one may only be early. A roster goes straight.
			b.behind = b.behind || e.Kind == KindRoster
			r.holdEarly(e)
		} else if !r.transfer.active {
			// The rest is on its way, however late. Fetching it too would double
			// the load on a network that is already slow.
			b.behind, b.streaming = false, true
		}
	}
	r.learnCommit(m.Commit)
}

func (r *Replica) learnCommit(op Op) {
	r.backup.commit = max(r.backup.commit, op)
	r.commitThrough(min(r.backup.commit, r.backup.match))
}

// accept takes an entry of the primary's log, if it links to this log. The
// hash chain then proves that all before it agree.
func (r *Replica) accept(e Entry) bool {
	b, head := &r.backup, r.log.head().Op
	if e.Op <= b.match {
		if r.member() && r.log.holds(e.Op) && r.log.at(e.Op).Sum != e.Sum {
			r.stop(fmt.Errorf("the primary of view %d has another entry at op %d, which is committed here: "+
				"more disks have lost data than the cluster tolerates", r.meta.View, e.Op))
		}
		return true
	}
	if e.Op > head+1 || r.log.header(e.Op-1).Sum != e.Parent {
		return false
	}
	if e.Op > head || r.log.at(e.Op).Sum != e.Sum {
		if r.backlogged() {
			return false
		}
		if e.Op <= head {
			r.counts.Truncations++
			r.truncate(e.Op - 1)
		}
		r.log.push(e, nil)
	}
	b.match = e.Op
	return true
}

func (r *Replica) backlogged() bool { return r.log.bytesAfter(r.writer.synced) >= r.cfg.PipelineBytes }

// holdEarly keeps the newest entries that could not be linked, in order. Without
// them a backup that fetches would stay one round trip behind for ever.
func (r *Replica) holdEarly(e Entry) {
	b := &r.backup
	at, held := slices.BinarySearchFunc(b.early, e.Op, func(e Entry, op Op) int { return cmp.Compare(e.Op, op) })
	if !held {
		b.early, b.earlyBytes = slices.Insert(b.early, at, e), b.earlyBytes+int64(e.Size())
	}
	for b.earlyBytes > r.cfg.PipelineBytes {
		b.dropEarly()
	}
}

func (b *backup) dropEarly() {
	b.earlyBytes -= int64(b.early[0].Size())
	b.early[0] = Entry{}
	b.early = b.early[1:]
}

// ackable returns the op that this replica may acknowledge, or 0.
func (r *Replica) ackable() Op {
	if r.mode != following || !r.member() || !r.viewSaved() {
		return 0
	}
	return min(r.backup.match, r.writer.synced)
}

func (r *Replica) acknowledge() {
	if op := r.ackable(); op > r.backup.acked {
		r.backup.acked = op
		r.host.Send(r.cfg.primaryOf(r.meta.View), &Ack{View: r.meta.View, Boot: r.boot, Op: op})
	}
}
