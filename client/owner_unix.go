//go:build unix

package client

import (
	"os"
	"syscall"
)

// keepOwner gives a new file the owner and group of the one that it replaces, as far as this user may.
// Otherwise one run as root would lock a service out of its credential.
func keepOwner(file *os.File, replaced os.FileInfo) {
	stat := replaced.Sys().(*syscall.Stat_t)
	_, _ = file.Chown(-1, int(stat.Gid)), file.Chown(int(stat.Uid), -1)
}
