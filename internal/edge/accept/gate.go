package accept

import (
	"container/list"
	"math/bits"
	"runtime"
	"sync"
	"time"
)

const (
	// While the edge is behind with those it has let in, it begins strainedRate
	// handshakes a second for each processor: a few percent of its time.
	strainedRate = 50
	// Once the oldest has waited longWait, the newest go first, and the oldest can be
	// made to give up its place. In a long queue each client is about to try
	// elsewhere when its turn comes, so serving them in order would finish none.
	longWait = time.Second
	// Even then one in oldestEvery is the oldest, so that a few patient clients all get in.
	oldestEvery = 4
)

// A gate lets new handshakes through one at a time. Each waits in the line for its device's rank,
// and the lines share the turns: the first that has waiters gets half, the next a quarter, and so
// on. So devices that dial again and again wait for each other, and newcomers pass them.
type gate struct {
	behind   func() bool
	interval time.Duration
	passed   time.Time // the last one; guarded by holding the gate

	mu      sync.Mutex
	held    bool
	callers callers
	lines   [ranks]line
	turns   uint
}

// A line is the waiters of one rank.
type line struct {
	list.List // of *waiter, oldest first
	turns     int
}

type waiter struct {
	since time.Time
	turn  chan bool
}

// enter reports whether the caller now holds the gate. If so it must call leave.
//
// A device that obeys, by dialling nobody for some seconds, is turned away after longWait unless this
// is its first dial. It would otherwise dial other edges too, and each dial
// costs an edge its packets, served or not.
func (g *gate) enter(device string, obeys bool) bool {
	g.mu.Lock()
	rank := g.callers.rank(device)
	if !g.held {
		g.held = true
		g.mu.Unlock()
		return true
	}
	w := &waiter{time.Now(), make(chan bool, 1)}
	place := g.lines[rank].PushBack(w)
	g.mu.Unlock()
	if rank == 0 || !obeys {
		return <-w.turn
	}
	select {
	case passes := <-w.turn:
		return passes
	case <-time.After(longWait):
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lines[rank].Remove(place) // unless it has just been taken out, and told
	return len(w.turn) > 0 && <-w.turn
}

// pace delays the holder for as long as the edge's other work should go first.
func (g *gate) pace() {
	// On one processor the gate would otherwise always be free, and hellos would wait in the scheduler's queue, which knows no ranks.
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.Gosched()
	}
	for g.behind() && time.Since(g.passed).Abs() < g.interval {
		time.Sleep(time.Millisecond)
	}
	g.passed = time.Now()
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.turns++
	var next *line
	for rank, passOver := 0, bits.TrailingZeros(g.turns); rank < ranks && passOver >= 0; rank++ {
		if l := &g.lines[rank]; l.Len() > 0 {
			next = l
			passOver--
		}
	}
	g.held = next != nil
	if g.held {
		next.take().turn <- true
	}
}

func (l *line) take() *waiter {
	l.turns++
	if l.long() && l.turns%oldestEvery != 0 {
		return l.Remove(l.Back()).(*waiter)
	}
	return l.Remove(l.Front()).(*waiter)
}

func (l *line) long() bool {
	oldest := l.Front()
	return oldest != nil && time.Since(oldest.Value.(*waiter).since) >= longWait
}

// shed turns away the oldest of the last line that is long, if any is.
func (g *gate) shed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for rank := ranks - 1; rank >= 0; rank-- {
		if l := &g.lines[rank]; l.long() {
			l.Remove(l.Front()).(*waiter).turn <- false
			return true
		}
	}
	return false
}
