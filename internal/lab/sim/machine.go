package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const roomyDisk = 1 << 40

// A machine runs one replica, again and again, on a disk that can go bad. It
// is that replica's host.
type machine struct {
	w     *World
	index int
	fs    *vfs.Mem
	reads *readWatch // fs, as this run uses it
	disk  *store.Store

	residence
	fencing
	patient
	cast      *cast      // nil until the group is first resized
	following *following // set if its log comes from other machines first
	*process
	node       *replica.Node
	lanes      [vsr.Lanes]struct{ work, done pipe }
	stalledTil time.Duration // the log lane does nothing before then
	syncTime   time.Duration // added to each of the log lane's syncs
	slowTil    time.Duration // nor do the read and bulk lanes before then
	readRate   int           // bytes a second, if its reads hold up its writes
	writeRate  int           // bytes a second that the log lane stores, if that is limited
	savedView  vsr.View
	links      []*link

	format    wire.Format // the newest that its build knows
	wallError time.Duration

	budget    int64 // if it differs from the plan's
	capacity  int64 // of its file system, if that is not roomy
	preferred *int  // the replica that its configuration would have lead

	synced map[uint64]bool // the sums of all entries that it has ever synced
	copies []*vfs.Mem      // of its disk, from earlier
	// bad is set from when the disk loses synced data until a later run has
	// rejoined. P9 allows a minority of such disks.
	bad       bool
	rotten    bool // it went bad during this run
	failing   bool // its disk gives read errors that will pass
	sabotaged bool // a disk error is planted
	abandoned bool // its log is of a history that a restore has left, of which the oracle knows nothing
	onCopy    bool // its disk is a copy of files, which nobody has confirmed
	borrowed  bool // it is one of a quorum that runs on empty disks
	miscounts bool // its configuration has the other size of cluster
	owed      int  // ops that were committed when this run began

	swapped time.Duration // when it last borrowed a disk
}

func newMachine(w *World, index int) *machine {
	m := &machine{w: w, index: index, synced: map[uint64]bool{}}
	m.formatDisk()
	m.process = &process{w: w, dead: true}
	m.scheduleUpgrade()
	return m
}

// formatDisk gives the machine the folder that init makes.
func (m *machine) formatDisk() {
	m.fs = vfs.NewMem(m.w.rand.Uint64())
	if err := store.Format(m.fs, m.identity()); err != nil {
		m.w.failf("format: %v", err)
	}
}

func (m *machine) identity() store.Identity {
	return store.Identity{Cluster: clusterID, Replica: m.index, Replicas: m.size()}
}

func (m *machine) start() {
	if !m.dead || m.retired || m.lost {
		return
	}
	if m.following != nil {
		m.following.start()
		return
	}
	m.begin()
	disk, found, err := m.openDisk()
	if err != nil {
		m.stopped(err)
		return
	}
	m.runNode(disk, found)
}

// begin makes the process of a new run.
func (m *machine) begin() {
	m.process, m.lanes, m.links, m.rotten = m.w.spawn(), [vsr.Lanes]struct{ work, done pipe }{}, nil, false
	m.owed, m.node = len(m.w.oracle.log), nil
}

func (m *machine) openDisk() (*store.Store, vsr.Recovered, error) {
	p := &m.w.plan
	m.fs.SetCapacity(cmp.Or(m.capacity, roomyDisk))
	options := store.Options{SegmentSize: p.SegmentSize, CacheSize: p.CacheSize, Random: m.w.rand.Uint64, CheckLater: true}
	if p.Preloads {
		options.Load = replica.Preload
	}
	m.reads = &readWatch{FS: m.fs}
	return store.Open(m.reads, m.identity(), options)
}

