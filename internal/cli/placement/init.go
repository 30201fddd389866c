package placement

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/datadir"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
)

// MaxEdgesPerHost bounds --edges-per-host.
const MaxEdgesPerHost = 256

func newInitCommand() *cobra.Command {
	var (
		dir                               string
		replicaHosts, edgeHosts           []string
		edgesPerHost, basePort, groupSize int
	)
	spec := config.Spec{Limits: config.DefaultLimits(), DiskBudget: config.DefaultDiskBudget}
	cmd := &cobra.Command{
		Use:   "init --dir D --replicas HOST,... --edges HOST,...",
		Short: "Make a new cluster's authority and a folder for each node",
		Long: `Make a new cluster's authority and a folder for each node.

Copy each replica-N and edge-N folder to its host. Keep the rest, above all
authority/, on the operator's machine. Host names are better than addresses:
a replacement machine can take over its predecessor's name.

With --gateways it also says what hardware the fleet needs. With no folder and
no hosts it says only that, and makes nothing.

One group of replicas carries what one log can. With --groups the fleet is divided
among several, which are dealt over the hosts. They may share machines at first,
and "harrowgate spread" moves them to more. "harrowgate split" adds groups later.`,
		Example: `  harrowgate init --gateways 10000000 --write-every 15m
  harrowgate init --dir grid --replicas r0,r1,r2,r3,r4 --edges e0,e1 --disk-budget 400GiB
  harrowgate init --dir big --replicas r0,r1,r2,r3,r4 --edges e0,e1,e2,e3 --edges-per-host 6
  harrowgate init --dir wide --groups 8 --site a=r0,r1 --site b=r2,r3 --site c=r4,r5 --edges e0,e1`,
		Args: cobra.NoArgs,
	}
	out := cli.NewOutput(cmd)
	flags := cmd.Flags()
	cli.AddDirFlag(cmd, &dir, "the `folder` to make")
	flags.StringSliceVar(&replicaHosts, "replicas", nil, "the `hosts` of 5 replicas, or of 3, as other machines reach them; with --groups, any number")
	readSites := AddSiteFlag(cmd)
	flags.IntVar(&spec.Groups, "groups", 1, "replication groups to begin with")
	flags.IntVar(&groupSize, "group-size", 0, "replicas in each group: 5 or 3 (default 5, or 3 on three hosts)")
	flags.StringSliceVar(&spec.Commands, "commands", nil, "the `prefixes` of commands; with --groups, gateways may follow only those (default "+config.DefaultCommands+")")
	flags.StringSliceVar(&edgeHosts, "edges", nil, "the `hosts` of the edges, as gateways reach them")
	cli.AddEdgeNameFlag(cmd, &spec.EdgeNames)
	flags.IntVar(&edgesPerHost, "edges-per-host", 1, "edge processes on each of those hosts")
	flags.IntVar(&basePort, "base-port", config.DefaultBasePort, "replicas listen from this port up, and edges from 100 above it")
	flags.StringVar(&spec.ListenHost, "listen", "", "the IP `address` that nodes bind (default every interface, or loopback for a loopback host)")
	flags.Var(&spec.DiskBudget, "disk-budget", "most that each replica keeps on disk")
	flags.BoolVar(&spec.DrillOnly, "drill-only", false, "allow fault injection for the cluster's whole life; never for production")
	openMetrics := flags.Bool("open-metrics", false, "serve metrics, which have no authentication, to other machines too")
	AddLimitFlags(cmd, &spec.Limits)
	flags.IntVar(&spec.Limits.Receipts, "receipts", spec.Limits.Receipts, "credentials whose ended sessions are remembered; unless it is given, it grows with the fleet")
	flags.IntVar(&spec.Limits.Topics, "topics", spec.Limits.Topics, "most topics; unless it is given, it grows with the fleet")
	fleet := addFleetFlags(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		onlyAsking := !slices.ContainsFunc([]string{"dir", "replicas", "site", "edges"}, flags.Changed)
		needs, err := fleet.size(&spec, onlyAsking)
		if err != nil {
			return err
		}
		if needs != nil && onlyAsking {
			return out.Print(map[string]any{"needs": needs}, func(w io.Writer) { fleet.writeNeeds(w, needs, nil) })
		}
		if replicaHosts, spec.Sites, err = readSites(replicaHosts); err != nil {
			return err
		}
		if dir == "" || len(replicaHosts) == 0 || len(edgeHosts) == 0 {
			return errors.New(`init needs --dir, --replicas and --edges; for a cluster on this machine, "harrowgate up" needs no init`)
		}
		if edgesPerHost < 1 || edgesPerHost > MaxEdgesPerHost {
			return fmt.Errorf("--edges-per-host is %d; it must be from 1 to %d", edgesPerHost, MaxEdgesPerHost)
		}
		if replicaHosts, err = Deal(spec, replicaHosts, groupSize); err != nil {
			return err
		}
		if err := spec.Place(replicaHosts, edgeHosts, edgesPerHost, basePort); err != nil {
			return err
		}
		if *openMetrics {
			spec.OpenMetrics()
		}
		cluster, err := folders.Create(dir, spec, datadir.FormatAll)
		if err != nil {
			return err
		}
		if err := folders.WriteTargets(cluster); err != nil {
			out.Warn(err)
		}
		return PrintCluster(out, cluster, fleet, needs)
	}
	return cmd
}

