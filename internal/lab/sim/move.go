package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A move brings a replica to a new machine, with the real moving.Mover and moving.Source.
// The old machine runs on afterwards, and may restart. Each peer listens to it until that
// peer has applied its revocation or has met the new machine.
type move struct {
	w         *World
	old, next *machine
	task      *task // the mover's present run
	doing     string
	done      bool
}

// moveReplicas begins a move or two, at any time during the faults.
func (w *World) moveReplicas() {
	for _, index := range w.rand.Perm(w.plan.Replicas)[:pick(w.rand, 1, 1, 2)] {
		w.self.after(w.upTo(w.plan.Length/2), func() { w.startMove(w.machines[index]) })
	}
}

func (w *World) startMove(old *machine) *move {
	w.logf("replica %d begins to move", old.index)
	next := &machine{
		w: w, index: old.index, fs: vfs.NewMem(w.rand.Uint64()), process: &process{w: w, dead: true},
		format: old.format, preferred: old.preferred, synced: old.synced, bad: true,
	}
	// Its certificate is dated long ago, since a cluster whose clocks have been set back rightly refuses a revocation of today.
	next.former, next.issued = old, old.issued+1
	v := &move{w: w, old: old, next: next}
	w.moves = append(w.moves, v)
	v.start()
	return v
}

// start runs the mover on whatever its disk holds. During the faults it may lose power.
func (v *move) start() {
	w, next := v.w, v.next
	disk, found, err := next.openDisk()
	if err != nil || found.Damaged || found.Meta.Whole {
		w.failf("P9: a copy that has been cut short holds %+v: %v", found, err)
	}
	if w.plan.Faults != nil && !w.healed && w.chance(0.3) {
		next.fs.HaltAfter(w.rand.IntN(60))
		next.sabotaged = true
	}
	v.task = &task{w: w}
	mover := moving.Mover{
		Index: next.index, Since: next.issued, Rate: pick[int64](w.rand, 50_000, 1<<20), Book: fixedBook(w.plan.Replicas),
		Disk: disk, Clock: moveClock{w, v.task}, Dial: v.dial, Tell: func(doing string) {
			if doing != v.doing {
				w.logf("the new machine of replica %d is %s", next.index, doing)
				v.doing = doing
			}
		},
	}
	v.task.start(func() { found, err = mover.Run(context.Background(), found) }, func() {
		switch {
		case err == nil:
			v.takeOver(disk, found)
		case next.sabotaged && errors.Is(err, vfs.ErrHalted):
			w.count("move: copy cut short", 1)
			next.sabotaged = false
			next.fs.PowerCut()
			w.self.after(w.upTo(300*ms), v.start)
		default:
			w.failf("the move of replica %d failed: %v", next.index, err)
		}
	})
}

// takeOver starts the replica on what the mover says that it has copied, as the server does.
func (v *move) takeOver(disk *store.Store, found vsr.Recovered) {
	w, next := v.w, v.next
	if w.oracle.revokedBefore(replicaName(next.index)) < next.issued {
		w.failf("P9: replica %d runs on its new machine, and the old one has not been shut out", next.index)
	}
	if head := found.Head; int(head.Op) > len(w.oracle.log) || head.Op > 0 && w.oracle.log[head.Op-1].sum != head.Sum {
		w.failf("P1: the new machine of replica %d has copied op %d, which is not committed", next.index, head.Op)
	}
	if found.Meta.Whole {
		w.failf("P9: the new machine of replica %d takes its copy to be whole", next.index)
	}
	w.logf("replica %d takes over on its new machine", next.index)
	w.count("move: taken over", 1)
	if !w.healed {
		w.count("move: taken over under faults", 1)
	}
	v.done, w.machines[next.index] = true, next
	w.noteWalls() // the new machine has a clock of its own
	for i, m := range w.machines {
		next.book[i] = m.issued
	}
	next.begin()
	next.runNode(disk, found)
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
	return fmt.Sprintf("the new machine of replica %d is %s", v.next.index, v.doing)
}

func replicaName(index int) string { return fmt.Sprint("replica-", index) }

