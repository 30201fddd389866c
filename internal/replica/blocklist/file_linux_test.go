package blocklist

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
)

func TestAnUnreadableFileCountsAsDamaged(t *testing.T) {
	dir := t.TempDir()
	// Nothing is mapped at address 0, so reading this gives EIO.
	if err := os.Symlink("/proc/self/mem", filepath.Join(dir, FileName)); err != nil {
		t.Fatal(err)
	}
	if _, err := os.ReadFile(filepath.Join(dir, FileName)); !errors.Is(err, syscall.EIO) {
		t.Skipf("this system gives %v, and not EIO", err)
	}
	if _, sound, err := Open(config.Folder{Dir: dir}); sound || err != nil {
		t.Errorf("it is sound: %t, with the error %v", sound, err)
	}
}
