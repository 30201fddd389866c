//go:build unix

package procs

import (
	"runtime"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
)

// A Perch is where a goroutine waits between system calls that block, such as a log's syncs.
//
// Once all of Go's processors are idle, the next such call has the monitoring thread wake every 70 µs for some
// milliseconds. With hundreds of calls a second it never rests, and takes up to a quarter of the process's time. So while calls come
// quickly, the goroutine waits in the kernel too, on an extra processor that is thus never idle. See journal/waiting-for-processors.md.
type Perch struct {
	word atomic.Uint32 // 1 while the goroutine may be asleep

	longest       time.Duration
	watch         steady.Stopwatch
	came, yielded time.Duration // when the goroutine last did
}

// longestPerch bounds one wait, and the goroutine yields about as often. Go would take its processor away after 10 ms.
const longestPerch = 4 * time.Millisecond

var (
	perches atomic.Int32 // that are open
	spared  atomic.Bool  // Follow has added a processor for each
)

// NewPerch returns a perch for one goroutine. It works only while the process runs Follow, and is not Alone.
func NewPerch() *Perch { return &Perch{longest: longestPerch, watch: steady.NewStopwatch()} }

// Open asks for the extra processor, until release is called.
func (*Perch) Open() (release func()) {
	perches.Add(1)
	return func() { perches.Add(-1) }
}

// Wait may wait for a signal in c, which it leaves there. Whoever sends one must then call Rouse.
func (p *Perch) Wait(c chan struct{}) {
	now, last := p.watch.Elapsed(), p.came
	if p.came = now; !spared.Load() || now-last > 2*p.longest {
		return
	}
	if now-p.yielded > p.longest {
		p.yielded = now
		runtime.Gosched()
	}
	if p.word.Store(1); len(c) == 0 {
		sleep(&p.word, p.longest)
	}
	p.word.Store(0)
}

// Rouse never waits.
func (p *Perch) Rouse() {
	if p.word.CompareAndSwap(1, 0) {
		rouse(&p.word)
	}
}
