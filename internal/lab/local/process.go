package local

import (
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// stopGrace is how long an orderly stop may take before SIGKILL.
const stopGrace = 15 * time.Second

// process is one run of a node's command.
type process struct {
	cmd      *exec.Cmd
	logStart int64         // where its output begins in the node's log
	expected atomic.Bool   // the harness asked for its end
	done     chan struct{} // closed once it has been reaped and reported
}

// spawn starts the process, and calls crashed if it ends without being asked to.
func (p *process) spawn(crashed func()) error {
	p.done = make(chan struct{})
	p.cmd.SysProcAttr = childAttributes()
	started := make(chan error)
	go func() {
		// Linux ties a child's life to the thread that started it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.cmd.Start()
		started <- err
		if err != nil {
			return
		}
		_ = p.cmd.Wait() // the outcome is in cmd.ProcessState
		if !p.expected.Load() {
			crashed()
		}
		close(p.done)
	}()
	return <-started
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// signal ignores errors: a signal to one's own child fails only if it has ended.
func (p *process) signal(sig syscall.Signal) { _ = p.cmd.Process.Signal(sig) }

func (p *process) kill() {
	p.expected.Store(true)
	p.signal(syscall.SIGKILL)
	<-p.done
}

// stop reports whether the process ended within stopGrace. It has ended either way.
func (p *process) stop() bool {
	p.expected.Store(true)
	p.signal(syscall.SIGTERM)
	p.signal(syscall.SIGCONT)
	select {
	case <-p.done:
		return true
	case <-time.After(stopGrace):
		p.kill()
		return false
	}
}
