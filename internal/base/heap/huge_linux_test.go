package heap

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
)

// The limit would harm the other tests, so it is set in a process of its own.
func TestAHostThatRefusesAGibibyteIsSurvived(t *testing.T) {
	const asChild = "HEAP_TEST_LIMITED"
	if os.Getenv(asChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), asChild+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%.500s", err, out)
		}
		return
	}
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	stat, err := self.Stat()
	if err != nil {
		t.Fatal(err)
	}
	limit := uint64(stat.VirtualMemory()) + 800<<20
	if err := syscall.Setrlimit(syscall.RLIMIT_AS, &syscall.Rlimit{Cur: limit, Max: limit}); err != nil {
		t.Fatal(err)
	}
	PreferHugePages()
}
