package replicaserver

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

// spaceRetry is how often a write that found no space is tried again.
const spaceRetry = 100 * time.Millisecond

// waitForSpace turns a full disk into a stalled one, which the cluster already
// works around. The budget keeps a replica's own files from filling the disk,
// but another program can, and on all replicas at once. A write is safe to
// repeat; a sync is not, so its failure still stops the replica.
func waitForSpace(ctx context.Context, fs vfs.FS, log *slog.Logger) vfs.FS {
	return patientFS{fs, func(try func() error) error {
		for waited := false; ; waited = true {
			err := try()
			if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
				if waited && err == nil {
					log.Info("the disk has space again")
				}
				return err
			}
			if !waited {
				log.Error("the disk has no space left; this replica waits until some is freed", "error", err)
			}
			select {
			case <-ctx.Done():
				return err
			case <-time.After(spaceRetry):
			}
		}
	}}
}

type patientFS struct {
	vfs.FS
	persist func(try func() error) error
}

func (p patientFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f := patientFile{persist: p.persist}
	if err := p.persist(func() (err error) {
		f.File, err = p.FS.Open(name, mode)
		return err
	}); err != nil {
		return nil, err
	}
	return f, nil
}

func (p patientFS) Rename(from, to string) error {
	return p.persist(func() error { return p.FS.Rename(from, to) })
}

type patientFile struct {
	vfs.File
	persist func(try func() error) error
}

func (f patientFile) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.persist(func() error {
		n, err = f.File.WriteAt(b, offset)
		return err
	})
	return n, err
}

func (f patientFile) Truncate(size int64) error {
	return f.persist(func() error { return f.File.Truncate(size) })
}
