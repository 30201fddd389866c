package folders

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/gofrs/flock"

	"corvale.example/harrowgate/internal/ops/config"
)

const (
	lockRetry    = 10 * time.Millisecond
	lockPatience = 2 * time.Second
)

// Lock waits until no other command is changing the cluster's folder, and reads cluster.toml again.
// It calls waiting if that takes long. The lock ends with Close, or with the process.
func Lock(ctx context.Context, c *config.Cluster, waiting func()) (io.Closer, error) {
	lock := folderLock(*c)
	slow := time.AfterFunc(lockPatience, waiting)
	_, err := lock.TryLockContext(ctx, lockRetry)
	slow.Stop()
	if err != nil {
		return nil, fmt.Errorf("lock the cluster's folder: %w", err)
	}
	if *c, err = config.LoadCluster(c.Dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// UnlessChanging calls read, and keeps the folder from changing meanwhile, unless a command has its Lock.
// Where the folder cannot be locked at all, no command has.
func UnlessChanging(c config.Cluster, read func()) {
	lock := folderLock(c)
	defer func() { _ = lock.Close() }()
	if locked, err := lock.TryRLock(); locked || err != nil {
		read()
	}
}

// folderLock is on the authority's folder: that needs no file to be made, and "harrowgate up" locks the whole.
// Another operator's folder has no authority, and so cannot be one that "harrowgate up" runs.
func folderLock(c config.Cluster) *flock.Flock {
	folder := c.AuthorityFile("")
	if _, err := os.Stat(folder); errors.Is(err, os.ErrNotExist) {
		folder = c.Dir
	}
	return flock.New(folder, flock.SetFlag(os.O_RDONLY))
}
