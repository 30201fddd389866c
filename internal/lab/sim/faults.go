package sim

import (
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/broker"
)

// faults lists every kind of fault. Each undoes itself in time.
var faults = []struct {
	name   string
	inject func(*World)
}{
	{"crash", func(w *World) { w.bounce(w.victim(), func(*machine) {}) }},
	{"crash of all", (*World).crashAll},
	{"power cut of every node", (*World).cutAllPower},
	{"crash in a write", (*World).crashInWrite},
	{"failed sync", func(w *World) { w.sabotage((*vfs.Mem).FailNextSync) }},
	{"full device", func(w *World) {
		w.sabotage(func(fs *vfs.Mem) {
			fs.SetCapacity(0)
			w.self.after(3*time.Second, func() { fs.SetCapacity(roomyDisk) })
		})
	}},
	{"stalled disk", func(w *World) { w.victim().stalledTil = w.now + w.while() }},
	{"slow reads", func(w *World) { w.victim().slowTil = w.now + w.while() }},
	{"wiped disk", func(w *World) { w.spoil(w.victim(), w.wipe) }},
	{"old disk", func(w *World) { w.spoil(w.victim(), w.copyBack) }},
	{"bit flip at rest", func(w *World) { w.spoil(w.victim(), w.flipBits) }},
	{"bit flip in use", (*World).rot},
	{"pause", func(w *World) { w.pause(w.victim().process) }},
	{"clock jump", (*World).jumpClock},
	{"partition", func(w *World) {
		w.partition()
		w.self.after(w.while(), func() { w.isolate() })
	}},
	{"choked replica", func(w *World) {
		m := w.victim()
		w.network.choked[m.index] = true
		w.self.after(2*w.while(), func() { w.network.choked[m.index] = false })
	}},
	{"narrow link", func(w *World) {
		m := w.victim()
		w.network.narrow[m.index] = pick(w.rand, 2_000, 20_000)
		w.self.after(2*w.while(), func() { w.network.narrow[m.index] = 0 })
	}},
	{"starved replica", func(w *World) { w.starve(w.victim().process, w.while()) }},
	{"too many empty disks", (*World).swapDisks},
	{"start without some replicas", (*World).startWithout},
	{"wrong size", (*World).miscount},
	{"handover", func(w *World) {
		m := w.victim()
		m.run(func() { _ = m.node.Handover(-1) }) // It fails unless m is the primary.
	}},
	{"lagging minority", (*World).lag},
	{"operator", (*World).operate},
	{"revocation", (*World).revoke},
	{"retention limit", (*World).limitRetention},
	{"suspended gateway", func(w *World) { pick(w.rand, w.devices...).suspend(w.while()) }},
	{"topics deleted", (*World).deleteTopics},
	{"stepped clocks", (*World).stepClocks},
	{"wrong wall clock", (*World).missetClock},
	{"backup of every disk", (*World).backUpAll},
	{"salvage", (*World).salvageTwice},
	{"broken link", func(w *World) {
		if m := w.victim(); len(m.links) > 0 {
			pick(w.rand, m.links...).sever()
		}
	}},
	{"stranded edge", (*World).strandEdge},
	{"consumer restart", func(w *World) {
		if len(w.consumers) > 0 {
			pick(w.rand, w.consumers...).restart()
		}
	}},
	{"position deleted", func(w *World) {
		if len(w.consumers) > 0 {
			pick(w.rand, w.consumers...).deletePosition()
		}
	}},
	{"position made anew by a twin", func(w *World) {
		if len(w.consumers) > 0 {
			pick(w.rand, w.consumers...).startTwin()
		}
	}},
	{"edge crash", (*World).crashEdge},
	{"edge pause", func(w *World) { w.pause(pick(w.rand, w.edges...).proc) }},
	{"gateway reboot", (*World).reboot},
	{"gateway silence", func(w *World) { w.pause(pick(w.rand, w.devices...).proc) }},
	{"gateway reset", (*World).reset},
	{"gateway clone", (*World).clone},
	{"old frame", (*World).replayFrame},
}

func (w *World) misbehave() {
	if w.healed || len(w.plan.Faults) == 0 {
		return
	}
	if slices.Contains(w.plan.Faults, "old disk") {
		w.keepCopies(pick(w.rand, w.machines...))
	}
	name := pick(w.rand, w.plan.Faults...)
	w.logf("fault: %s", name)
	w.count("fault: "+name, 1)
	for _, f := range faults {
		if f.name == name {
			f.inject(w)
		}
	}
	w.self.after(w.upTo(2*w.plan.FaultEvery), w.misbehave)
}

