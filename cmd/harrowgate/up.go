package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/healing"
	"corvale.example/harrowgate/internal/replica/moving"
)

const (
	// upProgressEvery is how often a slow start says what it waits for.
	upProgressEvery = 5 * time.Second
	// resizePeriod is how often it looks for the folders of new replicas.
	resizePeriod  = 200 * time.Millisecond
	maxLocalEdges = 256
)

func init() { register(newUpCommand) }

type upFlags struct {
	dir                     string
	groups, replicas, edges int
	spares                  int
	limits                  config.Limits
	diskBudget              config.Size
	edgeNames               []string
	json, archive           bool
}

func newUpCommand() *cobra.Command {
	f := upFlags{limits: config.DefaultLimits(), diskBudget: config.DefaultDiskBudget}
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a whole cluster on this machine",
		Long: `Up starts replicas, edges and a signer as processes, on free loopback ports,
and stops them on SIGINT or SIGTERM. It makes the cluster if DIR holds none, and
otherwise carries on with the same data and ports. A process that dies is
reported with the command that restarts it, and is not restarted.`,
		Example: `  harrowgate up --dir demo
  harrowgate up --dir tiny --sessions 2 --lease 5s --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runUp(cmd, f) },
	}
	flags := cmd.Flags()
	cli.AddDirFlag(cmd, &f.dir, "the cluster's `folder`, made if it is new")
	flags.IntVar(&f.limits.Sessions, "sessions", f.limits.Sessions, "slots in the session table")
	flags.Var(&f.limits.Lease, "lease", "how long a silent session is safe from eviction")
	flags.IntVar(&f.replicas, "replicas", 5, "replicas in each group of a new cluster: 5 or 3")
	flags.IntVar(&f.groups, "groups", 1, "replication groups in a new cluster")
	flags.IntVar(&f.edges, "edges", 2, "edges in a new cluster")
	flags.IntVar(&f.spares, "spares", 0, "spares to keep free at the start, on which lost replicas are rebuilt; see \"heal\"")
	flags.Var(&f.diskBudget, "disk-budget", "most that each replica of a new cluster stores")
	cli.AddEdgeNameFlag(cmd, &f.edgeNames)
	flags.BoolVar(&f.archive, "archive", false, "run a backup to DIR/archive, and let old unread records move there")
	flags.BoolVar(&f.json, "json", false, "print one line of JSON when ready")
	return cmd
}

// check refuses flags that are out of bounds, or that would reshape the cluster in the folder.
func (f upFlags) check(given func(flag string) bool) error {
	switch {
	case f.dir == "":
		return errors.New("give the cluster's folder with --dir; it is made if it is new")
	case f.replicas != 3 && f.replicas != 5:
		return fmt.Errorf("--replicas is %d; a cluster has 5 or 3", f.replicas)
	case f.edges < 1 || f.edges > maxLocalEdges:
		return fmt.Errorf("--edges is %d; it must be from 1 to %d", f.edges, maxLocalEdges)
	case f.spares < 0 || f.spares > healing.MaxSpares:
		return fmt.Errorf("--spares is %d; it must be from 0 to %d", f.spares, healing.MaxSpares)
	case f.diskBudget < config.MinDiskBudget:
		return fmt.Errorf("--disk-budget is %v; it must be at least %v", f.diskBudget, config.MinDiskBudget)
	}
	if c, err := config.LoadCluster(f.dir); err == nil {
		if given("replicas") && f.replicas != c.GroupSize() || given("edges") && f.edges != len(c.Edges) ||
			given("disk-budget") && f.diskBudget != c.DiskBudget {
			return fmt.Errorf("%s already holds a cluster of %d replicas and %d edges with a disk budget of %v; "+
				"--replicas, --edges and --disk-budget shape only a new one", f.dir, len(c.Replicas), len(c.Edges), c.DiskBudget)
		}
		if given("edge-name") && !slices.Equal(f.edgeNames, c.EdgeNames) {
			return fmt.Errorf("%s already holds a cluster; add a name to it with \"harrowgate renew --edge-name\"", f.dir)
		}
		if given("groups") && f.groups != c.GroupCount() {
			return fmt.Errorf("%s already holds a cluster of %d groups, and only \"harrowgate split\" adds to them", f.dir, c.GroupCount())
		}
	}
	return cmp.Or(placement.CheckGroupCount(f.groups), f.limits.Validate())
}

func runUp(cmd *cobra.Command, f upFlags) error {
	if err := f.check(cmd.Flags().Changed); err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	// A reader that stops after the first line must not take the cluster with it.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	ctx, stderr := cmd.Context(), cmd.ErrOrStderr()
	crashes := make(chan local.Crash, 5*wire.MaxGroups+maxLocalEdges)
	c, err := local.Launch(local.Options{
		Binary: binary, Dir: f.dir, Groups: f.groups, Replicas: f.replicas, Edges: f.edges, DiskBudget: f.diskBudget,
		Sessions: f.limits.Sessions, Lease: f.limits.Lease.Duration, EdgeNames: f.edgeNames, Signer: true,
		OnCrash: func(crash local.Crash) { crashes <- crash },
	})
	if err != nil {
		return err
	}
	err = awaitLocalCluster(ctx, c, stderr)
	if err == nil {
		err = f.applyLimits(ctx, c, cmd.Flags().Changed)
	}
	if err == nil && f.spares > 0 {
		err = c.EnrolSpares(ctx, f.spares, 0)
	}
	if err == nil {
		err = archiveLocally(ctx, c, f.archive, stderr)
	}
	if err == nil {
		err = f.announce(cmd.OutOrStdout(), c)
	}
	for err == nil && ctx.Err() == nil {
		select {
		case crash := <-crashes:
			if strings.Contains(crash.LogTail, moving.ErrCalledOff.Error()) {
				continue
			}
			fmt.Fprintf(stderr, "%s ended (%s); see %s\nTo start it again: %s\n",
				crash.Node.Name, crash.State, crash.Node.Log, cli.ShellWords(crash.Node.Command...))
		case <-time.After(resizePeriod):
			startSuccessors(c, stderr)
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, c.Close())
}

// awaitLocalCluster has no time limit, because a replica may have a long log to fetch.
func awaitLocalCluster(ctx context.Context, c *local.Cluster, progress io.Writer) error {
	for {
		startSuccessors(c, progress)
		attempt, cancel := context.WithTimeout(ctx, upProgressEvery)
		err := c.WaitReady(attempt)
		cancel()
		if !errors.Is(err, local.ErrNotReady) || ctx.Err() != nil {
			return err
		}
		if resized, _ := c.FollowResizes(ctx); !resized {
			fmt.Fprintln(progress, err)
		}
	}
}

// startSuccessors starts the replicas whose folders "resize" or "split" has made, and the spares of "heal add". A failure does not stop the others.
func startSuccessors(c *local.Cluster, progress io.Writer) {
	made, _ := c.Successors() // cluster.toml may be half edited
	nodes := c.NewSpares()
	for _, r := range made {
		nodes = append(nodes, r.Node)
	}
	for _, r := range nodes {
		if err := r.Start(); err != nil {
			fmt.Fprintln(progress, err)
		} else {
			fmt.Fprintf(progress, "Started the new %s, with pid %d.\n", r.Name, r.PID())
		}
	}
}

// applyLimits commits the limits that were given, since an existing cluster has its own.
func (f upFlags) applyLimits(ctx context.Context, c *local.Cluster, given func(flag string) bool) error {
	primary, err := c.Admin.Primary(ctx)
	if err != nil {
		return err
	}
	var change admin.Configure
	if given("sessions") && f.limits.Sessions != primary.Limits.Sessions {
		change.Sessions = &f.limits.Sessions
	}
	if lease := f.limits.Lease.Milliseconds(); given("lease") && lease != primary.Limits.LeaseMS {
		change.LeaseMS = &lease
	}
	if change != (admin.Configure{}) {
		err = c.Groups.Configure(ctx, change)
	}
	return err
}

type upNode struct {
	Index int    `json:"index"`
	Name  string `json:"name"`
	cli.InGroup
	PID     int      `json:"pid"`
	Data    string   `json:"data,omitempty"`
	Command []string `json:"command"`
	Log     string   `json:"log"`
}

type upReady struct {
	HTTP     []string `json:"http"`
	Binary   []string `json:"binary"`
	MQTT     []string `json:"mqtt"`
	Kafka    []string `json:"kafka"`
	Replicas []upNode `json:"replicas"`
	Edges    []upNode `json:"edges"`
	Spares   []upNode `json:"spares,omitempty"` // those that have no seat
	Signer   upNode   `json:"signer"`
}

func (f upFlags) announce(w io.Writer, c *local.Cluster) error {
	ready := upReady{HTTP: c.HTTP(), Binary: c.Gateways(), MQTT: c.Config.MQTTAddresses(), Kafka: c.Config.KafkaAddresses()}
	for i, r := range c.Replicas {
		group, index := c.Config.Seat(i)
		node := upNode{Index: index, Name: c.Config.FolderName(i), PID: r.PID(), Data: r.Data, Command: r.Command, Log: r.Log}
		if c.Config.GroupCount() > 1 {
			node.Group = &group.Index
		}
		ready.Replicas = append(ready.Replicas, node)
	}
	for i, e := range c.Edges {
		ready.Edges = append(ready.Edges, upNode{Index: c.Config.EdgeID(i), Name: e.Name, PID: e.PID(), Command: e.Command, Log: e.Log})
	}
	for _, n := range c.Spares() {
		if !slices.ContainsFunc(c.Replicas, func(r *local.Replica) bool { return r.Node == n }) {
			ready.Spares = append(ready.Spares, upNode{Index: len(ready.Spares), Name: n.Name, PID: n.PID(), Command: n.Command, Log: n.Log})
		}
	}
	ready.Signer = upNode{Name: c.Signer.Name, PID: c.Signer.PID(), Command: c.Signer.Command, Log: c.Signer.Log}
	if f.json {
		return json.NewEncoder(w).Encode(ready)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "The cluster is up. Its logs are in %s. Ctrl-C stops it.\n\n", filepath.Dir(c.Replicas[0].Log))
	for _, r := range ready.Replicas {
		fmt.Fprintf(&text, "  %-12s pid %d\n", r.Name, r.PID)
	}
	for _, n := range ready.Spares {
		fmt.Fprintf(&text, "  %-12s pid %d\n", n.Name, n.PID)
	}
	for i, e := range c.Edges {
		fmt.Fprintf(&text, "  %-12s pid %-8d binary %s   MQTT %s   Kafka %s   %s\n", e.Name, ready.Edges[i].PID, ready.Binary[i], ready.MQTT[i], ready.Kafka[i], ready.HTTP[i])
	}
	fmt.Fprintf(&text, "  %-12s pid %d\n", ready.Signer.Name, ready.Signer.PID)
	fmt.Fprintf(&text, `
Next, in another terminal:

  harrowgate status --dir %[1]s
  echo 'open valve 7' | harrowgate publish valves/7 --dir %[1]s
  harrowgate consume valves/ --dir %[1]s
  harrowgate credential issue billing --dir %[1]s --role consumer --all-topics --out billing.pem
  curl -sS --cert billing.pem --cacert billing.pem '%[2]s/v1/records?prefix=valves/'
`, cli.ShellWords(f.dir), ready.HTTP[0])
	_, err := io.WriteString(w, text.String())
	return err
}
