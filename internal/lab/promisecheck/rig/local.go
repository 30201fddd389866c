package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// Local is a cluster from "harrowgate up", whose processes and files are ours to break.
type Local struct {
	*Cluster
	up       *exec.Cmd
	replicas []*node
	edges    []*node
}

// A node is a process as "harrowgate up --json" describes it.
type node struct {
	Index   int
	PID     int
	Data    string
	Command []string
	Log     string

	process *os.Process
	copied  bool // there is an old copy of its folder
}

// Up starts a new cluster in dir, with further flags for "harrowgate up".
func Up(binary, dir string, flags ...string) (*Local, error) {
	l := &Local{up: exec.Command(binary, append([]string{"up", "--json", "--dir", dir}, flags...)...)}
	notes, err := os.Create(dir + ".log")
	if err != nil {
		return nil, err
	}
	l.up.Stderr = notes
	stdout, err := l.up.StdoutPipe()
	if err == nil {
		err = l.up.Start()
	}
	if err = errors.Join(err, notes.Close()); err != nil {
		return nil, err
	}
	var ready struct{ Replicas, Edges []*node }
	err = json.NewDecoder(stdout).Decode(&ready)
	for _, n := range slices.Concat(ready.Replicas, ready.Edges) {
		if err == nil {
			n.process, err = os.FindProcess(n.PID)
		}
	}
	if err == nil {
		l.replicas, l.edges = ready.Replicas, ready.Edges
		l.Cluster, err = Open(binary, dir)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("harrowgate up (see %s): %w", notes.Name(), err), l.Stop())
	}
	return l, nil
}

// Stop ends every process of the cluster.
func (l *Local) Stop() error {
	for _, n := range slices.Concat(l.replicas, l.edges) {
		_ = n.process.Kill() // it may be down already
	}
	err := l.up.Process.Signal(syscall.SIGTERM)
	_ = l.up.Wait() // how it takes the death of its nodes is of no interest
	return err
}

func signal(sig syscall.Signal, nodes ...*node) (err error) {
	for _, n := range nodes {
		if failure := n.process.Signal(sig); failure != nil {
			err = errors.Join(err, fmt.Errorf("%v has exited by itself (see %s): %w", n.Command, n.Log, failure))
		}
	}
	return err
}

// end signals all the nodes at once, and waits until they are gone.
func end(sig syscall.Signal, nodes ...*node) error {
	if err := signal(sig, nodes...); err != nil {
		return err
	}
	deadline := time.Now().Add(patience)
	for _, n := range nodes {
		for n.process.Signal(syscall.Signal(0)) == nil {
			if time.Now().After(deadline) {
				return fmt.Errorf("%v outlived %v by %v", n.Command, sig, patience)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	return nil
}

// start runs the nodes' printed commands.
func start(nodes ...*node) error {
	for _, n := range nodes {
		log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		cmd := exec.Command(n.Command[0], n.Command[1:]...)
		cmd.Stderr = log
		if err := errors.Join(cmd.Start(), log.Close()); err != nil {
			return err
		}
		n.process = cmd.Process
		go cmd.Wait() //nolint:errcheck // only reaps it: an early exit shows at the next signal or status
	}
	return nil
}
