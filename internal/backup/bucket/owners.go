package bucket

import (
	"io/fs"
	"os"
	"syscall"
)

// adopt gives a new file or directory to the users of the store, and not to whoever happens to run a command.
//
// What root makes goes to the owner of partialFolder, who was the first to write, or else to that of the store's folder.
// A store whose folder has the set-group-id bit is shared, so its group gets the rights that it has on that folder.
func adopt(dir *os.Root, root fs.FileInfo, name string, mode fs.FileMode) {
	if os.Geteuid() == 0 {
		first, err := dir.Stat(partialFolder)
		if err != nil || name == partialFolder {
			first = root
		}
		if owner, known := first.Sys().(*syscall.Stat_t); known && owner.Uid != 0 {
			_ = dir.Lchown(name, int(owner.Uid), int(owner.Gid)) // a share may not let root, and then maps it to a user of its own
		}
	}
	if root.Mode()&fs.ModeSetgid == 0 {
		return
	}
	group := root.Mode() & (mode & 0o700 >> 3)
	if mode&0o100 != 0 {
		group |= fs.ModeSetgid
	}
	_ = dir.Chmod(name, mode|group) // some shares have fixed modes
}
