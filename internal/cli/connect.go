package cli

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Access holds the flags with which publish and consume reach a cluster.
type Access struct {
	dir         string
	edges       []string
	ReachWithin time.Duration
	WritesTo    string // the topic, for a credential that is issued on the spot
	KeepsOrder  bool   // that credential's group follows from the topic, so that one run's records come after the last one's
}

// AddFlags adds --dir, --edges and --timeout.
func (a *Access) AddFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&a.dir, "dir", os.Getenv(DirVariable),
		"the cluster's folder, which names its edges and can issue a credential; $"+DirVariable+" sets the default")
	cmd.Flags().StringSliceVar(&a.edges, "edges", nil, "the edges' binary listeners, as host:port,host:port")
	cmd.Flags().DurationVar(&a.ReachWithin, "timeout", 10*time.Second, "how long to try to reach the cluster")
}

// Addresses returns those of the edges' binary listeners, from --edges or else from the folder.
func (a *Access) Addresses() ([]string, error) {
	switch {
	case a.ReachWithin <= 0:
		return nil, fmt.Errorf("--timeout is %v, and must be above 0", a.ReachWithin)
	case len(a.edges) > 0:
		return checkEdges(a.edges)
	case a.dir == "":
		return nil, errors.New("say where the cluster is, with --dir or --edges")
	}
	cluster, err := config.LoadCluster(a.dir)
	if err != nil {
		return nil, err
	}
	return cluster.BinaryAddresses(), nil
}

// checkEdges trims the addresses of --edges, and refuses one that could never be dialled.
func checkEdges(given []string) (edges []string, err error) {
	for _, edge := range given {
		edge = strings.TrimSpace(edge)
		if _, _, err := net.SplitHostPort(edge); err != nil {
			return nil, fmt.Errorf("--edges has %q; give host:port of an edge's binary port, such as edge1:7500 (%w)", edge, err)
		}
		edges = append(edges, edge)
	}
	return edges, nil
}

// CredentialFrom reads file or, if there is none, has the folder's authority issue
// a credential that is kept only in memory. It has every topic, unless some are given.
func (a *Access) CredentialFrom(file, name string, role pki.Role, topics ...string) (*client.Credential, error) {
	if file != "" {
		return client.LoadCredential(file)
	}
	if a.dir == "" {
		return nil, fmt.Errorf("--credential is needed without --dir; make one with: harrowgate credential issue NAME --role %s --topics PREFIX", role)
	}
	cluster, err := config.LoadCluster(a.dir)
	if err != nil {
		return nil, err
	}
	authority, err := cluster.Authority()
	if err != nil {
		return nil, fmt.Errorf("no --credential was given, and none can be issued: %w", err)
	}
	if cluster = cluster.AfterSplitting(); cluster.IsCommand(a.WritesTo) {
		name += wire.GroupSuffix + "0"
	} else if a.KeepsOrder { // with one group too, since a split would otherwise serve half of the earlier runs' records from the new group
		name += fmt.Sprint(wire.GroupSuffix, wire.GroupOf(a.WritesTo, cluster.GroupMap().Roots))
	}
	now := uint64(time.Now().UnixNano()) // it outlives any earlier revocation of its name
	issued, err := authority.Issue(pki.Identity{Name: name, Role: role, Topics: topics, Issued: now, Precedents: wire.NewPrecedents(now), Transient: true})
	if err != nil {
		return nil, err
	}
	credential, err := client.ParseCredential(issued.PEM())
	if err == nil {
		followAuthority(cluster, authority, issued.Identity, credential)
	}
	return credential, err
}

// authorityPeriod is how often a command with a credential from its folder looks for a rotation.
const authorityPeriod = 2 * time.Second

// followAuthority issues such a credential again whenever the folder's authority has changed, until the process ends.
func followAuthority(cluster config.Cluster, issuer *pki.Authority, id pki.Identity, credential *client.Credential) {
	time.AfterFunc(authorityPeriod, func() {
		if authority, err := cluster.Authority(); err == nil && !bytes.Equal(authority.PEM(), issuer.PEM()) {
			// It keeps its time of issue, so that a revocation still covers it.
			next, err := authority.Issue(pki.Identity{Name: id.Name, Role: id.Role, Topics: id.Topics, Issued: id.Issued, Precedents: id.Precedents, Transient: true})
			if err == nil && credential.Replace(next.PEM()) == nil {
				issuer = authority
			}
		}
		followAuthority(cluster, issuer, id, credential)
	})
}
