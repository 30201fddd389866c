package accept

import (
	"container/list"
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

// A gate lets new handshakes through one at a time.
type gate struct {
	behind   func() bool
	interval time.Duration
	passed   time.Time // the last one; guarded by holding the gate

	mu      sync.Mutex
	held    bool
	waiting list.List // of *waiter, oldest first
	turns   int
}

type waiter struct {
	since time.Time
	turn  chan bool
}

// enter reports whether the caller now holds the gate. If so it must call leave.
func (g *gate) enter() bool {
	g.mu.Lock()
	if !g.held {
		g.held = true
		g.mu.Unlock()
		return true
	}
	w := &waiter{time.Now(), make(chan bool, 1)}
	g.waiting.PushBack(w)
	g.mu.Unlock()
	return <-w.turn
}

// pace delays the holder for as long as the edge's other work should go first.
func (g *gate) pace() {
	for g.behind() && time.Since(g.passed) < g.interval {
		time.Sleep(time.Millisecond)
	}
	g.passed = time.Now()
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	next := g.waiting.Front()
	if g.turns++; g.long() && g.turns%oldestEvery != 0 {
		next = g.waiting.Back()
	}
	if g.held = next != nil; g.held {
		g.waiting.Remove(next).(*waiter).turn <- true
	}
}

func (g *gate) long() bool {
	oldest := g.waiting.Front()
	return oldest != nil && time.Since(oldest.Value.(*waiter).since) >= longWait
}

// shed turns away the oldest, if it has waited long.
func (g *gate) shed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.long() {
		return false
	}
	g.waiting.Remove(g.waiting.Front()).(*waiter).turn <- false
	return true
}
