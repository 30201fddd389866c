package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/healing"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A move brings a replica to a new machine, with the real moving.Follower and moving.Source.
// The old machine runs on afterwards, and may restart. Each peer listens to it until that
// peer has applied its revocation or has met the new machine.
type move struct {
	w         *World
	old, next *machine
	done      bool
	undone    bool          // see moveBack
	seat      *healing.Seat // nil if an operator has asked for it
}

// moveReplicas begins a move or two, at any time during the faults.
func (w *World) moveReplicas() {
	for _, index := range w.rand.Perm(w.plan.Replicas)[:pick(w.rand, 1, 1, 2)] {
		w.self.after(w.upTo(w.plan.Length/2), func() { w.startMove(w.machines[index]) })
	}
}

func (w *World) startMove(old *machine) *move {
	// Its certificate is dated long ago, since a cluster whose clocks have been set back rightly refuses a revocation of today.
	v := w.newMove(old, old.issued+1)
	w.moves = append(w.moves, v)
	v.begin()
	return v
}

// moveBack has each replica that has moved return to its first machine, onto the data that it left there. It looks until the faults end.
func (w *World) moveBack() {
	for _, v := range w.moves {
		if index := v.next.index; v.done && v.old.retired && v.old.former == nil && !v.undone && w.machines[index] == v.next {
			back := w.newMove(v.next, v.next.issued+1)
			back.next.fs, back.next.onCopy, v.undone = v.old.fs.Clone(w.rand.Uint64()), true, true
			w.moves = append(w.moves, back)
			w.count("move: back onto old data", 1)
			back.begin()
		}
	}
	if !w.healed {
		w.self.after(100*ms, w.moveBack)
	}
}

func (w *World) newMove(old *machine, issued uint64) *move {
	w.logf("replica %d begins to move", old.index)
	next := &machine{
		w: w, index: old.index, fs: vfs.NewMem(w.rand.Uint64()), process: &process{w: w, dead: true},
		format: old.format, preferred: old.preferred, synced: old.synced, bad: true,
	}
	next.former, next.issued = old, issued
	v := &move{w: w, old: old, next: next}
	next.arriving, next.following = true, &following{
		m: next, move: v, speed: moveClockRate, sources: next.peers, reached: v.takeOver, goal: func(*task) moving.Goal { return moving.Move{Since: next.issued} },
	}
	return v
}

func (v *move) begin() {
	w, next := v.w, v.next
	next.start()
	if w.plan.Faults != nil && !w.healed && w.chance(0.3) {
		next.fs.HaltAfter(w.rand.IntN(60))
		next.sabotaged = true
	}
}

// takeOver lets the new machine meet its peers.
func (v *move) takeOver() {
	w, next := v.w, v.next
	if w.oracle.revokedBefore(replicaName(next.index)) < next.issued {
		w.failf("P9: replica %d runs on its new machine, and the old one has not been shut out", next.index)
	}
	if s := next.node.Status(); s.Whole || s.Member {
		w.failf("P9: the new machine of replica %d takes its copy to be whole", next.index)
	}
	if v.old, v.done = w.machines[next.index], true; v.old.issued > next.issued { // a later seat has taken over since
		next.retired = true
		next.crash(true)
		return
	}
	next.former = v.old
	next.following, next.arriving, next.owed = nil, false, len(w.oracle.log)
	w.logf("replica %d takes over on its new machine", next.index)
	w.count("move: taken over", 1)
	if !w.healed {
		w.count("move: taken over under faults", 1)
	}
	w.machines[next.index] = next
	w.noteWalls() // the new machine has a clock of its own
	for i, m := range w.machines {
		next.book[i] = max(next.book[i], m.issued)
	}
	w.self.every(100*ms, next.introduce)
	w.self.after(w.while(), func() { // the edges learn of it
		for _, l := range v.old.links {
			l.sever()
		}
	})
	w.self.after(2*w.while(), func() {
		v.old.retired = true
		v.old.crash(true)
	})
}

func (v *move) lacking() string {
	if v.done {
		return ""
	}
	return fmt.Sprintf("the new machine of replica %d is %s", v.next.index, v.next.following.doing)
}

func replicaName(index int) string { return fmt.Sprint("replica-", index) }

// residence is what a machine has to do with moves.
type residence struct {
	issued   uint64                  // its certificate, or 0 if the replica began here
	former   *machine                // that it took over from
	book     [vsr.MaxReplicas]uint64 // the certificate of each peer's newest machine that it has met
	arriving bool                    // it follows, and has yet to meet its peers
	leaving  bool                    // its revocation has been proposed, so its disk counts as lost
	retired  bool                    // it is never started again
	source   *moving.Source
}

