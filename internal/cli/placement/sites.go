package placement

import (
	"context"
	"maps"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/ops/spares"
	"corvale.example/harrowgate/internal/replica/directory"
)

// withSites wraps a command that places replicas, so that it keeps to the sites that any operator has given their hosts, and off the spares' ports.
func withSites(run cli.Operation) cli.Operation {
	return func(ctx context.Context, op *cli.Operator, args []string) (err error) {
		before, _ := config.LoadCluster(op.Cluster.Dir) // the command has just read it
		directory := op.Groups.PeekDirectory(ctx)
		if op.Cluster, err = layout.WithRecordedSites(spares.Known(op.Cluster, directory), directory.Sites()); err != nil {
			return err
		}
		if err := run(ctx, op, args); err != nil {
			return err
		}
		if saved, err := config.LoadCluster(op.Cluster.Dir); err == nil && !maps.Equal(layout.SitesInUse(before), layout.SitesInUse(saved)) {
			recordSites(ctx, op, saved)
		}
		return nil
	}
}

// recordSites tells the cluster a file's sites. It cannot fail, since a move must work without group 0.
func recordSites(ctx context.Context, op *cli.Operator, c config.Cluster) {
	if len(c.Sites) == 0 {
		return
	}
	first, cancel := context.WithTimeout(ctx, op.Timeout)
	defer cancel()
	if op.Groups[0].RecordSites(first, layout.SitesInUse(c)) == nil || !op.SeveralGroups() {
		return
	}
	var facts []directory.Fact
	for host, site := range layout.SitesInUse(c) {
		if site != "" {
			facts = append(facts, admin.HostSite{Host: host, Site: site}.Provisional())
		}
	}
	others, cancel := context.WithTimeout(context.WithoutCancel(ctx), cli.AskTimeout)
	defer cancel()
	_, _ = op.Groups[1:].Spread(others, facts...)
}

// recordSiteOf is recordSites for one host, if the folder gives it a site.
func recordSiteOf(ctx context.Context, op *cli.Operator, host string) {
	if c, site := op.Cluster, op.Cluster.Sites.Of(host); site != "" {
		c.Sites = config.Sites{site: {host}}
		recordSites(ctx, op, c)
	}
}
