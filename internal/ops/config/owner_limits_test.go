package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// The signer, which runs as the folder's owner, must go on reading what root's commands have rewritten.
func TestAFileThatRootRewritesKeepsItsOwner(t *testing.T) {
	const serviceUser = 4321
	file := filepath.Join(t.TempDir(), "cluster.toml")
	if err := WritePrivate(file, nil); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(file, serviceUser, serviceUser); err != nil {
		t.Skip("only root can give a file away:", err)
	}
	err := WritePrivate(file, []byte("changed"))
	info, failure := os.Stat(file)
	if err = errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	var shown error
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != serviceUser {
		shown = fmt.Errorf("it now belongs to user %d", owner)
	}
	knownbug.Expect(t, shown)
}
