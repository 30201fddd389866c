package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// Salvage takes a replica's group back in time to what that replica's data folder holds, as the manual says.
// It kills the group and the edges, runs the command with any further flags, installs the new folders in the place
// of the old, and starts them. The restore is left unfinished. It returns what the command has printed.
func (c *Cluster) Salvage(ctx context.Context, survivor *Replica, flags ...string) (printed []byte, err error) {
	group, _ := c.Config.Seat(survivor.Index)
	replicas := c.Group(group.Index)
	if err := errors.Join(Each(replicas, (*Replica).Kill), Each(c.Edges, (*Node).Kill)); err != nil {
		return nil, err
	}
	args, out := append([]string{"salvage", survivor.Name, "--dir", c.Dir}, flags...), filepath.Join(c.scratch(), "successor")
	if c.Config.GroupCount() == 1 {
		args = append(args, "--out", out)
	}
	c.copied.Store(true)
	if printed, err = exec.CommandContext(ctx, c.options.Binary, args...).Output(); err != nil {
		if failed, ok := errors.AsType[*exec.ExitError](err); ok {
			err = fmt.Errorf("salvage: %w: %s", err, failed.Stderr)
		}
		return printed, err
	}
	if c.Config.GroupCount() == 1 {
		err = c.install(out)
	}
	if err = errors.Join(err, c.reload()); err != nil {
		return printed, err
	}
	return printed, errors.Join(Each(replicas, (*Replica).Start), Each(c.Edges, (*Node).Start))
}

// install moves what a folder holds into the cluster's.
func (c *Cluster) install(from string) error {
	entries, err := os.ReadDir(from)
	for _, entry := range entries {
		to := filepath.Join(c.Dir, entry.Name())
		err = errors.Join(err, os.RemoveAll(to), os.Rename(filepath.Join(from, entry.Name()), to))
	}
	return errors.Join(err, os.Remove(from))
}

func (c *Cluster) reload() (err error) {
	if c.Config, err = config.LoadCluster(c.Dir); err != nil {
		return err
	}
	if c.Authority, err = c.Config.Authority(); err != nil {
		return err
	}
	groups, err := admin.OpenGroups(c.Config)
	if err != nil {
		return err
	}
	c.Groups.Close()
	c.Groups, c.Admin = groups, groups[0]
	return nil
}
