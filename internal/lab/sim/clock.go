package sim

import "time"

// A process is something that can be paused or killed, with a clock of its own.
type process struct {
	w       *World
	dead    bool
	paused  bool
	backlog []func()      // what fell due during the pause
	skew    time.Duration // its clock minus the world's
	began   time.Duration // its skew at its start
}

func (w *World) spawn() *process {
	skew := time.Duration(w.rand.Int64N(int64(time.Hour)))
	return &process{w: w, skew: skew, began: skew}
}

// Now reads the process's monotonic clock.
func (p *process) Now() time.Duration { return p.w.now + p.skew }

// after runs f in the process, unless it dies first.
func (p *process) after(d time.Duration, f func()) { p.w.queue.Push(p.w.now+d, event{p, f}) }

// every runs f in the process again and again.
func (p *process) every(d time.Duration, f func()) {
	var again func()
	again = func() {
		f()
		p.after(d, again)
	}
	p.after(p.w.upTo(d), again)
}

func (p *process) resume() {
	p.paused = false
	backlog := p.backlog
	p.backlog = nil
	for _, f := range backlog {
		p.run(f)
	}
}

func (p *process) run(f func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, f)
	default:
		f()
	}
}

// An event is something that is due to run in a process.
type event struct {
	in *process
	f  func()
}
