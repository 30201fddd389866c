package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/config"
)

// An archive is a folder, and the backup process that fills it. Its path is a link, which during an outage leads to an empty folder, as a bare mount point does.
type archive struct {
	binary  string
	cluster *local.Cluster
	dir     string

	mu      sync.Mutex
	backup  *exec.Cmd               // nil while it is down
	actions map[scenario.Action]int // under way
}

func (a *archive) path() string { return filepath.Join(a.dir, "archive") }

func (a *archive) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, a.binary, append(args, "--dir", a.cluster.Dir)...)
}

// open returns once it is the cluster's.
func (a *archive) open(ctx context.Context) error {
	a.actions = map[scenario.Action]int{}
	if err := errors.Join(os.Mkdir(filepath.Join(a.dir, "store"), 0o700), os.Mkdir(filepath.Join(a.dir, "bare"), 0o700), a.change(scenario.Outage, 0)); err != nil {
		return err
	}
	for {
		said, err := a.command(ctx, "retention", "--archive", a.path()).CombinedOutput()
		if err == nil {
			return nil
		} else if link.Sleep(ctx, 100*time.Millisecond) != nil { // the store has no catalog at first
			return fmt.Errorf("turning the archive on: %w: %s", err, said)
		}
	}
}

// change begins or ends an action, and brings the link and the process into line with all that are under way.
func (a *archive) change(action scenario.Action, by int) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.actions[action] += by
	target, next := "store", a.path()+".next"
	if a.actions[scenario.Outage] > 0 {
		target = "bare"
	}
	err := errors.Join(os.Symlink(target, next), os.Rename(next, a.path()))
	if killed := a.actions[scenario.Kill] > 0; killed && a.backup != nil {
		_, _, a.backup = a.backup.Process.Kill(), a.backup.Wait(), nil
	} else if !killed && a.backup == nil && err == nil {
		backup := a.command(context.Background(), "backup", "--follow", "--keep", "1s", "--to", a.path())
		if err = backup.Start(); err == nil {
			a.backup = backup
		}
	}
	return err
}

// close stops the backup, and says how much was read from the archive.
func (a *archive) close(ctx context.Context, progress io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var fetched uint64
	for _, group := range a.cluster.Groups {
		for _, r := range group.Status(ctx).Replicas {
			if r.Archive != nil {
				fetched += r.Archive.FetchedBytes
			}
		}
	}
	_, _ = fmt.Fprintf(progress, "Since they last started, replicas have read %v from the archive.\n", config.Size(fetched).Rounded())
	return a.change(scenario.Kill, 1)
}

// strikeArchive is saboteur.begin for an event on the archive.
func (s *saboteur) strikeArchive(ctx context.Context, group *errgroup.Group, e *scenario.Event) error {
	fault := s.plan.fault(e, map[scenario.Action]string{scenario.Outage: "of the archive's store", scenario.Kill: "the archive's uploader"}[e.Action])
	fault.At = s.now()
	s.faults = append(s.faults, fault)
	if err := s.archive.change(e.Action, 1); err != nil || math.IsInf(e.Length.Lo, 1) {
		return err
	}
	group.Go(func() error {
		return s.undo(ctx, e, nil, e.At.Lo, nil, func() error { return s.archive.change(e.Action, -1) })
	})
	return nil
}