func (m *machine) runNode(disk *store.Store, found vsr.Recovered) {
	w, p := m.w, &m.w.plan
	w.logf("replica %d starts: %+v, checkpoint %d, head %v, damaged %v",
		m.index, found.Meta, found.Checkpoint.Op, found.Head.Stamp(), found.Damaged)
	if found.Damaged && !m.bad {
		w.failf("replica %d took a crash for damage", m.index)
	}
	m.disk, m.savedView, m.savedRecalls = disk, found.Meta.View, found.Meta.Recalled
	w.count("started with unchecked log", uint64(min(disk.Unchecked(), 1)))
	config := replica.Config{
		Config: p.VSR, Limits: p.Limits, DiskBudget: cmp.Or(m.budget, p.DiskBudget), EntryBytes: p.EntryBytes,
		Format: m.format, SwitchAfter: 100 * ms, Wall: m.wall, Preferred: m.preferred, OnCopy: m.onCopy,
		Witness: func(e vsr.Entry, digest uint64) {
			if !m.abandoned {
				m.w.oracle.applied(m, e, digest)
			}
		},
	}
	config.Index, config.Replicas, config.Lineup, config.Group = m.index, m.size(), m.lineupNumber(), m.group()
	config.ManyTopics = p.ManyTopics
	config.Growth, config.TableMemory, config.Postponement = p.Growth, p.memoryOf(m.index), p.Postponement
	if a := w.cluster.archive; a != nil {
		config.Fetch, config.ArchiveCacheBytes = m.fetch, a.cache
	}
	if m.miscounts {
		config.Replicas = otherSize(p.Replicas)
	}
	watched := &watchedDisk{Store: disk, m: m}
	config.Truncating, config.Proposing, config.Committing = watched.noteTruncating, m.noteProposed, m.noteCommitted
	m.node = replica.New(config, m, watched, found)
	m.node.UseArchiveLocks(archiveLocks)
	m.node.ShareMachines(p.Group.Count)
	m.serveMovers(disk)
	m.runHealer()
	last, turn := "", 0
	m.every(20*ms, func() {
		if turn++; turn%3 != 0 && m.rests() {
			return
		}
		m.node.Tick()
		m.onCopy = m.onCopy && m.node.History().OnCopy()
		if err := m.node.Err(); err != nil {
			m.stopped(err)
		} else if m.bad && !m.superseded() {
			m.watchRecovery()
		}
		if w.trace != nil {
			s := m.node.Status()
			if now := fmt.Sprintf("%s in view %d under %d: %s", s.State, s.View, s.Primary, s.Reason); now != last {
				w.logf("replica %d is %s (head %d, commit %d, applied %d, keep %d)", m.index, now, s.Head, s.Commit, s.Applied, s.Keep)
				last = now
			}
		}
	})
}

// rests reports whether the node needs fewer ticks than a simulated one gets anyway.
func (m *machine) rests() bool { return m.node.TickPeriod() > 20*ms }

// watchRecovery counts a disk as good again once its replica says so, and
// checks that claim against what a power cut would leave.
func (m *machine) watchRecovery() {
	w, s := m.w, m.node.Status()
	if s.Member && m.borrowed && !m.mayKeepDisk {
		w.failf("P9: replica %d was admitted while a quorum of disks was empty, none of them an excused replica's", m.index)
	}
	m.borrowed = m.borrowed && !s.Member
	if m.rotten || m.failing || m.leaving || !s.Member || !s.Whole {
		return
	}
	fs := m.fs.Clone(1)
	fs.SetCapacity(roomyDisk)
	disk, found, err := store.Open(fs, m.identity(), store.Options{SegmentSize: w.plan.SegmentSize, Random: w.rand.Uint64})
	if err != nil || !found.Meta.Whole || int(found.Head.Op) < m.owed {
		w.failf("P9: replica %d says that its disk is whole through op %d, and it holds %+v: %v", m.index, m.owed, found, err)
	}
	if first, _, hole := disk.Hole(w.oracle.firstRetained(), vsr.Op(m.owed)); hole {
		w.failf("P9: replica %d says that its disk is whole, and it lacks op %d", m.index, first)
	}
	w.logf("replica %d has a good disk again", m.index)
	m.bad = false
}

