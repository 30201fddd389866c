package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// archiveChange adds to a change the archive that an operator has named, or "none".
func archiveChange(ctx context.Context, change *admin.Configure, cluster config.Cluster, where string, survivesASite bool) error {
	if change.Archive = new(""); where == "none" {
		return nil
	} else if where == "" {
		return errors.New("--archive takes a backup's URL, or none")
	}
	store, err := bucket.Open(where)
	if err != nil {
		return err
	}
	oneMachine := !slices.ContainsFunc(cluster.Lineup(0).Hosts(), func(host string) bool { return !config.IsLoopback(host) })
	if !survivesASite && !oneMachine {
		return errors.New("the archive will have the only copy of old unread records; if its store outlives the loss of any one site, say so with --store-survives-a-site")
	}
	// A mistake in the URL would otherwise show only when the disks fill.
	var all *catalog.Catalog
	if all, err = (&backup.Archive{Store: store}).Catalog(ctx); errors.Is(err, backup.ErrNoBackup) {
		return fmt.Errorf(`%w; first start "harrowgate backup --follow" with that URL`, err)
	} else if err != nil {
		return err
	} else if all.Cluster != cluster.ID.String() {
		return fmt.Errorf("%v has the backup of cluster %s; give this cluster's own", store, all.Cluster)
	}
	change.Archive, change.ArchiveOrigin, change.StoreSurvivesASite = new(store.String()), all.Origin, true
	return nil
}

// archiveLocally runs a backup to a folder within the cluster's, and makes that the archive, if that is wanted or is so already. It stops with the context.
func archiveLocally(ctx context.Context, c *local.Cluster, wanted bool, notices io.Writer) error {
	store, err := bucket.Open(filepath.Join(c.Config.Dir, "archive"))
	if err != nil {
		return err
	}
	primary, err := c.Admin.Primary(ctx)
	if err != nil || !wanted && primary.Retention.Archive != store.String() {
		return err
	}
	tell := func(notice string) { fmt.Fprintln(notices, "backup:", notice) }
	opened, ended := make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := backup.Job{Cluster: c.Config, Store: store, Keep: localKeep, Follow: true, Tell: tell, Opened: func() { close(opened) }}.Run(ctx)
		if ended <- err; ctx.Err() == nil {
			tell(err.Error())
		}
	}()
	if primary.Retention.Archive == store.String() {
		return nil
	}
	select {
	case err := <-ended:
		return err
	case <-opened:
	}
	var change admin.Configure
	if err := archiveChange(ctx, &change, c.Config, store.String(), true); err != nil {
		return err
	}
	return c.Groups.Configure(ctx, change)
}

// localKeep is the --keep of that backup.
const localKeep = time.Hour
