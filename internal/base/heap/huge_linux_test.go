package heap

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
)

// ranApart runs the test in so many fresh processes, unless this is one of them.
func ranApart(t *testing.T, processes int) bool {
	const asChild = "HEAP_TEST_APART"
	if os.Getenv(asChild) != "" {
		return false
	}
	for range processes {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), asChild+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%.500s", err, out)
		}
	}
	return true
}

func ownStat(t *testing.T) procfs.ProcStat {
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	stat, err := self.Stat()
	if err != nil {
		t.Fatal(err)
	}
	return stat
}

// Go clears a whole new buffer if its first page has been used, as it may be by whatever else runs at the start.
func TestAskingForHugePagesUsesNone(t *testing.T) {
	if ranApart(t, 20) {
		return
	}
	var others sync.WaitGroup
	var done atomic.Bool
	others.Go(func() {
		for !done.Load() {
			garbage = make([]byte, 1<<20)
			runtime.GC()
		}
	})
	PreferHugePages()
	done.Store(true)
	others.Wait()
	if resident := ownStat(t).ResidentMemory(); resident > mostHugeBytes/2 {
		t.Errorf("the process holds %d MiB", resident>>20)
	}
}

var garbage []byte

// The limit would harm the other tests, so it is set in a process of its own.
func TestAHostThatRefusesAGibibyteIsSurvived(t *testing.T) {
	if ranApart(t, 1) {
		return
	}
	limit := uint64(ownStat(t).VirtualMemory()) + 800<<20
	if err := syscall.Setrlimit(syscall.RLIMIT_AS, &syscall.Rlimit{Cur: limit, Max: limit}); err != nil {
		t.Fatal(err)
	}
	PreferHugePages()
}
