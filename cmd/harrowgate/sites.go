package main

import (
	"context"
	"maps"

	"corvale.example/harrowgate/internal/ops/config"
)

// withSites wraps a command that places replicas, so that it keeps to the sites that any operator has given their hosts.
func withSites(run operation) operation {
	return func(ctx context.Context, op *operator, args []string) (err error) {
		before, _ := config.LoadCluster(op.cluster.Dir) // the command has just read it
		if op.cluster, err = op.cluster.WithRecordedSites(op.groups.PeekDirectory(ctx).Sites()); err != nil {
			return err
		}
		if err := run(ctx, op, args); err != nil {
			return err
		}
		if saved, err := config.LoadCluster(op.cluster.Dir); err == nil && !maps.Equal(before.SitesInUse(), saved.SitesInUse()) {
			op.recordSites(ctx, saved)
		}
		return nil
	}
}

// recordSites tells the cluster a file's sites. It cannot fail, since a move must work without group 0.
func (op *operator) recordSites(ctx context.Context, c config.Cluster) {
	if len(c.Sites) > 0 {
		ctx, cancel := context.WithTimeout(ctx, op.timeout)
		defer cancel()
		_ = op.groups[0].RecordSites(ctx, c.SitesInUse())
	}
}

// recordSiteOf is recordSites for one host, if the folder gives it a site.
func (op *operator) recordSiteOf(ctx context.Context, host string) {
	if c, site := op.cluster, op.cluster.Sites.Of(host); site != "" {
		c.Sites = config.Sites{site: {host}}
		op.recordSites(ctx, c)
	}
}
