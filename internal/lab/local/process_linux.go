package local

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// childAttributes keeps the terminal's signals from a child, so that the
// harness decides the order of stopping, and ends the child if the harness dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// awaitFrozen returns once SIGSTOP has stopped every thread, or the process has ended. On a busy
// machine a process can go on answering for some milliseconds after the signal.
func (p *process) awaitFrozen() {
	var info unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, p.cmd.Process.Pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}