// while draws how long a fault lasts.
func (w *World) while() time.Duration {
	return w.upTo(pick(w.rand, 10*ms, 200*ms, 700*ms, 3*time.Second))
}

// primary returns the running replica that leads the highest view, or nil.
func (w *World) primary() (primary *machine) {
	for _, m := range w.machines {
		if !m.dead && m.node.Status().Primary == m.index &&
			(primary == nil || m.node.Status().View > primary.node.Status().View) {
			primary = m
		}
	}
	return primary
}

func (w *World) victim() *machine {
	if m := w.primary(); m != nil && w.chance(0.4) {
		return m
	}
	return pick(w.rand, w.machines...)
}

// bounce crashes a replica, does something to it, and starts it later.
func (w *World) bounce(m *machine, meanwhile func(*machine)) {
	m.crash(w.chance(0.5))
	meanwhile(m)
	w.self.after(w.while()/2, m.start)
}

func (w *World) crashAll() {
	for _, m := range w.machines {
		m.crash(true)
		w.self.after(w.upTo(200*ms), m.start)
	}
}

// cutAllPower leaves nobody to count the cluster's clock. Most wall clocks may be set meanwhile.
func (w *World) cutAllPower() {
	if w.chance(0.5) {
		return // each costs over a second, and would leave little time for other faults
	}
	w.crashAll()
	for _, e := range w.edges {
		if !e.proc.dead {
			e.crash()
			w.self.after(w.upTo(200*ms), e.start)
		}
	}
	if w.chance(0.5) {
		w.stepClocks()
	}
}

func (w *World) crashInWrite() { w.sabotage(func(fs *vfs.Mem) { fs.HaltAfter(w.rand.IntN(12)) }) }

// sabotage plants an error in a running replica's disk.
func (w *World) sabotage(plant func(*vfs.Mem)) {
	if m := w.victim(); !m.dead {
		m.sabotaged = true
		plant(m.fs)
	}
}

// condemn marks a replica's disk as bad, if P9 allows one more.
func (w *World) condemn(m *machine) bool {
	others := 0
	for _, other := range m.peers() {
		if other.bad && other != m {
			others++
		}
	}
	if others >= m.size()/2 {
		return false
	}
	w.logf("the disk of replica %d goes bad", m.index)
	w.count("two bad disks at once", uint64(others))
	m.bad, m.rotten = true, true
	return true
}

func (w *World) spoil(m *machine, harm func(*machine)) {
	if w.condemn(m) {
		w.bounce(m, harm)
	}
}

// swapDisks gives a quorum of replicas empty disks, which must admit none of
// them unless one is excused, and later gives their own back to those that were not admitted.
func (w *World) swapDisks() {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.bad }) {
		return
	}
	for _, i := range w.rand.Perm(w.plan.Replicas)[:w.plan.Replicas/2+1] {
		m := w.machines[i]
		m.crash(true)
		own, swapped := m.fs, w.now
		m.fs, m.bad, m.borrowed, m.swapped = vfs.NewMem(w.rand.Uint64()), true, true, swapped
		w.self.after(w.upTo(100*ms), m.start)
		w.self.after(time.Second, func() {
			if m.swapped != swapped {
				return // it was admitted, and a later swap has its disk
			}
			if m.crash(true); m.borrowed {
				m.fs = own
			}
			m.borrowed, m.mayKeepDisk = false, false
			w.self.after(w.upTo(100*ms), m.start)
		})
	}
}

func (w *World) keepCopies(machines ...*machine) {
	for _, m := range machines {
		m.copies = append(m.copies[max(0, len(m.copies)-2):], m.fs.Clone(w.rand.Uint64()))
	}
}

// flipBits damages a disk. Every other machine's disk notices a little damage, and refuses to read that sector, or its whole file.
func (w *World) flipBits(m *machine) {
	count := pick(w.rand, 1, 3, 20)
	for i := range count {
		switch {
		case count > 3 || m.index%2 == 0 || m.readableFiles() < 2:
			m.fs.FlipRandomBit()
		case i == 2:
			m.fs.LoseRandomFile()
			w.count("unreadable file", 1)
		default:
			m.fs.LoseRandomSector()
			w.count("unreadable sector", 1)
		}
	}
}

