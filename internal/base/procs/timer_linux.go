package procs

import (
	"sync"

	"corvale.example/harrowgate/internal/base/descriptor"
)

func startKernelTimers() (stop func()) {
	alarm, err := descriptor.NewAlarm()
	if err != nil {
		return func() {} // Go's timers only cost more
	}
	kernel.use(alarm.Set)
	var ringing sync.WaitGroup
	ringing.Go(func() { alarm.OnRing(kernel.ring) })
	return func() {
		kernel.use(nil)
		alarm.Close()
		ringing.Wait()
	}
}
