package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A member is a holder of one of the credentials kept in the cluster's folder.
type member struct {
	name  string
	role  pki.Role
	host  string
	group wire.Group // of a replica
}

func (c Cluster) members() []member {
	members := []member{{name: pki.AdminName, role: pki.RoleAdmin}}
	for i, r := range c.Replicas {
		group, _ := c.Seat(i)
		members = append(members, member{c.ReplicaName(i), pki.RoleReplica, Host(r.Admin), group})
	}
	for i, e := range c.Edges {
		members = append(members, member{name: c.EdgeName(i), role: pki.RoleEdge, host: Host(e.HTTPS)})
	}
	return members
}

// Members names the operator and every node.
func (c Cluster) Members() []string {
	return collect(c.members(), func(m member) string { return m.name })
}

// CertifiedHosts lists the host names in the nodes' certificates.
func (c Cluster) CertifiedHosts() []string {
	return append(collect(c.members()[1:], func(m member) string { return m.host }), c.EdgeNames...)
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

// Renew gives one of [Cluster.Members] a new key and certificate. The old
// certificate stays valid until it expires or is revoked.
func (c Cluster) Renew(authority *pki.Authority, name string) (*pki.Credential, error) {
	members := c.members()
	at := slices.IndexFunc(members, func(m member) bool { return m.name == name })
	if at < 0 {
		return nil, fmt.Errorf("the cluster has no node %q; it has %v", name, c.Members())
	}
	m := members[at]
	hosts := []string{m.host}
	if IsLoopback(m.host) {
		hosts = slices.Compact([]string{"localhost", m.host, loopback})
	}
	id := pki.Identity{Name: m.name, Role: m.role, Group: m.group}
	if m.role == pki.RoleReplica {
		id.Lineup = c.Resized.Of(m.group.Index).Lineup
	}
	if m.role == pki.RoleEdge {
		hosts = append(hosts, c.EdgeNames...)
		var err error
		if id.Replaces, err = c.Replaces(); err != nil {
			return nil, err
		}
	}
	credential, err := authority.Issue(id, hosts...)
	if err != nil {
		return nil, err
	}
	file := c.CredentialPath(name)
	if err := vfs.MakeDir(filepath.Dir(file)); err != nil {
		return nil, err
	}
	return credential, WritePrivate(file, credential.PEM())
}
