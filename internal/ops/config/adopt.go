package config

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"corvale.example/harrowgate/internal/base/vfs"
)

// The signer's user may own a cluster's folder, and one command that root ran there would lock it out of its own files.
// So what root makes in such a folder goes to the owner of its authority, who could issue any of it. Elsewhere it stays root's.

// Adopt applies that rule to a new file or folder.
func Adopt(path string) {
	if os.Geteuid() != 0 {
		return
	}
	for dir, err := filepath.Abs(filepath.Dir(path)); err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if folder, err := os.Stat(dir); err != nil || ownerOf(folder).Uid == 0 {
			return
		}
		if authority, err := os.Stat(filepath.Join(dir, AuthorityFolder)); err == nil {
			giveLike(path, authority)
			return
		}
	}
}

func ownerOf(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

// giveLike drops any error: only root may give a file away, and a share may not let it.
func giveLike(path string, model fs.FileInfo) {
	_ = os.Lchown(path, int(ownerOf(model).Uid), int(ownerOf(model).Gid))
}

// MakeFolder is vfs.MakeDir for a folder that is to be adopted.
func MakeFolder(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	defer Adopt(path)
	return vfs.MakeDir(path)
}
