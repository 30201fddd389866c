package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRootGivesAwayOnlyWhatItMakesInAnotherUsersCluster(t *testing.T) {
	const serviceUser = 4321
	home := t.TempDir()
	in := func(path string) string { return filepath.Join(home, path) }
	if err := errors.Join(MakeFolder(in("grid/authority")), WritePrivate(in("grid/admin.pem"), nil), WritePrivate(in("node.toml"), nil)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"", "grid", "grid/authority", "node.toml"} {
		if err := os.Chown(in(path), serviceUser, serviceUser); err != nil {
			t.Skip("only root can give a file away:", err)
		}
	}
	if err := errors.Join(MakeFolder(in("grid/spare-1")), MakeFolder(in("next"))); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]uint32{"grid/spare-1/node.pem": serviceUser, "node.toml": serviceUser, "grid/admin.pem": 0, "backup.key": 0, "next/admin.pem": 0} {
		err := WritePrivate(in(path), []byte("changed"))
		if info, failure := os.Stat(in(path)); err != nil || failure != nil {
			t.Error(err, failure)
		} else if owner := ownerOf(info).Uid; owner != want {
			t.Errorf("%s belongs to user %d, want %d", path, owner, want)
		}
	}
}