// residence is what a machine has to do with moves.
type residence struct {
	issued  uint64                  // its certificate, or 0 if the replica began here
	former  *machine                // that it took over from
	book    [vsr.MaxReplicas]uint64 // the certificate of each peer's newest machine that it has met
	leaving bool                    // its revocation has been proposed, so its disk counts as lost
	retired bool                    // it is never started again
	source  *moving.Source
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
	if m.book[peer.index] < peer.issued {
		m.book[peer.index] = peer.issued
		m.node.PeerDown(peer.index)
	}
}

// refuses reports whether a running machine takes a peer to be an old machine.
func (m *machine) refuses(peer *machine) bool {
	return peer.leaving && m.shutsOut(peer.index, peer.issued)
}

func (m *machine) shutsOut(index int, issued uint64) bool {
	return issued < m.book[index] || m.node.Revoked(replicaName(index), issued)
}

// find returns the machine at which this one takes a replica to be.
func (m *machine) find(index int) *machine {
	peer := m.w.machines[index]
	for peer.issued > m.book[index] {
		peer = peer.former
	}
	return peer
}

func (w *World) joined(a, b int) bool { return !w.network.cut[a][b] && !w.network.cut[b][a] }

// dial joins the mover to a replica's source.
func (v *move) dial(_ context.Context, replica int, _ string) (net.Conn, error) {
	m := v.w.machines[replica]
	if m.dead {
		return nil, errors.New("connection refused")
	}
	run, source := m.process, m.source
	return v.task.call(
		func(conn *callEnd) { source.Serve(context.Background(), conn, v.next.index) },
		func() bool { return !run.dead && !run.paused && v.w.joined(v.next.index, replica) },
	), nil
}

// fixedBook is the address book of so many replicas, who are dialled by their indexes.
type fixedBook int

func (b fixedBook) Len() int                  { return int(b) }
func (fixedBook) Address(_, _ int) string     { return "" }
func (fixedBook) Learn([]byte) ([]int, error) { return nil, nil }

// moveClockRate shortens a move's pauses and turns, which would otherwise outlast the faults.
const moveClockRate = 10

// A moveClock is a moving.Clock. Only one with a task may sleep.
type moveClock struct {
	w    *World
	task *task
}

func (c moveClock) Now() time.Time { return time.Unix(0, int64(c.w.now)*moveClockRate) }

func (c moveClock) Sleep(_ context.Context, d time.Duration) error {
	return c.task.sleep(max(d, 0) / moveClockRate)
}

func (m *machine) serveMovers(disk vsr.Disk) {
	m.source = &moving.Source{Index: m.index, Replica: moveHost{m}, Disk: smallPieces{disk, m.w.plan.VSR.ChunkBytes}, Clock: moveClock{w: m.w}}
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

func (h moveHost) State() moving.State {
	s := h.m.node.Status()
	return moving.State{Serving: s.Serving && s.Whole, View: s.View, Primary: s.Primary, Applied: s.Applied, Checkpoint: s.Checkpoint, Keep: s.Keep}
}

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

// ShutOut does not wait for the commit. The mover learns of it when it asks again. From here on the old
// disk counts as lost, so the revocation is repeated until it holds, as a late copy of it might be.
func (h moveHost) ShutOut(_ context.Context, replica int, since uint64) error {
	w := h.m.w
	old := w.machines[replica]
	if old.leaving {
		return nil
	}
	if !w.condemn(old) {
		return errors.New("too many disks are bad")
	}
	old.leaving = true
	var revoke func()
	revoke = func() {
		if w.oracle.revokedBefore(replicaName(replica)) < since {
			w.command(broker.AppendRevoke(nil, replicaName(replica), since))
			w.self.after(200*ms, revoke)
		}
	}
	w.self.after(0, revoke)
	return nil
}

func (h moveHost) StepBack() {
	if !h.m.dead {
		h.m.node.StepBack()
	}
}

func (h moveHost) StepDown(aside time.Duration) error {
	return h.m.node.StepAside(aside / moveClockRate)
}
