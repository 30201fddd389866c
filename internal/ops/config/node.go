package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"corvale.example/harrowgate/internal/proto/pki"
)

// Replica is one replica's folder.
type Replica struct {
	Format     int              `toml:"format"`
	Cluster    ID               `toml:"cluster"`
	Index      int              `toml:"index"`
	Peers      []string         `toml:"peers,multiline" comment:"Every replica's peer address, by index."`
	Former     []string         `toml:"former,multiline,omitempty" comment:"Where those that were told to move may still be."`
	DiskBudget Size             `toml:"disk_budget" comment:"Most that data/ may hold. Near it, new writes are told to retry later."`
	Listen     ReplicaAddresses `toml:"listen" comment:"Metrics are plain HTTP with no authentication."`
	Limits     Limits           `toml:"initial_limits" comment:"Read only when the cluster first starts. Afterwards use: harrowgate limits"`
	Moved      *Moved           `toml:"moved,omitempty" comment:"This replica tells the other nodes that it is now here."`

	TableMemory Size    `toml:"table_memory,omitempty" comment:"Most memory that the tables may grow to."`
	Forked      *Forked `toml:"forked,omitempty" comment:"This replica first copies the log from other replicas."`
	Seat        *Seat   `toml:"seat,omitempty" comment:"Its group has rebuilt this replica on a spare."`

	FailureTimeout *Duration `toml:"failure_timeout,omitempty" comment:"How long the primary may be silent or slow before another takes its place."`

	Dir        string          `toml:"-"`
	Credential *pki.Credential `toml:"-"`
	Made       Made            `toml:"-"`
}

// The bounds of failure_timeout. The lower one is its default.
const (
	MinFailureTimeout = 150 * time.Millisecond
	MaxFailureTimeout = 10 * time.Second
)

// Silence returns failure_timeout, or its default.
func (r Replica) Silence() time.Duration {
	if r.FailureTimeout == nil {
		return MinFailureTimeout
	}
	return r.FailureTimeout.Duration
}

// LoadReplica reads and checks the replica's folder dir.
func LoadReplica(dir string) (Replica, error) {
	r := Replica{Dir: dir}
	credential, err := loadNode(dir, pki.RoleReplica, &r)
	if err != nil {
		return Replica{}, err
	}
	if r.Credential, err = r.seated(credential); err != nil {
		return Replica{}, err
	}
	if r.Made, err = ReadMade(dir, r.Cluster); err != nil {
		return Replica{}, err
	}
	return r, checkCredential(dir, r.Credential, r.Cluster, pki.ReplicaNameIn(r.Group(), r.Index))
}

// DataDir is the folder that holds the replica's log and checkpoint.
func (r Replica) DataDir() string { return filepath.Join(r.Dir, DataFolder) }

// Save rewrites the replica's node.toml.
func (r Replica) Save() error { return save(filepath.Join(r.Dir, NodeFile), r) }

// Validate reports everything that is wrong with r.
func (r Replica) Validate() error {
	return errors.Join(
		checkReplicaCount(len(r.Peers)),
		r.Forked.validate(),
		checkDial("peers", r.Peers),
		checkFormer(r.Former, r.Peers),
		within("index", r.Index, 0, len(r.Peers)-1),
		checkDiskBudget(r.DiskBudget),
		within("table_memory", r.TableMemory, 0, 1<<20*GiB),
		within("failure_timeout", r.Silence(), MinFailureTimeout, MaxFailureTimeout),
		r.Listen.validate("listen"),
		r.Limits.Validate(),
	)
}

// Edge is one edge's folder.
type Edge struct {
	Format    int           `toml:"format"`
	Cluster   ID            `toml:"cluster"`
	Index     int           `toml:"index"`
	Groups    []ID          `toml:"groups,multiline,omitempty" comment:"Each group's history. The replicas below are listed group by group."`
	Replicas  []string      `toml:"replicas,multiline" comment:"Every replica's link address, by index."`
	Former    []string      `toml:"former,multiline,omitempty" comment:"Where those that were told to move may still be."`
	Commands  []string      `toml:"commands,omitempty" comment:"The prefixes that gateways may follow. Only the first group takes writes to them."`
	TicketKey TicketKey     `toml:"ticket_key" comment:"Secret. The same on every edge, so that tickets and TLS sessions work at any of them."`
	Splits    []Split       `toml:"split,omitempty"`
	Resized   Resizes       `toml:"resized,omitempty"`
	Listen    EdgeAddresses `toml:"listen" comment:"Metrics are plain HTTP with no authentication."`

	Dir        string          `toml:"-"`
	Credential *pki.Credential `toml:"-"`
	Made       Made            `toml:"-"`
}

