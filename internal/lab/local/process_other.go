//go:build !linux

package local

import "syscall"

// childAttributes keeps the terminal's signals from a child, so that the
// harness decides the order of stopping.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

// awaitFrozen does not wait, since only Linux can do that without reaping the process.
func (*process) awaitFrozen() {}