// stopped restarts a replica that has stopped itself for a cause that a fault gave it.
func (m *machine) stopped(err error) {
	if m.leaves(err) {
		return
	}
	// The old machine of a replica that has moved may hear of its successor from a peer that has yet to shut it out.
	if m.reportsFork(err) || m.peers()[m.index] != m && errors.Is(err, vsr.ErrReplaced) {
		m.crash(false)
		return
	}
	if m.goesUnheeded(err) {
		m.crash(false)
		m.start()
		return
	}
	if m.miscounts && errors.As(err, new(*vsr.SizeError)) {
		m.w.count("wrong size refused", 1)
		m.reconfigure(false)
		return
	}
	injected := errors.Is(err, vfs.ErrHalted) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC)
	expected := m.sabotaged && injected || m.bad && errors.Is(err, vsr.ErrMissing)
	switch {
	case errors.Is(err, store.ErrDeviceFailed):
		expected = m.bad && m.reads.blind
	case errors.Is(err, vsr.ErrReopen):
		expected = m.bad && m.reads.refused
	}
	if !expected {
		m.w.failf("replica %d stopped: %v", m.index, err)
	}
	m.w.logf("replica %d stopped: %v", m.index, err)
	m.w.count("replica stopped on a disk error", 1)
	m.crash(m.w.chance(0.5))
	if errors.Is(err, store.ErrDeviceFailed) && m.w.healed && !m.failing {
		m.w.logf("the operator replaces the disk of replica %d, of which nothing will ever be read again", m.index)
		m.fs = vfs.NewMem(m.w.rand.Uint64())
	}
	m.w.self.after(m.w.upTo(300*ms), m.start)
}

// crash kills the process. With the power goes what was not synced, and the
// peers hear only silence.
func (m *machine) crash(power bool) {
	if m.following.interrupt(); m.dead {
		return
	}
	m.w.logf("replica %d crashes, power lost: %v", m.index, power)
	m.tally()
	m.dead, m.sabotaged, m.stalledTil = true, false, 0
	for _, l := range m.links {
		l.sever()
	}
	if power {
		m.fs.PowerCut()
		return
	}
	m.fs.Kill()
	for _, peer := range m.peers() {
		if !m.arriving && !m.lost && !m.w.network.cut[m.index][peer.index] {
			peer.after(m.w.upTo(m.w.plan.Peers.Delay), func() {
				if !peer.refuses(m) {
					peer.node.PeerDown(m.index)
				}
			})
		}
	}
}

// Random implements vsr.Host.
func (m *machine) Random() uint64 { return m.w.rand.Uint64() }

// Send implements vsr.Host. A message may reach a later run of its recipient.
func (m *machine) Send(to int, message vsr.Message) {
	w := m.w
	if m.arriving {
		return
	}
	if !m.superseded() {
		m.checkMessage(message)
		m.checkFenceRules(message)
	} else if ack, ok := message.(*vsr.Ack); ok {
		w.oracle.vouched[m.process] = vsr.Stamp{View: ack.View, Op: ack.Op}
	}
	if _, ok := message.(*vsr.Invite); ok {
		m.noteOverrun()
	}
	if to >= len(m.peers()) || w.network.cut[m.index][to] || w.network.choked[m.index] && message.Channel() != vsr.ChannelControl ||
		w.network.intercept != nil && w.network.intercept(m.index, to, message) {
		return
	}
	if m.lost != m.find(to).lost {
		return
	}
	if _, ok := message.(*vsr.Probe); ok {
		m.sendProbe(to, message)
		return
	}
	version := uint8(min(m.format, m.peers()[to].format))
	if version < vsr.MessageVersion || w.chance(0.05) {
		var err error
		if message, err = vsr.Decode(bytes.Join(vsr.Encode(message, version), nil)); err != nil {
			w.failf("a message does not survive encoding: %v", err)
		}
	}
	send := func() { w.transmit(&w.plan.Peers, w.self, func() { m.find(to).receive(m, message) }) }
	wait, room := w.network.queue(w.now, m.index, to, message)
	if wait += max(w.network.far[m.index], w.network.far[to]); wait == 0 {
		send()
	} else if room {
		w.self.after(wait, send)
	}
}

func (m *machine) receive(peer *machine, message vsr.Message) {
	connected, speaks, pulse := !peer.dead, peer.format, peer.pulse()
	if m.paused {
		m.run(func() { m.step(peer, message, connected, speaks, pulse) })
	} else if !m.dead {
		m.step(peer, message, connected, speaks, pulse)
	}
}