// LoadEdge reads and checks the edge's folder dir.
func LoadEdge(dir string) (Edge, error) {
	e := Edge{Dir: dir}
	credential, err := loadNode(dir, pki.RoleEdge, &e)
	if err != nil {
		return Edge{}, err
	}
	e.Credential = credential
	if e.Made, err = ReadMade(dir, e.Cluster); err != nil {
		return Edge{}, err
	}
	return e, checkCredential(dir, credential, e.Cluster, pki.EdgeName(e.Index))
}

// Save rewrites the edge's node.toml.
func (e Edge) Save() error { return save(filepath.Join(e.Dir, NodeFile), e) }

// Validate reports everything that is wrong with e.
func (e Edge) Validate() error {
	var noKey error
	if e.TicketKey == (TicketKey{}) {
		noKey = errors.New("ticket_key is missing")
	}
	return errors.Join(checkGroups(e.Groups, e.Resized, len(e.Replicas)), e.GroupMap().Validate(), checkFormer(e.Former, e.Replicas), checkDial("replicas", e.Replicas),
		e.Listen.validate("listen"), noKey)
}

func loadNode(dir string, role pki.Role, into validator) (*pki.Credential, error) {
	credential, err := pki.Load(filepath.Join(dir, CredentialFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: give one of the %s-N folders that \"harrowgate init\" made", dir, CredentialFile, role)
	}
	if err != nil {
		return nil, err
	}
	if credential.Role != role && (credential.Role != pki.RoleSpare || role != pki.RoleReplica) {
		return nil, fmt.Errorf("%s is the folder of %s, whose role is %s, not %s", dir, credential.Name, credential.Role, role)
	}
	return credential, load(filepath.Join(dir, NodeFile), into)
}

func checkCredential(dir string, c *pki.Credential, cluster ID, name string) error {
	if c.Cluster != cluster || c.Name != name {
		return fmt.Errorf("%s: %s is for %s of cluster %v, but %s is for %s of cluster %v",
			dir, NodeFile, name, cluster, CredentialFile, c.Name, ID(c.Cluster))
	}
	return nil
}

// BudgetBeside returns the disk budget in the node.toml beside a data folder, or 0 if none can be read.
func BudgetBeside(data string) Size {
	var r Replica
	if load(filepath.Join(data, "..", NodeFile), &r) != nil {
		return 0
	}
	return r.DiskBudget
}

// Read fills r from the node.toml in a folder, which need have no credential.
func (r *Replica) Read(dir string) error { return load(filepath.Join(dir, NodeFile), r) }

// Read is Replica.Read.
func (e *Edge) Read(dir string) error { return load(filepath.Join(dir, NodeFile), e) }

// Edit reads the node.toml in r.Dir, if there is one, and saves what change does to r.
func (r *Replica) Edit(change func()) error { return rewrite(r.Dir, r, change) }

// Edit is Replica.Edit.
func (e *Edge) Edit(change func()) error { return rewrite(e.Dir, e, change) }

func rewrite(dir string, node validator, change func()) error {
	file := filepath.Join(dir, NodeFile)
	if err := load(file, node); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	before, _ := toml.Marshal(node)
	change()
	if after, _ := toml.Marshal(node); bytes.Equal(before, after) {
		return nil // saving would drop the operator's comments
	}
	return save(file, node)
}

// SetEdgesToTell sets what EdgesToTell returns.
func (r Replica) SetEdgesToTell(addresses []string) error {
	return WritePrivate(filepath.Join(r.Dir, edgesFile), []byte(strings.Join(addresses, "\n")+"\n"))
}
