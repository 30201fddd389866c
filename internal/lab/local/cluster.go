// Package local runs a whole cluster on this machine, each replica and edge as
// a process of its own on loopback ports, and does to them what drills and tests
// ask for.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/datadir"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/proto/pki"
)

// InjectedPrefix begins the hidden subcommands that run a replica or an edge under fault injection.
const InjectedPrefix = "drill-"

// Options describes a cluster. All but Binary may be left zero.
type Options struct {
	Binary string // the harrowgate executable
	// Dir is the cluster's folder, which is made if it holds no cluster. If Dir
	// is empty the cluster gets a temporary folder, which Close removes.
	Dir string

	// These shape a new cluster only.
	Groups     int          // 1 by default
	Replicas   int          // in each group: 5, the default, or 3
	Commands   []string     // see config.Spec
	Edges      int          // 2 by default
	EdgeNames  []string     // see config.Spec
	Sites      config.Sites // of loopback addresses, over which the replicas are dealt
	Sessions   int
	Lease      time.Duration
	DiskBudget config.Size
	Limits     func(*config.Limits) // changes the other limits
	// FailureTimeout is the replicas' failure_timeout. If it is set, no node may be paused and Faults
	// may not be set, since what a fault does is to be seen with the timing that users have.
	FailureTimeout time.Duration

	// Faults makes a drill-only cluster whose replicas can lose power, be cut
	// off and meet disk errors. It slows their writes a little. Signals, and
	// changes to their files, do not need it.
	Faults bool
	Seed   uint64 // decides what each power loss tears

	Signer  bool        // start the signer too
	Env     []string    // added to every process's environment
	OnCrash func(Crash) // must not call the cluster's methods
}

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	Dir       string
	Config    config.Cluster
	Authority *pki.Authority
	Admin     *admin.Client // of the first group
	Groups    admin.Groups
	Replicas  []*Replica // group by group
	Edges     []*Node
	Signer    *Node // nil without Options.Signer

	options Options
	lock    io.Closer
	ports   ports
	others  others

	powerLosses atomic.Uint64
	copied      atomic.Bool // scratch has been used
	closed      atomic.Bool

	cutsMu sync.Mutex
	cuts   map[route]int // how many faults cut each

	crashesMu sync.Mutex
	crashes   []Crash
}

// Replica is a node that holds data.
type Replica struct {
	*Node
	Index int    // its place in Cluster.Replicas
	Data  string // its data folder
	Peer  string // where other replicas dial it
}

