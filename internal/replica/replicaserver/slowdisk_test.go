package replicaserver

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

// A sleepyFile takes so long over each read.
type sleepyFile struct {
	vfs.File
	each time.Duration
}

func (f sleepyFile) ReadAt(b []byte, _ int64) (int, error) {
	time.Sleep(f.each)
	return len(b), nil
}

func TestADiskIsSlowByItsReadsAndNotByTheSizeOfItsFolder(t *testing.T) {
	type reads struct {
		workers, count, bytes int
		each                  time.Duration
	}
	large := reads{4, 1000, 8 << 20, 500 * time.Millisecond} // 64 MiB/s, for eight minutes
	for name, c := range map[string]struct {
		reads []reads
		slow  bool
	}{
		"a large log":                   {[]reads{large}, false},
		"a spinning disk's seeks":       {[]reads{{1, 5000, 4096, 15 * time.Millisecond}}, false},
		"one short stall":               {[]reads{{1, 1, 4096, 900 * time.Millisecond}, large}, false},
		"one long stall":                {[]reads{{1, 1, 4096, 1100 * time.Millisecond}}, true},
		"many slow reads":               {[]reads{{1, 10, 4096, 200 * time.Millisecond}}, true},
		"slow errors after quick reads": {[]reads{{4, 1000, 8 << 20, time.Millisecond}, {4, 1, 8 << 20, 2200 * time.Millisecond}}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var timer diskTimer
			for _, r := range c.reads {
				var reading sync.WaitGroup
				for range r.workers {
					reading.Go(func() {
						f, buf := timedFile{sleepyFile{each: r.each}, &timer}, make([]byte, r.bytes)
						for range r.count {
							must(f.ReadAt(buf, 0))
						}
					})
				}
				reading.Wait()
				time.Sleep(time.Minute) // in which the disk is idle
			}
			if timer.isSlow() != c.slow {
				t.Errorf("after %s, slow is %v", name, !c.slow)
			}
		})
	}
}
