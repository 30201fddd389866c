package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"corvale.example/harrowgate/internal/proto/pki"
)

// Cluster is the operator's folder, from which every node's folder is made.
// Its addresses are the ones that others dial. Its methods know a replica by its
// place in Replicas, which is its index only in the first group.
type Cluster struct {
	Format     int      `toml:"format"`
	ID         ID       `toml:"id"`
	Origin     *ID      `toml:"origin,omitempty" comment:"This cluster was salvaged. Its authority was made for this one."`
	ListenHost string   `toml:"listen_host" comment:"The IP address that nodes bind. Empty: every interface, or loopback for a loopback host."`
	DiskBudget Size     `toml:"disk_budget"`
	Limits     Limits   `toml:"initial_limits"`
	Groups     []ID     `toml:"groups,multiline,omitempty" comment:"Each group's history. The replicas below are listed group by group."`
	Commands   []string `toml:"commands,omitempty" comment:"The prefixes that gateways may follow. Only the first group takes writes to them."`
	EdgeNames  []string `toml:"edge_names,omitempty" comment:"Further names in every edge's certificate, such as a load balancer's."`
	// These two are 0 in a file of release 0.4.0 or before.
	ReplicasPerGroup int   `toml:"replicas_per_group,omitempty" comment:"As the cluster was made. Editing this file cannot change it."`
	NextEdgeID       int   `toml:"next_edge,omitempty" comment:"Every lower number has been an edge's, and is never given out again."`
	RemovedEdges     []int `toml:"removed_edges,omitempty" comment:"These are shut out for good."`
	FirstPort        int   `toml:"base_port,omitempty" comment:"As the cluster was made. It is recorded at the first resize."`

	Splits    []Split                     `toml:"split,omitempty" comment:"Each made one of the last groups."`
	Splitting *Splitting                  `toml:"splitting,omitempty" comment:"A split that was planned. The replicas say whether it has happened."`
	Resized   Resizes                     `toml:"resized,omitempty"`
	Sites     Sites                       `toml:"sites,omitempty"`
	Replicas  []ReplicaAddresses          `toml:"replica"`
	Edges     []EdgeAddresses             `toml:"edge"`
	Spares    []ReplicaAddresses          `toml:"spare,omitempty" comment:"As this folder last heard of them. Editing this list changes no spare."`
	Former    map[string]ReplicaAddresses `toml:"former,omitempty" comment:"Where replicas were before they were told to move, and are until they have."`
	// MovedAt has the [Residence.Since] of each replica that has moved, so that a copy of this file can tell when it is out of date.
	MovedAt map[string]uint64 `toml:"moved_at,omitempty"`

	Dir string `toml:"-"`
}

// ErrNoCluster is wrapped by [LoadCluster]'s error if the folder holds no cluster.
var ErrNoCluster = errors.New("no cluster")

// LoadCluster reads and checks the cluster.toml in dir.
func LoadCluster(dir string) (Cluster, error) {
	c, err := ReadCluster(filepath.Join(dir, ClusterFile))
	c.Dir = dir // as it was given
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w in %s: it has no %s; give the folder that \"harrowgate init\" or \"harrowgate up\" made", ErrNoCluster, dir, ClusterFile)
	}
	if err != nil {
		return c, err
	}
	return c, c.checkReplicasAsMade()
}

// ReadCluster reads a cluster's file of any name, and does not compare it with the replicas' folders.
func ReadCluster(file string) (Cluster, error) {
	c := Cluster{Dir: filepath.Dir(file)}
	if err := load(file, &c); err != nil {
		return c, err
	}
	if err := c.nameEdges(); err != nil {
		return c, fmt.Errorf("%s: %w", file, err)
	}
	return c, nil
}

// Text returns what Save writes.
func (c Cluster) Text() ([]byte, error) { return toml.Marshal(c.saved()) }

// Save rewrites cluster.toml, and no node's folder.
func (c Cluster) Save() error { return save(filepath.Join(c.Dir, ClusterFile), c.saved()) }

// Validate reports everything that is wrong with c.
func (c Cluster) Validate() error {
	errs := []error{checkGroups(c.Groups, c.Resized, len(c.Replicas)), c.GroupMap().Validate(), checkDiskBudget(c.DiskBudget), c.Limits.Validate(), c.checkEdgeNames()}
	if len(c.Edges) == 0 {
		errs = append(errs, errors.New("a cluster needs at least one edge"))
	}
	if c.ListenHost != "" && net.ParseIP(c.ListenHost) == nil {
		errs = append(errs, fmt.Errorf("listen_host is %q; want an IP address", c.ListenHost))
	}
	for _, name := range c.EdgeNames {
		errs = append(errs, CheckHost(name))
	}
	for i, r := range c.Replicas {
		errs = append(errs, checkMetrics(c.ReplicaName(i)+" metrics", r.Metrics))
	}
	for i, e := range c.Edges {
		errs = append(errs, checkMetrics(c.EdgeName(i)+" metrics", e.Metrics), e.checkOptional(c.EdgeName(i)+" "))
	}
	return errors.Join(append(errs, checkDial("address", c.dialled()))...)
}

