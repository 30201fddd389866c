package sim

import "time"

// A process is something that can be paused or killed, with a clock of its own.
type process struct {
	w       *World
	dead    bool
	paused  bool
	backlog []func()      // what fell due during the pause
	skew    time.Duration // its clock minus the world's
}

func (w *World) spawn() *process {
	return &process{w: w, skew: time.Duration(w.rand.Int64N(int64(time.Hour)))}
}

// Now reads the process's monotonic clock.
func (p *process) Now() time.Duration { return p.w.now + p.skew }

// after runs f in the process, unless it dies first.
func (p *process) after(d time.Duration, f func()) { p.w.queue.push(event{p.w.now + d, 0, p, f}) }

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

type event struct {
	at  time.Duration
	seq uint64
	in  *process
	f   func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.seq < o.seq }

// A queue is a heap of events. container/heap would allocate for each one,
// which is most of what a simulation does.
type queue struct {
	events []event
	pushed uint64
}

func (q *queue) push(e event) {
	q.pushed++
	e.seq = q.pushed
	q.events = append(q.events, e)
	i := len(q.events) - 1
	for ; i > 0 && e.before(&q.events[(i-1)/2]); i = (i - 1) / 2 {
		q.events[i] = q.events[(i-1)/2]
	}
	q.events[i] = e
}

func (q *queue) pop() event {
	n := len(q.events) - 1
	first, last := q.events[0], q.events[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && q.events[child+1].before(&q.events[child]) {
			child++
		}
		if !q.events[child].before(&last) {
			break
		}
		q.events[i], i = q.events[child], child
	}
	q.events[i] = last
	q.events[n] = event{}
	q.events = q.events[:n]
	return first
}