// AddSiteFlag adds --site. Its result returns the hosts that either that flag or --replicas gives.
func AddSiteFlag(cmd *cobra.Command) func(replicaHosts []string) ([]string, config.Sites, error) {
	given := cmd.Flags().StringArray("site", nil, "in place of --replicas, `NAME=HOST,...` for each site; losing one then stops no group")
	return func(hosts []string) ([]string, config.Sites, error) {
		if len(*given) == 0 {
			return trimmed(hosts), nil, nil
		}
		sites := config.Sites{}
		for _, text := range *given {
			name, list, _ := strings.Cut(text, "=")
			if name == "" || list == "" || len(hosts) > 0 {
				return nil, nil, fmt.Errorf("--site is %q; give each as NAME=HOST,HOST, and leave --replicas out", text)
			}
			sites[name] = append(sites[name], trimmed(strings.Split(list, ","))...)
		}
		return sites.Hosts(), sites, nil
	}
}

func trimmed(hosts []string) []string {
	for i := range hosts {
		hosts[i] = strings.TrimSpace(hosts[i])
	}
	return hosts
}

// CheckGroupCount refuses a number of groups that no cluster can have.
func CheckGroupCount(groups int) error {
	if groups < 1 || groups > wire.MaxGroups {
		return fmt.Errorf("--groups is %d; it must be from 1 to %d", groups, wire.MaxGroups)
	}
	return nil
}

// Deal returns the host of each replica.
func Deal(spec config.Spec, hosts []string, size int) ([]string, error) {
	switch {
	case spec.Groups == 1 && spec.Sites == nil && size == 0:
		return hosts, nil
	case size == 0 && len(hosts) == 3:
		size = 3
	case size == 0:
		size = 5
	case size != 3 && size != 5:
		return nil, fmt.Errorf("--group-size is %d; a group has 5 or 3 replicas", size)
	}
	if err := CheckGroupCount(spec.Groups); err != nil {
		return nil, err
	}
	return layout.Deal(hosts, spec.Sites, spec.Groups, size)
}

// AddLimitFlags adds a flag for each of the cluster's limits.
func AddLimitFlags(cmd *cobra.Command, limits *config.Limits) {
	cmd.Flags().IntVar(&limits.Sessions, "sessions", limits.Sessions, "slots in the session table, up to 1048576")
	cmd.Flags().Var(&limits.Lease, "lease", "how long a silent session is safe from eviction")
}

// A NodeFolder is a node's folder and where it goes.
type NodeFolder struct {
	Name      string `json:"name"`
	Dir       string `json:"dir"`
	Host      string `json:"host"`
	Addresses any    `json:"addresses"`
}

func replicaFolder(c config.Cluster, i int) NodeFolder {
	return NodeFolder{c.ReplicaName(i), c.ReplicaDir(i), config.Host(c.Replicas[i].Peer), c.Replicas[i]}
}

func describeAddresses(r config.ReplicaAddresses) string {
	return r.Peer + " (peer), " + r.Link + " (link), " + r.Admin + " (admin)"
}

func edgeFolder(c config.Cluster, i int) NodeFolder {
	return NodeFolder{c.EdgeName(i), c.EdgeDir(i), config.Host(c.Edges[i].Binary), c.Edges[i]}
}

// PrintCluster describes a cluster that has just been made, and how to start its nodes.
func PrintCluster(out *cli.Output, c config.Cluster, fleet *FleetFlags, needs *capacity.Needs) error {
	result := struct {
		Cluster  config.ID       `json:"cluster"`
		Replicas []NodeFolder    `json:"replicas"`
		Edges    []NodeFolder    `json:"edges"`
		Needs    *capacity.Needs `json:"needs,omitempty"`
	}{Cluster: c.ID, Needs: needs}
	for i := range c.Replicas {
		result.Replicas = append(result.Replicas, replicaFolder(c, i))
	}
	for i := range c.Edges {
		result.Edges = append(result.Edges, edgeFolder(c, i))
	}
	return out.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Made cluster %v in %s.\n\n", c.ID, c.Dir)
		cli.TableRow(w, "COPY", "TO", "AND RUN THERE", "IT ANSWERS AT")
		for i, node := range result.Replicas {
			cli.TableRow(w, node.Dir, node.Host, "harrowgate replica --dir "+c.FolderName(i), describeAddresses(c.Replicas[i]))
		}
		for i, node := range result.Edges {
			e := c.Edges[i]
			cli.TableRow(w, node.Dir, node.Host, "harrowgate edge --dir "+node.Name, e.Binary+" (binary), "+e.MQTTAddress()+" (MQTT), https://"+e.HTTPS)
		}
		if c.GroupCount() > 1 {
			fmt.Fprintf(w, "\nEach replica has its own disk budget of %v, so a host needs that for each of its replicas.\n", c.DiskBudget)
		}
		fmt.Fprintf(w, "\nKeep the rest here, and back up authority/ and cluster.toml. The cluster starts once all %d replicas are up.\n", len(c.Replicas))
		if needs != nil {
			fmt.Fprintln(w)
			fleet.writeNeeds(w, needs, &c)
		}
	})
}
