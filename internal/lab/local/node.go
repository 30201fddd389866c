package local

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/lab/fault"
)

// logTailBytes is how much of a node's log goes into an error.
const logTailBytes = 4 << 10

// Node is a replica or an edge, across its restarts. Its methods are safe for
// concurrent use. Kill, Stop, Pause and Resume do nothing to a node that is down.
type Node struct {
	Name    string   // such as "replica-2"
	Dir     string   // its folder
	Log     string   // the file that collects its output
	Command []string // what starts it

	cluster  *Cluster
	defaults []string // environment that the user's own overrides
	injected bool     // Command reads fault orders

	mu         sync.Mutex
	process    *process
	state      state
	control    *control
	faults     fault.Settings
	earlierCPU time.Duration
}

// state is what the harness has done to a process that has not ended.
type state uint8

const (
	awake state = iota
	paused
	dark // without power: frozen, so that its sockets stay open and silent
)

// Crash is a process that ended without being asked to.
type Crash struct { //nolint:errname // an event first, and an error where it ends a wait
	Node    *Node
	State   string // such as "exit status 1"
	LogTail string
}

func (c Crash) Error() string {
	return fmt.Sprintf("%s ended (%s):\n%s", c.Node.Name, c.State, c.LogTail)
}

// Start starts a node that is down. It does not wait for it to serve.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.ensureDown(); err != nil {
		return err
	}
	if n.cluster.closed.Load() {
		return fmt.Errorf("start %s: the cluster is closed", n.Name)
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer closeAll(log)
	from, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	cmd := exec.Command(n.Command[0], n.Command[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = slices.Concat(n.defaults, os.Environ(), n.cluster.options.Env)
	if n.injected {
		n.control.close()
		if n.control, cmd.ExtraFiles, err = newControl(); err != nil {
			return err
		}
		defer closeAll(cmd.ExtraFiles...)
		if err := n.control.send(fault.Order{Settings: n.faults}); err != nil {
			return err
		}
	}
	p := &process{cmd: cmd, logStart: from}
	err = p.spawn(func() { n.cluster.crashed(n.ending(p)) })
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.earlierCPU += n.process.finalCPU()
	n.process, n.state = p, awake
	return nil
}

// ending describes a process of n that has ended.
func (n *Node) ending(p *process) Crash {
	return Crash{Node: n, State: p.cmd.ProcessState.String(), LogTail: n.logTail(p.logStart)}
}

// ensureDown clears away a process that lost power, and refuses a live one.
func (n *Node) ensureDown() error {
	if !n.process.running() {
		return nil
	}
	if n.state != dark {
		return fmt.Errorf("%s is still running", n.Name)
	}
	n.process.kill()
	return nil
}

// Kill sends SIGKILL and waits for the process to end.
func (n *Node) Kill() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() {
		n.process.kill()
	}
	return nil
}

// Stop asks for an orderly stop and waits for it. It fails if the process had
// to be killed, or reported a failure.
func (n *Node) Stop() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case !n.process.running():
	case n.state == dark || n.faults.StallDisk:
		n.process.kill()
	case !n.process.stop():
		return fmt.Errorf("%s ignored SIGTERM for %v and was killed; see %s", n.Name, stopGrace, n.Log)
	case n.process.cmd.ProcessState.ExitCode() > 0:
		return n.ending(n.process)
	}
	return nil
}

// Pause freezes the process, with its memory and connections.
func (n *Node) Pause() error {
	if n.cluster.options.FailureTimeout != 0 {
		return errFaultTiming
	}
	return n.turn(awake, paused, syscall.SIGSTOP)
}

// Resume undoes Pause.
func (n *Node) Resume() error { return n.turn(paused, awake, syscall.SIGCONT) }

func (n *Node) turn(from, to state, sig syscall.Signal) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() && n.state == from {
		n.state = to
		n.process.signal(sig)
		if to == paused {
			n.process.awaitFrozen()
		}
	}
	return nil
}

// Running reports whether the node has a process that is not frozen.
func (n *Node) Running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process.running() && n.state == awake
}

// PID is the id of the node's latest process.
func (n *Node) PID() int { return n.latest().cmd.Process.Pid }

// Wait waits for the node's latest process to end, and returns its exit code.
func (n *Node) Wait(ctx context.Context) (int, error) {
	p := n.latest()
	select {
	case <-p.done:
		return p.cmd.ProcessState.ExitCode(), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("%s is still running: %w", n.Name, ctx.Err())
	}
}

func (n *Node) latest() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// LogTail returns the end of the output of the node's latest process.
func (n *Node) LogTail() string { return n.logTail(n.latest().logStart) }

// logTail returns the last whole lines written after the offset from.
func (n *Node) logTail(from int64) string {
	text, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	text = text[min(from, int64(len(text))):]
	if at := bytes.Index(text, []byte("panic: ")); at >= 0 {
		return string(text[at:min(len(text), at+logTailBytes)])
	}
	if len(text) > logTailBytes {
		_, text, _ = bytes.Cut(text[len(text)-logTailBytes:], []byte("\n"))
	}
	return string(bytes.TrimSpace(text))
}