// readableFiles counts the meta records and segments whose start can be read. A disk with none would count as a failed device.
func (m *machine) readableFiles() (count int) {
	folder := m.fs.Clone(0)
	names, _ := folder.List()
	for _, name := range names {
		if f, err := folder.Open(name, 0); err == nil && (strings.HasPrefix(name, "meta-") || strings.HasPrefix(name, "log-")) {
			n, _ := f.ReadAt(make([]byte, 1), 0)
			count += n
		}
	}
	return count
}

// rot damages a running replica's disk. Only a restart is sure to find all of it.
func (w *World) rot() {
	if m := w.victim(); w.condemn(m) {
		w.flipBits(m)
		run := m.process
		w.self.after(w.upTo(2*time.Second), func() {
			if m.process == run {
				w.bounce(m, func(*machine) {})
			}
		})
	}
}

// lag lets a bare quorum commit, and then takes the disks of some of it and
// cuts off the rest, so that those who missed the entries are the majority.
func (w *World) lag() {
	machines, order, half := w.machines, w.rand.Perm(w.plan.Replicas), w.plan.Replicas/2
	w.keepCopies(w.machines...)
	w.isolate(order[:half]...)
	w.self.after(w.upTo(400*ms), func() {
		if w.healed {
			return
		}
		lost := 1 + w.rand.IntN(half)
		w.isolate(order[half+lost:]...)
		for _, i := range order[half : half+lost] {
			w.spoil(machines[i], w.rollBack)
		}
		w.self.after(w.while(), func() { w.isolate() })
	})
}

// operate ends a session or changes the table's limits, as an operator would.
func (w *World) operate() {
	command := broker.AppendEndSession(nil, pick(w.rand, w.oracle.credentials...).name, 0)
	if w.chance(0.5) {
		limits := broker.Limits{Sessions: 1 + w.rand.IntN(5), Lease: pick(w.rand, 200*ms, time.Second)}
		field := pick(w.rand, broker.FieldSessions, broker.FieldLease)
		command = broker.AppendConfigure(nil, limits, field)
		w.oracle.changes = append(w.oracle.changes, limitChange{command, limits, field})
	}
	w.command(command)
}

func (w *World) pause(p *process) {
	p.paused = true
	w.self.after(w.while(), p.resume)
}

func (w *World) jumpClock() {
	one, other, e, d := w.victim(), w.victim(), pick(w.rand, w.edges...), pick(w.rand, w.devices...)
	p := pick(w.rand, one.process, other.process, e.proc, d.proc)
	by := w.upTo(pick(w.rand, time.Second, time.Hour))
	if p == d.proc {
		d.jumped += by
	} else {
		w.jumped += by
	}
	p.skew += by
}

func (w *World) crashEdge() {
	if e := pick(w.rand, w.edges...); !e.proc.dead {
		e.crash()
		w.self.after(w.while()/2, e.start)
	}
}

func (w *World) reboot() {
	if d := pick(w.rand, w.devices...); !d.proc.dead {
		d.powerOff()
		w.self.after(w.while(), func() {
			if !d.gone {
				d.boot()
			}
		})
	}
}

func (d *device) vanish() {
	d.gone = true
	if !d.proc.dead {
		d.powerOff()
	}
}

func (w *World) reset() {
	if d := pick(w.rand, w.devices...); !d.gone {
		w.replace(d)
	}
}

// replace gives a device's credential to one with an empty outbox.
func (w *World) replace(d *device) {
	d.vanish()
	d.cred.shared = true
	if slices.Index(w.oracle.credentials, d.cred) >= w.plan.Gateways {
		return // it was a clone of a holder, which would rightly keep a successor out for good
	}
	if next := w.addDevice(d.cred); w.chance(w.plan.Marks * 2) {
		next.askTag()
	}
}

func (w *World) clone() {
	cred := pick(w.rand, w.oracle.credentials...)
	cred.shared = true
	w.self.after(w.while(), w.addDevice(cred).vanish)
}

// replayFrame delivers a frame again, long after it was sent.
func (w *World) replayFrame() {
	d := pick(w.rand, w.devices...)
	if i := slices.IndexFunc(d.conns, func(c *connection) bool { return c != nil }); i >= 0 {
		for range min(3, len(d.old)) {
			d.conns[i].send(pick(w.rand, d.old...))
		}
	}
}

// heal ends the loss of messages and the making of new writes and faults.
func (w *World) heal() {
	w.logf("healed")
	w.healed, w.network = true, network{}
}
