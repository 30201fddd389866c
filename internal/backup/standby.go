package backup

import (
	"context"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/backup/catalog"
)

// TakeOverAfter is how long a store's catalog stays as it is before a process that stands by takes over. A following backup changes it every few seconds.
const TakeOverAfter = 30 * time.Second

// StandBy is Run for a job that follows only while no other process does.
func (j Job) StandBy(ctx context.Context, after time.Duration) error {
	for {
		if err := j.awaitSilence(ctx, after); err != nil {
			return err
		}
		if _, err := j.Run(ctx); !errors.Is(err, ErrTakenOver) {
			return err
		}
	}
}

// awaitSilence returns once the store has no backup, or has answered with the same catalog for some time in which the cluster had a primary.
func (j Job) awaitSilence(ctx context.Context, after time.Duration) error {
	var seen *catalog.Catalog
	var since time.Time
	finder := &finder{dir: j.Cluster.Dir, id: j.Cluster.ID}
	// While the cluster is down the other process has nothing to store, and this one would have nothing either.
	reachesPrimary := func() bool { _, err := finder.primary(ctx); return err == nil }
	for looking, told := j.troubleOf("watching the other backup process"), false; ; {
		all, _, err := readCatalog(ctx, j.Store)
		switch {
		case errors.Is(err, ErrNoBackup):
			return nil
		case err != nil:
			seen = nil // the other may be as cut off as this one, or not
		case seen == nil || all.Serial != seen.Serial || all.Writer != seen.Writer, !reachesPrimary():
			seen, since = all, time.Now()
		case time.Since(since) >= after:
			j.Tell("no other process is writing to the store, so this one takes over")
			return nil
		}
		if !told && err == nil {
			told = true
			j.Tell("standing by while another process writes to the store")
		}
		if err := errors.Join(looking.note(ctx, err), pause(ctx, after/15)); err != nil {
			return err
		}
	}
}
