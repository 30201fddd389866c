package rig

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"corvale.example/harrowgate/internal/lab/local"
)

// move names the fault that takes a replica to another loopback address. It comes once and
// last, since partitions and edge 0's relays know replicas by their first addresses.
const move = "move"

// move takes the primary to a new machine. Meanwhile that machine is restarted, and so is a backup.
func (e *episode) move() []step {
	r, backup := e.order[0], e.order[1]
	e.note("move", e.order[:1])
	return []step{func() error {
		old, err := e.runElsewhere(r)
		if err != nil {
			return err
		}
		defer func() { _, _ = old.Process.Kill(), old.Wait() }()
		command := func(args ...string) step { return func() error { return e.Command(e.ctx, nil, args...) } }
		for _, do := range []step{
			e.settle, command("handover", "--to", shortName(r), "--timeout", patience.String()),
			command("move", shortName(r), "--host", "127.0.0.2"),
			r.Start, e.moment, r.Kill, r.Start, e.moment, backup.Kill, e.progress, backup.Start,
			e.settle, e.progress,
		} {
			if err := do(); err != nil {
				return err
			}
		}
		return nil
	}}
}

// runElsewhere restarts a replica outside the cluster's folder, so that the move can remake its folder there.
func (e *episode) runElsewhere(r *local.Replica) (*exec.Cmd, error) {
	dir := filepath.Join(filepath.Dir(e.Dir), "old-"+r.Name)
	if err := errors.Join(r.Kill(), os.CopyFS(dir, os.DirFS(r.Dir)), r.EmptyDisk()); err != nil {
		return nil, err
	}
	log, err := os.Create(dir + ".log")
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	old := exec.CommandContext(e.ctx, e.Binary, "replica", "--dir", dir)
	old.Stderr = log
	return old, old.Start()
}