// Start is Launch followed by WaitReady. ctx bounds only the wait.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := Launch(options)
	if err != nil {
		return nil, err
	}
	if err := c.WaitReady(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Launch makes or opens the cluster's folder and starts every process.
func Launch(options Options) (*Cluster, error) {
	c := &Cluster{options: options, cuts: map[route]int{}}
	err := c.open()
	if err == nil {
		spares := c.Spares()
		err = Each(append(slices.DeleteFunc(c.nodes(), func(n *Node) bool { return slices.Contains(spares, n) }), spares...), (*Node).Start)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) open() (err error) {
	if c.options.Binary, err = filepath.Abs(c.options.Binary); err != nil {
		return err
	}
	if c.options.Dir == "" {
		c.Dir, err = os.MkdirTemp("", "harrowgate-")
	} else {
		c.Dir, err = filepath.Abs(c.options.Dir)
	}
	if err != nil {
		return err
	}
	lock, err := vfs.OS(c.Dir).Lock()
	if err != nil {
		return fmt.Errorf("%s: %w", c.Dir, err)
	}
	c.lock = lock
	if c.Config, err = config.LoadCluster(c.Dir); errors.Is(err, config.ErrNoCluster) {
		c.Config, err = c.create()
	} else if err == nil {
		c.Config = beforeResizes(c.Config)
		err = c.reclaimPorts()
	}
	if err != nil {
		return err
	}
	if c.Authority, err = c.Config.Authority(); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o700); err != nil {
		return err
	}
	c.addNodes()
	c.NewSpares()
	for _, old := range c.FollowSeats() {
		if r, err := config.LoadReplica(filepath.Dir(c.Replicas[old.Index].Data)); err == nil {
			c.Config = c.Config.WithMoves(r.Group().Index, append(make([]config.Residence, r.Index), r.Residence()))
		}
	}
	if c.Groups, err = admin.OpenGroups(c.Config); err != nil {
		return err
	}
	c.Admin = c.Groups[0]
	return nil
}

func (c *Cluster) create() (config.Cluster, error) {
	o := c.options
	if o.Faults && o.FailureTimeout != 0 {
		return config.Cluster{}, errFaultTiming
	}
	spec := config.Spec{
		Groups:     o.Groups,
		Replicas:   make([]config.ReplicaAddresses, max(1, o.Groups)*cmp.Or(o.Replicas, 5)),
		Edges:      make([]config.EdgeAddresses, cmp.Or(o.Edges, 2)),
		Commands:   o.Commands,
		EdgeNames:  o.EdgeNames,
		Limits:     config.DefaultLimits(),
		DiskBudget: o.DiskBudget,
		DrillOnly:  o.Faults,
	}
	spec.Limits.Sessions = cmp.Or(o.Sessions, spec.Limits.Sessions)
	spec.Limits.Lease.Duration = cmp.Or(o.Lease, spec.Limits.Lease.Duration)
	if o.Limits != nil {
		o.Limits(&spec.Limits)
	}
	for _, addr := range addresses(spec.Replicas, spec.Edges) {
		var err error
		if *addr, err = c.ports.next(); err != nil {
			return config.Cluster{}, err
		}
	}
	if spec.Sites = o.Sites; len(o.Sites) > 0 {
		hosts, err := layout.Deal(o.Sites.Hosts(), o.Sites, max(1, o.Groups), cmp.Or(o.Replicas, 5))
		if err != nil {
			return config.Cluster{}, err
		}
		for place, host := range hosts {
			putOn(host, &spec.Replicas[place])
		}
	}
	for i := range spec.Edges {
		if err := c.ports.addDefaults(&spec.Edges[i]); err != nil {
			return config.Cluster{}, err
		}
	}
	made, err := folders.Create(c.Dir, spec, datadir.FormatAll)
	if err != nil || o.FailureTimeout == 0 {
		return made, err
	}
	return made, setFailureTimeout(made, o.FailureTimeout)
}

var errFaultTiming = errors.New("a cluster that meets faults must keep the default FailureTimeout")

func setFailureTimeout(cluster config.Cluster, timeout time.Duration) error {
	for i := range cluster.Replicas {
		r, err := config.LoadReplica(cluster.ReplicaDir(i))
		if err != nil {
			return err
		}
		r.FailureTimeout = &config.Duration{Duration: timeout}
		if err := r.Save(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) reclaimPorts() error {
	for _, addr := range addresses(c.Config.Replicas, c.Config.Edges) {
		if *addr == "" {
			continue
		}
		if !config.IsLoopback(config.Host(*addr)) {
			return fmt.Errorf("the cluster in %s has a node at %s; only a cluster on loopback can be run as a whole", c.Dir, *addr)
		}
		if err := c.ports.reclaim(*addr); err != nil {
			return fmt.Errorf("the cluster in %s needs a port that is taken, perhaps by one of its own nodes that still runs: %w", c.Dir, err)
		}
	}
	for _, addr := range defaults(c.Config.Edges...) {
		if addr != "" {
			_ = c.ports.reclaim(addr) // an edge starts without that port, and says so
		}
	}
	return nil
}

func addresses(replicas []config.ReplicaAddresses, edges []config.EdgeAddresses) (all []*string) {
	for i := range replicas {
		r := &replicas[i]
		all = append(all, &r.Peer, &r.Link, &r.Admin, &r.Metrics)
	}
	for i := range edges {
		e := &edges[i]
		all = append(all, &e.Binary, &e.HTTPS, &e.Metrics)
	}
	return all
}

func (c *Cluster) addNodes() {
	for place := range c.Config.Replicas {
		c.Replicas = append(c.Replicas, c.newReplica(c.Config, place))
	}
	for i := range c.Config.Edges {
		cores := min(coresForANode(), max(2, runtime.GOMAXPROCS(0)/len(c.Config.Edges)))
		c.Edges = append(c.Edges, c.newNode("edge", c.Config.EdgeDir(i), cores))
	}
	if c.options.Signer {
		c.Signer = &Node{
			Name: "signer", Dir: c.Dir, Log: filepath.Join(c.Dir, "logs", "signer.log"),
			Command: []string{c.options.Binary, "signer", "--dir", c.Dir}, cluster: c,
		}
	}
}

// coresForANode returns fewer than all. Nodes that each take every core for their own
// spend their time waking threads, and each one's collector crowds out all the others.
func coresForANode() int {
	cores := runtime.GOMAXPROCS(0)
	return min(cores, max(4, cores/5))
}

func (c *Cluster) newReplica(file config.Cluster, place int) *Replica {
	return &Replica{Node: c.newNode("replica", file.ReplicaDir(place), coresForANode()), Index: place, Data: file.DataDir(place), Peer: file.Replicas[place].Peer}
}

func (c *Cluster) newNode(subcommand, dir string, cores int) *Node {
	if c.options.Faults {
		subcommand = InjectedPrefix + subcommand
	}
	name := filepath.Base(dir)
	return &Node{
		Name: name, Dir: dir, Log: filepath.Join(c.Dir, "logs", name+".log"),
		Command: []string{c.options.Binary, subcommand, "--dir", dir},
		cluster: c, injected: c.options.Faults, defaults: []string{fmt.Sprint("GOMAXPROCS=", cores)},
	}
}

func (c *Cluster) nodes() (all []*Node) {
	for _, r := range c.Replicas {
		all = append(all, r.Node)
	}
	if c.Signer != nil {
		all = append(all, c.Signer)
	}
	return append(all, c.Edges...)
}

// Group returns the replicas of one group.
func (c *Cluster) Group(index int) []*Replica {
	return slices.Clip(c.Replicas[c.Config.Place(index, 0):c.Config.Place(index+1, 0)])
}

// scratch holds copies of disks.
func (c *Cluster) scratch() string { return filepath.Join(c.Dir, "disk-copies") }

// Gateways lists the edges' addresses for the binary protocol.
func (c *Cluster) Gateways() []string { return c.Config.BinaryAddresses() }

// HTTP lists the edges' HTTPS URLs.
func (c *Cluster) HTTP() []string { return c.Config.HTTPSURLs() }

func (c *Cluster) crashed(crash Crash) {
	c.crashesMu.Lock()
	defer c.crashesMu.Unlock()
	c.crashes = append(c.crashes, crash)
	if c.options.OnCrash != nil {
		c.options.OnCrash(crash)
	}
}

// Crashes lists the processes that have ended without being asked to.
func (c *Cluster) Crashes() []Crash {
	c.crashesMu.Lock()
	defer c.crashesMu.Unlock()
	return slices.Clone(c.crashes)
}

// EachReplica runs do on all replicas at once.
func (c *Cluster) EachReplica(do func(*Replica) error) error { return Each(c.Replicas, do) }

// Close stops the edges and then the replicas, and removes a temporary folder.
func (c *Cluster) Close() error {
	if c.closed.Swap(true) {
		return nil
	}
	temporary := c.options.Dir == ""
	stop := (*Node).Stop
	if temporary {
		stop = (*Node).Kill
	}
	c.Groups.Close()
	all := append(c.nodes(), c.others.nodes()...)
	err := errors.Join(Each(c.Edges, stop), Each(all, stop))
	for _, n := range all {
		n.mu.Lock()
		n.control.close()
		n.mu.Unlock()
	}
	c.ports.release()
	if c.lock == nil {
		return err
	}
	if temporary {
		err = errors.Join(err, os.RemoveAll(c.Dir))
	} else if c.copied.Load() {
		err = errors.Join(err, os.RemoveAll(c.scratch()))
	}
	return errors.Join(err, c.lock.Close())
}

// Each runs do on all items at once, and joins the errors.
func Each[T any](items []T, do func(T) error) error {
	errs := make([]error, len(items))
	var wg sync.WaitGroup
	for i, item := range items {
		wg.Go(func() { errs[i] = do(item) })
	}
	wg.Wait()
	return errors.Join(errs...)
}
