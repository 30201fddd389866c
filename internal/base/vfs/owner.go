package vfs

import (
	"os"
	"path/filepath"
	"syscall"
)

// Adopt gives what root has made to the owner of the folder that it is in. Otherwise one
// command that root runs in a service's folder would lock that service out of its own files.
func Adopt(path string) { AdoptLike(path, filepath.Dir(path)) }

// AdoptLike is Adopt, with the owner of another file or folder.
func AdoptLike(path, model string) {
	info, err := os.Stat(model)
	if err != nil || os.Geteuid() != 0 {
		return
	}
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
		_ = os.Lchown(path, int(owner.Uid), int(owner.Gid)) // a share may not let root
	}
}
