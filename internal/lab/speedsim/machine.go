package speedsim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"
)

// The machines at scale 1 are like the virtual ones of docs/performance.md. Each draws
// its speeds from these ranges. Rates are in bytes a second.
var (
	linkRates       = [2]float64{250e6, 490e6} // each way
	diskRates       = [2]float64{350e6, 800e6}
	processorSpeeds = [2]float64{0.85, 1.15}
)

const (
	streamRate = 130e6  // of one connection
	hopDelay   = ms     // between two machines, one way
	siteDelay  = 5 * ms // likewise, if they are in different sites
	syncDelay  = 700 * time.Microsecond

	// What a message costs does not grow as the scale shrinks, since a small cluster sends
	// as many heartbeats as a large one.
	eventCost    = 5 * time.Microsecond // of a processor
	packetCost   = 4 * time.Microsecond // of a link
	packetHeader = 100                  // bytes of TLS, TCP, IP and framing

	// These are nanoseconds of a processor at scale 1.
	receiveByteCost = 0.3 // to take in a message
	applyNumberCost = 400 // for each commit number that is applied
	applyByteCost   = 3.2
	diskByteCost    = 1.0 // to check, decode or encode what is read or written
)

// A machine is a processor, a network link and a disk. Events in a scenario slow them down.
type machine struct {
	w    *world
	site int

	// These are its speeds when nothing is wrong.
	link, disk, speed float64

	// Each of these is 0 unless an event has set it.
	linkCap, streamCap, diskCap float64
	share                       float64 // of each period in which the processor runs
	period                      time.Duration

	in, out, device time.Duration // when each has passed all that it was given
	process         *process      // the latest to run here
	connections     []*connection
	actions         int // events that are acting on it
	sentBytes       int64
	narrow          *narrowInterface // if set, its streams to other machines take room there
}

// newMachine returns the machine of the replica or edge with an index.
func newMachine(w *world, index int) *machine {
	draw := func(r [2]float64) float64 { return r[0] + w.rand.Float64()*(r[1]-r[0]) }
	m := &machine{w: w, site: index % w.scenario.Sites, link: draw(linkRates) * w.scale, disk: draw(diskRates) * w.scale, speed: draw(processorSpeeds)}
	m.process = &process{machine: m, dead: true}
	return m
}

func capped(rate, limit float64) float64 { return min(rate, cmp.Or(limit, rate)) }

func (m *machine) linkRate() float64 { return capped(m.link, m.linkCap) }

func (m *machine) diskRate() float64 { return capped(m.disk, m.diskCap) }

// lasts returns how long so many bytes take at a rate.
func lasts(bytes int, rate float64) time.Duration { return time.Duration(float64(bytes) / rate * 1e9) }

// cost converts nanoseconds at scale 1 into the time of a processor of normal speed.
func (w *world) cost(nanoseconds float64) time.Duration { return time.Duration(nanoseconds / w.scale) }

// A core runs the tasks of a process, or one of its lanes.
type core uint64

const (
	lockCore core = 0
	// A sync passes through syncHops threads of the kernel, each on a core from kernelCores on.
	kernelCores, syncHops = 100, 4
)

// runs returns the first stretch of time, from t on, in which a core of a slowed machine runs.
func (m *machine) runs(c core, t time.Duration) (from, to time.Duration) {
	begins := t - t%m.period
	if m.w.onlyKernel && c < kernelCores {
		return t, t + time.Hour
	}
	if !m.w.fitful {
		slice := max(1, time.Duration(m.share*float64(m.period)))
		if t%m.period >= slice {
			begins += m.period
		}
		return max(t, begins), begins + slice
	}
	for float64(rand.NewPCG(math.Float64bits(m.speed)+uint64(c), uint64(begins/m.period)).Uint64()) >= m.share*math.MaxUint64 {
		begins += m.period
	}
	return max(t, begins), begins + m.period
}

// runnable returns the first time, from t on, at which a core runs.
func (m *machine) runnable(c core, t time.Duration) time.Duration {
	if m.share != 0 {
		t, _ = m.runs(c, t)
	}
	return t
}

// finish returns when work that is ready at t ends.
func (m *machine) finish(c core, t, work time.Duration) time.Duration {
	work = time.Duration(float64(work) / m.speed)
	for m.share != 0 {
		from, to := m.runs(c, t)
		if work < to-from {
			return from + work
		}
		t, work = to, work-(to-from)
	}
	return t + work
}

// A process is one run of a program. Its tasks hold its lock, so they run one at a time.
type process struct {
	*machine
	dead, paused bool

	tasks     fifo[task]
	busyUntil time.Duration
	scheduled bool // a call of wake is in the world's queue, or is running
	wake      func()
}

type task struct {
	cost time.Duration
	run  func()
}

func (m *machine) spawn() *process {
	p := &process{machine: m}
	p.wake, m.process = p.runTasks, p
	return p
}

// enter runs a task as soon as the process can, which may be at once.
func (p *process) enter(cost time.Duration, run func()) {
	if p.dead {
		return
	}
	p.tasks.push(task{cost, run})
	if !p.scheduled {
		p.runTasks()
	}
}

func (p *process) runTasks() {
	p.scheduled = true
	for p.tasks.len() > 0 && !p.dead && !p.paused {
		if start := p.runnable(lockCore, max(p.w.now, p.busyUntil)); start > p.w.now {
			p.w.at(start, p.wake)
			return
		}
		t := p.tasks.pop()
		p.busyUntil = p.finish(lockCore, p.w.now, t.cost)
		t.run()
	}
	p.scheduled = false
}

func (p *process) resume() {
	p.paused = false
	p.enter(0, func() {})
}

// later runs a task after a delay.
func (p *process) later(d time.Duration, run func()) {
	p.w.after(d, func() { p.enter(eventCost, run) })
}

// every runs a task again and again. Like a ticker, it skips the times that it has missed.
func (p *process) every(d time.Duration, run func()) {
	var fire func()
	tick := func() {
		run()
		p.w.after(d, fire)
	}
	fire = func() { p.enter(eventCost, tick) }
	p.w.after(time.Duration(p.w.rand.Int64N(int64(d))), fire)
}