// introduce stands for the connections that a new machine keeps dialling.
func (m *machine) introduce() {
	for _, peer := range m.w.machines {
		if !m.dead && !m.paused && !peer.dead && !peer.paused && m.w.joined(m.index, peer.index) {
			peer.meet(m)
		}
	}
}

// meet cuts off the machine that a peer has moved from.
func (m *machine) meet(peer *machine) {
	if m.w.ward != nil { // a spare's word on its own seat counts for nothing
		for i, since := range peer.book {
			if !m.refuses(peer) && !peer.refuses(m) && m.lost == peer.lost {
				m.learnSeat(i, since)
			}
		}
	} else if m.book[peer.index] < peer.issued {
		m.book[peer.index] = peer.issued
		m.node.PeerDown(peer.index)
	}
}

// refuses reports whether a running machine takes a peer to be an old machine.
func (m *machine) refuses(peer *machine) bool {
	return peer.leaving && m.shutsOut(peer.index, peer.issued) || peer.seated && m.book[peer.index] != peer.issued
}

func (m *machine) shutsOut(index int, issued uint64) bool {
	return issued < m.book[index] || m.node.Revocations().Covers(replicaName(index), issued)
}

// find returns the machine at which this one takes a replica to be.
func (m *machine) find(index int) *machine {
	peer := m.peers()[index]
	for peer.issued > m.book[index] {
		peer = peer.former
	}
	return peer
}

func (w *World) joined(a, b int) bool { return !w.network.cut[a][b] && !w.network.cut[b][a] }

// moveClockRate shortens a move's pauses and turns, which would otherwise outlast the faults.
const moveClockRate = 10

func (m *machine) serveMovers(disk vsr.Disk) {
	m.source = &moving.Source{Index: m.index, Replica: moveHost{m}, Disk: smallPieces{disk, m.w.plan.VSR.ChunkBytes}, Clock: taskClock{w: m.w, speed: moveClockRate}}
}

// smallPieces makes a copy of a tiny log take many requests.
type smallPieces struct {
	vsr.Disk
	bytes int
}

func (d smallPieces) Read(from vsr.Op, _ int) ([]vsr.Entry, error) { return d.Disk.Read(from, d.bytes) }

func (d smallPieces) CheckpointChunk(op vsr.Op, offset int64, _ int) (vsr.Chunk, error) {
	return d.Disk.CheckpointChunk(op, offset, d.bytes)
}

// A moveHost is a moving.Replica.
type moveHost struct{ m *machine }

func (h moveHost) State() moving.State { return moving.StateOf(h.m.node) }

func (h moveHost) HearOffer(index int, offer lineup.Offer) error { return h.m.hearOffer(index, offer) }

func (h moveHost) Withdraw(index int, theirs vsr.Lineup) func() bool {
	return h.m.node.Succession().Withdraw(index, theirs)
}

// Retire is not asked for: see World.dismissParent.
func (moveHost) Retire(string) error { return errors.ErrUnsupported }

func (h moveHost) IsShutOut(replica int, since uint64) bool { return h.m.shutsOut(replica, since-1) }

// CheckMove passes, since a simulated move is never called off, and has no firewall in its way.
func (moveHost) CheckMove(context.Context, int, uint64, string) error { return nil }

// CheckOthers asks less than the server's does, so moves also end while other replicas are in trouble.
func (h moveHost) CheckOthers(context.Context, int, []int) error {
	if !h.m.node.Status().IsPrimary {
		return errors.New("it is not the primary")
	}
	return nil
}

// ShutOut does not wait for the dismissal or the commit. The mover learns of them when it asks again.
func (h moveHost) ShutOut(_ context.Context, replica int, since uint64) error {
	m, old := h.m, h.m.w.machines[replica]
	var dismiss func()
	end := m.w.now + time.Second
	dismiss = func() {
		switch {
		case old.leaving || m.w.now > end:
		case !m.node.Dismiss(replica):
			m.after(2*ms, dismiss)
		case m.w.condemn(old):
			m.revoke(old, since)
		default:
			m.node.EndDismissal(replica)
		}
	}
	dismiss()
	return nil
}

// revoke shuts an old machine out. From here on its disk counts as lost, so the revocation is repeated until it holds, as a late copy of it might be.
func (m *machine) revoke(old *machine, since uint64) {
	w, name, primary := m.w, replicaName(old.index), m.node
	old.leaving = true
	var repeat func()
	repeat = func() {
		if w.oracle.revokedBefore(name) < since {
			w.command(broker.AppendRevoke(nil, name, since))
			w.self.after(200*ms, repeat)
		} else {
			primary.EndDismissal(old.index)
		}
	}
	w.self.after(0, repeat)
}

func (h moveHost) StepBack() {
	if !h.m.dead {
		h.m.node.StepBack()
	}
}

func (h moveHost) StepDown(aside time.Duration) error {
	return h.m.node.StepAside(aside / moveClockRate)
}