// step also stands for the handshake and the pulses of the message's connection.
func (m *machine) step(peer *machine, message vsr.Message, connected bool, speaks wire.Format, pulse pulse) {
	if m.refuses(peer) {
		m.w.count("move: old machine refused", 1)
		return
	}
	m.meet(peer)
	from := peer.index
	if connected {
		m.node.Formats().PeerUp(from, speaks)
	}
	m.hear(from, pulse)
	m.noteBeat(from, message)
	if vote, ok := message.(*vsr.Vote); ok {
		m.w.oracle.hearVote(from, vote)
	}
	m.node.Step(from, message)
}

// Run implements vsr.Host.
func (m *machine) Run(lane vsr.Lane, work, done func()) {
	if lane == vsr.LaneRead && m.readRate > 0 {
		work, done = m.readSlowly(work, done)
	} else if lane == vsr.LaneLog && m.writeRate > 0 {
		work, done = m.writeSlowly(work, done)
	}
	w, l := m.w, &m.lanes[lane]
	delay := w.upTo(w.plan.Disk)
	if lane == vsr.LaneBulk || w.plan.Faults != nil && w.chance(0.01) {
		delay *= 10
	}
	if lane == vsr.LaneLog {
		delay += max(0, m.stalledTil-w.now) + m.slowSyncs()
	} else if lane != vsr.LaneApply {
		delay += max(0, m.slowTil-w.now)
	}
	l.done.put(m.process, l.work.put(m.process, delay, work)+w.upTo(w.plan.Disk/2), done)
}

// slowSyncs returns what a slow disk adds to a job of the log lane. A new view is saved twice.
func (m *machine) slowSyncs() time.Duration {
	if m.syncTime == 0 {
		return 0
	}
	delay := m.syncTime + m.w.upTo(m.syncTime/4)
	if m.node == nil || m.node.Status().View != m.savedView {
		delay += m.syncTime
	}
	return delay
}

// Spawn implements replica.Host.
func (m *machine) Spawn(work, done func()) {
	m.after(m.w.upTo(m.w.plan.Disk), func() {
		work()
		m.after(m.w.upTo(m.w.plan.Disk), done)
	})
}

func (m *machine) lacking() string {
	if m.dead {
		return fmt.Sprintf("replica %d is down", m.index)
	}
	if s := m.node.Status(); s.State != vsr.StateNormal || !s.Whole || !m.node.Clock().IsTold() || s.Primary == m.index && !s.IsPrimary || s.Number < m.w.oracle.lastRecord() {
		return fmt.Sprintf("replica %d is %s in view %d, with %d applied of %d: %s",
			m.index, s.State, s.View, s.Applied, len(m.w.oracle.log), s.Reason)
	}
	return ""
}

// tally adds up the rare paths of a run that is ending.
func (m *machine) tally() {
	if m.node == nil {
		return
	}
	w, s := m.w, m.node.Status()
	if s.Forgotten > 0 {
		w.failf("replica %d took its memory to have been put back, which no fault does", m.index)
	}
	w.count("view opened", s.ViewsOpened)
	w.count("cold start", s.ColdStarts)
	w.count("candidacy lost", s.CandidaciesLost)
	w.count("view left for a deadline", s.Overruns)
	w.count("entry dropped for a deadline", s.Dropped)
	w.count("primary resigned", s.Resignations)
	w.count("primary gave way", s.Health.GaveWay)
	w.count("late entry asked for", s.Resends)
	w.count("entry sent through another backup", s.Detours)
	w.count("entry put together from copies", s.Outlines)
	w.count("wrong copy refused", s.WrongCopies)
	w.count("handover", s.Handovers)
	w.count("vote of an old run discarded", s.VotesDiscarded)
	w.count("rejoin", s.Rejoins)
	w.count("log truncated", s.Truncations)
	w.count("entries fetched", s.CatchUps)
	w.count("checkpoint transferred", s.Transfers)
	w.count("hole repaired", s.Repairs)
	w.count("damage repaired", s.DamageRepairs)
	w.count("checkpoint written", s.Checkpoints)
	w.count("checkpoint postponed", s.Postponed)
	w.count("batch answered without the log", s.Work.Shed)
}
