package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnOutboxIsMadeAtTheTargetOfALink(t *testing.T) {
	root := t.TempDir()
	at := func(path string) string { return filepath.Join(root, path) }
	check(t, errors.Join(
		os.MkdirAll(at("flash/meter"), 0o700), os.Symlink("flash/meter", at("var")),
		os.Symlink("../second", at("var/outbox")), os.Symlink(at("flash/outbox"), at("flash/second")),
		os.Symlink("unmounted/outbox", at("astray")), os.Symlink("loop", at("loop")),
	))
	l, err := Open(at("var/outbox"))
	check(t, err)
	check(t, l.Close())
	if info, err := os.Lstat(at("flash/outbox")); err != nil || !info.Mode().IsRegular() {
		t.Errorf("the target is %v: %v", info, err)
	}
	for _, link := range []string{"astray", "loop"} {
		if _, err := Open(at(link)); err == nil {
			t.Errorf("%s was opened", link)
		}
	}
}
