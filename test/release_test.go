package test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/config"
)

// A release is an earlier version, built from the repository's history.
type release struct{ source, binary string }

func buildRelease(t *testing.T, commit string) release {
	source := releases.Unpack(t, commit)
	return release{string(source), source.Build(t, "harrowgate")}
}

// run requires one of the release's commands to succeed. Its output is a file, since a named consumer refuses a pipe.
func (r release) run(c *cluster, args ...string) {
	c.t.Helper()
	output, err := os.Create(filepath.Join(c.t.TempDir(), "output"))
	c.must(err)
	command := exec.CommandContext(c.ctx(), r.binary, append(args, "--dir", c.Dir)...)
	command.Stdout, command.Stderr = output, output
	if err := errors.Join(command.Run(), output.Close()); err != nil {
		out, _ := os.ReadFile(output.Name())
		c.must(fmt.Errorf("the release's %q: %w\n%s", args, err, out))
	}
}

// reshape runs the release's split or resize, and waits until the new replicas serve.
func (r release) reshape(c *cluster, line string) {
	c.t.Helper()
	r.run(c, argv(line)...)
	made, err := c.Successors()
	c.must(err, local.Each(made, (*local.Replica).Start))
	r.run(c, argv("status --wait --timeout 50s")...)
	_, err = c.FollowResizes(c.ctx())
	c.must(err)
}

// start runs a cluster whose folder and nodes are all the release's. It gets its
// free ports from one of today's.
func (r release) start(t *testing.T) *cluster {
	return r.startAs(t, local.Options{Replicas: 5, Edges: 2})
}

// startAs is start for some numbers of groups, replicas and edges.
func (r release) startAs(t *testing.T, shape local.Options) *cluster {
	shape.Dir = t.TempDir()
	budget := cmp.Or(shape.DiskBudget, 256*config.MiB)
	donor := start(t, shape)
	c := &cluster{&local.Cluster{Dir: filepath.Join(t.TempDir(), "cluster")}, t}
	hosts := func(n int) string { return strings.Repeat(",127.0.0.1", n)[1:] }
	args := []string{"init", "--replicas", hosts(shape.Replicas), "--edges", hosts(shape.Edges), "--disk-budget", fmt.Sprint(int64(budget/config.MiB), "MiB")}
	if shape.Groups > 1 {
		args = append(args, "--groups", fmt.Sprint(shape.Groups), "--group-size", fmt.Sprint(shape.Replicas))
	}
	r.run(c, args...)

	made, err := config.LoadCluster(c.Dir)
	donor.must(err)
	var moves []string
	move := func(from, to string) {
		moves = append(moves, from[strings.LastIndex(from, ":"):]+"'", to[strings.LastIndex(to, ":"):]+"'")
	}
	for i, to := range donor.Config.Replicas {
		from := made.Replicas[i]
		move(from.Peer, to.Peer)
		move(from.Link, to.Link)
		move(from.Admin, to.Admin)
		move(from.Metrics, to.Metrics)
	}
	for i, to := range donor.Config.Edges {
		from := made.Edges[i]
		move(from.Binary, to.Binary)
		move(from.HTTPS, to.HTTPS)
		if from.MQTT != "" {
			move(from.MQTT, to.MQTT)
		}
		move(from.Metrics, to.Metrics)
	}
	files, err := filepath.Glob(filepath.Join(c.Dir, "*", "node.toml"))
	donor.must(err)
	for _, file := range append(files, filepath.Join(c.Dir, "cluster.toml")) {
		text, err := os.ReadFile(file)
		donor.must(err, os.WriteFile(file, []byte(strings.NewReplacer(moves...).Replace(string(text))), 0o600))
	}

	moved, err := config.LoadCluster(c.Dir)
	donor.must(err)
	if !slices.Equal(moved.Replicas, donor.Config.Replicas) || !slices.Equal(moved.Edges, donor.Config.Edges) {
		t.Fatalf("the release's cluster is at %v and %v, not on the reserved ports", moved.Replicas, moved.Edges)
	}

	donor.must(donor.Close())
	c.Cluster, err = local.Launch(local.Options{Binary: r.binary, Dir: c.Dir, OnCrash: func(crash local.Crash) { t.Log(crash) }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	c.ready()
	return c
}
