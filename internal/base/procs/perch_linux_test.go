package procs

import (
	"context"
	"regexp"
	"runtime"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
)

// follow runs Follow with 3 processors and an open perch whose waits never end by themselves, until the test ends.
func follow(t *testing.T, step Step) *Perch {
	t.Helper()
	before, p := runtime.GOMAXPROCS(3), NewPerch()
	p.longest = time.Hour
	release := p.Open()
	ctx, stop := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() { Follow(ctx, step) })
	t.Cleanup(func() {
		stop()
		following.Wait()
		release()
		runtime.GOMAXPROCS(before)
	})
	return p
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("it waited in vain for %s", what)
		}
	}
}

// onAll is a step that is never enough.
var onAll = Step{Count: 1, Weight: 1e12, HurriedWeight: 1e12}

func TestAPerchWaitsInTheKernelOnAProcessorOfItsOwn(t *testing.T) {
	p, signals := follow(t, onAll), make(chan struct{}, 1)
	await(t, "a fourth processor", func() bool { return runtime.GOMAXPROCS(0) == 4 })
	if Most() != 3 {
		t.Errorf("pools would be sized for %d processors, want 3", Most())
	}
	var waiting sync.WaitGroup
	waiting.Go(func() { p.Wait(signals) })
	asleep, stacks := regexp.MustCompile(`\[syscall.*\n(.+\n)*.*\(\*Perch\)\.Wait`), make([]byte, 1<<20)
	await(t, "a system call", func() bool { return asleep.Match(stacks[:runtime.Stack(stacks, true)]) })
	signals <- struct{}{}
	p.Rouse()
	waiting.Wait()
}

func TestAPerchMissesNoSignal(t *testing.T) {
	p, signals, taken := follow(t, onAll), make(chan struct{}, 1), make(chan struct{})
	await(t, "a fourth processor", func() bool { return runtime.GOMAXPROCS(0) == 4 })
	go func() {
		for range taken {
			nowait.Send(signals)
			p.Rouse()
		}
	}()
	defer close(taken)
	for began := time.Now(); time.Since(began) < 300*time.Millisecond; {
		taken <- struct{}{}
		p.Wait(signals) // one that is missed hangs the test
		<-signals
	}
}

func TestAPerchNeverHoldsTheOnlyProcessor(t *testing.T) {
	follow(t, Step{Count: 1})
	await(t, "one processor, and no perching", func() bool { return runtime.GOMAXPROCS(0) == 1 && !spared.Load() })
}