// ReplicaDir is the folder of replica index.
func (c Cluster) ReplicaDir(index int) string { return filepath.Join(c.Dir, c.FolderName(index)) }

// DataDir is the data folder of replica index.
func (c Cluster) DataDir(index int) string { return filepath.Join(c.ReplicaDir(index), DataFolder) }

// BinaryAddresses lists where gateways and consumers reach the edges.
func (c Cluster) BinaryAddresses() []string {
	return collect(c.Edges, func(e EdgeAddresses) string { return e.Binary })
}

// HTTPSAddresses lists where the edges serve HTTPS.
func (c Cluster) HTTPSAddresses() []string {
	return collect(c.Edges, func(e EdgeAddresses) string { return e.HTTPS })
}

// KafkaAddresses lists where the edges serve Kafka clients. It has "" for one that does not.
func (c Cluster) KafkaAddresses() []string { return collect(c.Edges, EdgeAddresses.KafkaAddress) }

// MQTTAddresses lists where the edges serve MQTT. It has "" for one that does not.
func (c Cluster) MQTTAddresses() []string { return collect(c.Edges, EdgeAddresses.MQTTAddress) }

// HTTPSURLs lists the edges' base URLs.
func (c Cluster) HTTPSURLs() []string {
	return collect(c.Edges, func(e EdgeAddresses) string { return "https://" + e.HTTPS })
}

// AdminAddresses lists the replicas' admin addresses in one group, by index.
func (c Cluster) AdminAddresses(group int) []string {
	return collect(c.replicasOf(group), func(r ReplicaAddresses) string { return r.Admin })
}

func collect[T, V any](nodes []T, field func(T) V) []V {
	values := make([]V, len(nodes))
	for i, node := range nodes {
		values[i] = field(node)
	}
	return values
}

// AuthorityFile is the path of a file beside the authority's key.
func (c Cluster) AuthorityFile(name string) string {
	return filepath.Join(c.Dir, AuthorityFolder, name)
}

const (
	AuthorityKeyFile  = "private.pem"
	AuthorityCertFile = "certificate.pem"
)

// Authority loads the cluster's authority.
func (c Cluster) Authority() (*pki.Authority, error) {
	file := c.AuthorityFile(AuthorityKeyFile)
	authority, err := pki.LoadAuthority(file)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("this needs the cluster's authority, which this folder lacks, so run it from the folder that has authority/: %w", err)
	} else if err != nil {
		return nil, err
	}
	return authority.For(c.ID), owns(file, authority.Cluster(), c.AuthorityID())
}

// Admin loads the operator's credential. A folder that lacks it, as one restored
// from a backup may, has its authority issue one that is kept only in memory.
func (c Cluster) Admin() (*pki.Credential, error) {
	file := filepath.Join(c.Dir, AdminFile)
	credential, err := pki.Load(file)
	if errors.Is(err, os.ErrNotExist) {
		authority, missing := c.Authority()
		if missing != nil {
			return nil, errors.Join(err, missing)
		}
		return authority.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	}
	if err != nil {
		return nil, err
	}
	return credential, owns(file, credential.Cluster, c.ID)
}

// AuthorityID is what [pki.Credential.Authority] returns for the cluster's credentials.
func (c Cluster) AuthorityID() ID { return *cmp.Or(c.Origin, &c.ID) }

func owns(file string, got, want ID) error {
	if got != want {
		return fmt.Errorf("%s belongs to cluster %v, but %s names cluster %v", file, got, ClusterFile, want)
	}
	return nil
}

// CredentialPath is where the cluster's folder keeps a member's credential.
func (c Cluster) CredentialPath(name string) string {
	if name == pki.AdminName {
		return filepath.Join(c.Dir, AdminFile)
	}
	return filepath.Join(c.Dir, c.folderOf(name), CredentialFile)
}

// folderOf returns the name of a node's folder.
func (c Cluster) folderOf(name string) string {
	for _, r := range c.Resized {
		for index := range r.Size {
			if place := c.Place(r.Group, index); c.ReplicaName(place) == name {
				return c.FolderName(place)
			}
		}
	}
	return name
}
