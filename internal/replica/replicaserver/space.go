package replicaserver

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

// shortageRetry is how often a call that lacked space or a file is tried again.
const shortageRetry = 100 * time.Millisecond

// waitForSpace turns a full disk, or a lack of file descriptors, into a stalled
// disk, which the cluster already works around. A replica keeps within its own
// limits of both, but another program can use them up, and on all replicas at
// once. A write or an open is safe to repeat; a sync is not, so its failure
// still stops the replica. It counts in waiting the calls that wait for space.
func waitForSpace(ctx context.Context, fs vfs.FS, log *slog.Logger, waiting *atomic.Int32) vfs.FS {
	return patientFS{fs, func(short func(error) bool, try func() error) error {
		for waited := false; ; waited = true {
			err := try()
			if !short(err) {
				if waited && err == nil {
					log.Info("the disk can be used again")
				}
				return err
			}
			if !waited && vfs.IsNoFiles(err) {
				log.Error("no more files can be opened; this replica waits until some are closed", "error", err)
			} else if !waited {
				log.Error("the disk has no space left; this replica waits until some is freed", "error", err)
				waiting.Add(1)
				defer waiting.Add(-1)
			}
			select {
			case <-ctx.Done():
				return err
			case <-time.After(shortageRetry):
			}
		}
	}}
}

func noRoom(err error) bool { return vfs.IsNoSpace(err) || vfs.IsNoFiles(err) }

// persistence repeats try for as long as short is true of its error.
type persistence func(short func(error) bool, try func() error) error

type patientFS struct {
	vfs.FS
	persist persistence
}

func (p patientFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f := patientFile{persist: p.persist}
	if err := p.persist(noRoom, func() (err error) {
		f.File, err = p.FS.Open(name, mode)
		return err
	}); err != nil {
		return nil, err
	}
	return f, nil
}

func (p patientFS) Rename(from, to string) error {
	return p.persist(noRoom, func() error { return p.FS.Rename(from, to) })
}

// SyncDir has to open the folder first.
func (p patientFS) SyncDir() error { return p.persist(vfs.IsNoFiles, p.FS.SyncDir) }

type patientFile struct {
	vfs.File
	persist persistence
}

func (f patientFile) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.persist(noRoom, func() error {
		n, err = f.File.WriteAt(b, offset)
		return err
	})
	return n, err
}

func (f patientFile) Truncate(size int64) error {
	return f.persist(noRoom, func() error { return f.File.Truncate(size) })
}
