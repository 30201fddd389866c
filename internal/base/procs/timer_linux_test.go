package procs

import (
	"sync"
	"testing"
	"time"
)

func inKernel(t *testing.T) (stop func()) {
	stop = sync.OnceFunc(startKernelTimers())
	alone.Store(true)
	t.Cleanup(func() { alone.Store(false); stop() })
	return stop
}

func TestKernelTimersEachFireAfterTheirOwnTime(t *testing.T) {
	inKernel(t)
	never, stopped := NewTimer(time.Hour), NewTimer(time.Millisecond)
	stopped.Stop()
	if !never.waits {
		t.Fatal("the timer is Go's")
	}
	var users sync.WaitGroup
	for user := range 8 {
		users.Go(func() {
			timer := NewTimer(0) // whose firing the first Reset must take back
			for i := range 50 {
				wait, began := time.Duration((user+i)%5)*200*time.Microsecond, time.Now()
				timer.Reset(wait)
				if <-timer.C; time.Since(began) < wait {
					t.Errorf("a timer of %v fired after %v", wait, time.Since(began))
				}
			}
		})
	}
	users.Wait()
	select {
	case <-never.C:
		t.Error("a timer fired an hour early")
	case <-stopped.C:
		t.Error("a stopped timer fired")
	default:
	}
}

func TestATimerOutlastsTheKernelsAndTheStep(t *testing.T) {
	stop := inKernel(t)
	first, second := NewTimer(5*time.Millisecond), NewTimer(time.Hour)
	alone.Store(false)
	<-first.C
	alone.Store(true)
	second.Reset(20 * time.Millisecond)
	stop()
	<-second.C
}
