package sim

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A following runs the real moving.Follower for a machine, whenever that starts, as the server does.
type following struct {
	m        *machine
	move     *move // nil for a fork
	sources  func() []*machine
	goal     func(*task) moving.Goal
	reached  func()
	speed    time.Duration // of its clock
	distance time.Duration // added to each way to a source

	copying *process // while it fills the disk; the machine's own process is then dead
	doing   string
	gains   uint64
}

func (f *following) start() {
	m, w := f.m, f.m.w
	if f.copying != nil {
		return
	}
	disk, found, err := m.openDisk()
	if err != nil {
		m.begin()
		m.stopped(err)
		return
	}
	if m.former != nil && !m.onCopy && (found.Damaged || found.Meta.Whole) {
		w.failf("P9: a copy that has been cut short holds %+v", found)
	}
	t := &task{w: w}
	follower := &moving.Follower{
		Goal: f.goal(t), Roams: m.seated, Lineup: m.lineupNumber(), Home: m.index % len(f.sources()), Rate: pick[int64](w.rand, 50_000, 1<<20),
		Book: fixedBook(len(f.sources())), Disk: disk, Budget: cmp.Or(m.budget, w.plan.DiskBudget), Clock: taskClock{w, t, f.speed}, Tell: f.tell, Gained: func() { f.gains++ },
		Dial: func(_ context.Context, i int, _ string) (net.Conn, error) { return f.dial(t, f.sources()[i]) },
	}
	if m.former != nil && m.onCopy {
		follower.Leftover = &moving.Leftover{Head: found.Head}
	}
	if found.Meta.Whole && follower.Leftover == nil || m.former == nil && !moving.MayBeACopy(disk, found, m.lineupNumber()) {
		m.begin()
		m.runNode(disk, found)
		return
	}
	f.copying, m.rotten = w.spawn(), false
	copies := true
	t.start(f.copying, func() {
		if fork, ok := follower.Goal.(*moving.Fork); ok {
			copies, err = fork.IsOnlyACopy(context.Background(), follower, found)
		}
		if copies {
			found, err = follower.Copy(context.Background(), found)
		}
	}, func() {
		f.copying = nil
		rotten := m.rotten // the node takes over the open store, so this is still the same run
		m.begin()
		if m.rotten = rotten; err != nil {
			w.count("follower: copy cut short", 1)
			m.stopped(err)
			return
		}
		if !copies {
			m.runNode(disk, found)
			return
		}
		if head := found.Head; int(head.Op) > len(m.w.oracle.log) || head.Op > 0 && m.w.oracle.log[head.Op-1].sum != head.Sum || found.Meta.Whole {
			w.failf("P1: a new machine of replica %d has copied op %d, which is not committed, or takes its copy to be whole", m.index, head.Op)
		}
		f.follow(t, follower, disk, found)
	})
}

func (f *following) follow(t *task, follower *moving.Follower, disk *store.Store, found vsr.Recovered) {
	m := f.m
	m.runNode(disk, found)
	var err error
	t.start(m.process, func() { err = follower.Follow(context.Background(), fedNode{m.node.Succession(), m.node}) }, func() {
		switch {
		case err == nil:
			f.reached()
		case errors.Is(err, moving.ErrLeftBehind):
			m.w.count("follower: left behind", 1)
			m.crash(false)
			m.start()
		default:
			m.stopped(err)
		}
	})
}

// interrupt ends a copy that is under way.
func (f *following) interrupt() {
	if f != nil && f.copying != nil {
		f.copying.dead, f.copying, f.m.sabotaged = true, nil, false
		f.m.fs.PowerCut()
	}
}

func (f *following) tell(doing string) {
	if doing != f.doing {
		f.m.w.logf("the new machine of replica %d is %s", f.m.index, doing)
		f.doing = doing
	}
}

// dial joins the follower to a replica's source.
func (f *following) dial(t *task, to *machine) (net.Conn, error) {
	if to.dead || f.m.walledIn {
		return nil, errors.New("connection refused")
	}
	run, source, w := to.process, to.sourceFor(f.m), f.m.w
	if f.move != nil && f.move.seat != nil {
		source = to.sourceForSpare(*f.move.seat)
	}
	c := t.call(
		func(conn *callEnd) { source.Serve(context.Background(), conn, f.m.index) },
		func() bool {
			return !run.dead && !run.paused && w.joined(f.m.index, to.index) && (!f.m.seated || !to.lost)
		},
	)
	c.silent, c.speed = func() bool { return !run.dead }, f.speed
	c.distance = f.distance
	return c, nil
}

func (h moveHost) Lend(index int, after vsr.Op, checkpoint bool) {
	h.m.node.Succession().Lend(index, after, checkpoint)
}

// A fedNode is a moving.Node.
type fedNode struct {
	replica.Succession
	node *replica.Node
}

func (n fedNode) Lineups() lineup.State { return n.node.Lineups() }

func (n fedNode) HearClock(c clock.Count) { n.node.Clock().Hear(c) }

// fixedBook is the address book of so many replicas, who are dialled by their indexes.
type fixedBook int

func (b fixedBook) Len() int                  { return int(b) }
func (fixedBook) Address(_, _ int) string     { return "" }
func (fixedBook) Learn([]byte) ([]int, error) { return nil, nil }

// A taskClock is a moving.Clock that runs so many times as fast as the world's. Only one with a task may sleep.
type taskClock struct {
	w     *World
	task  *task
	speed time.Duration
}

func (c taskClock) Now() time.Time { return time.Unix(0, int64(c.w.now)*int64(c.speed)) }

func (c taskClock) Sleep(_ context.Context, d time.Duration) error {
	return c.task.sleep(max(d, 0) / c.speed)
}
