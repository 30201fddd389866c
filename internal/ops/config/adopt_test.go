package config

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
)

func TestWhatRootWritesInAServicesFolderIsThatServices(t *testing.T) {
	const serviceUser = 4321
	own, roots := t.TempDir(), t.TempDir()
	replaced, made := filepath.Join(roots, "cluster.toml"), filepath.Join(own, "spare-1", "node.pem")
	if err := WritePrivate(replaced, nil); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Chown(replaced, serviceUser, serviceUser), os.Chown(own, serviceUser, serviceUser)); err != nil {
		t.Skip("only root can give a file away:", err)
	}
	if err := errors.Join(WritePrivate(replaced, []byte("changed")), vfs.MakeDir(filepath.Dir(made)), WritePrivate(made, nil)); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{replaced, made, filepath.Dir(made)} {
		if info, err := os.Stat(file); err != nil {
			t.Error(err)
		} else if owner := info.Sys().(*syscall.Stat_t).Uid; owner != serviceUser {
			t.Errorf("%s belongs to user %d", file, owner)
		}
	}
}
