package blocklist

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestAFailingDiskIsNoReasonToRemoveTheFile(t *testing.T) {
	dir := t.TempDir()
	// Nothing is mapped at address 0, so reading this gives EIO.
	if err := os.Symlink("/proc/self/mem", filepath.Join(dir, FileName)); err != nil {
		t.Fatal(err)
	}
	_, _, err := Open(dir)
	if !errors.Is(err, syscall.EIO) {
		t.Skipf("this system gives %v, and not EIO", err)
	}
	if strings.Contains(err.Error(), "remove it") {
		t.Error(err)
	}
}
