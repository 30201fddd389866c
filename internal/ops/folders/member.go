package folders

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A member is a holder of one of the credentials kept in the cluster's folder.
type member struct {
	name  string
	role  pki.Role
	host  string
	group wire.Group // of a replica
}

func members(c config.Cluster) []member {
	members := []member{{name: pki.AdminName, role: pki.RoleAdmin}}
	for i, r := range c.Replicas {
		group, _ := c.Seat(i)
		members = append(members, member{c.ReplicaName(i), pki.RoleReplica, config.Host(r.Admin), group})
	}
	for i, e := range c.Edges {
		members = append(members, member{name: c.EdgeName(i), role: pki.RoleEdge, host: config.Host(e.HTTPS)})
	}
	return members
}

// Members names the operator and every node.
func Members(c config.Cluster) (names []string) {
	for _, m := range members(c) {
		names = append(names, m.name)
	}
	return names
}

// CertifiedHosts lists the host names in the nodes' certificates.
func CertifiedHosts(c config.Cluster) (hosts []string) {
	for _, m := range members(c)[1:] {
		hosts = append(hosts, m.host)
	}
	return append(hosts, c.EdgeNames...)
}

// dateAfter dates a replica's certificate after its last move or rebuild, which another machine's clock has dated. A later call gives no earlier date.
// If that is far ahead, the certificate has just that date, so that any successor's is later.
func dateAfter(moved uint64, now time.Time) uint64 {
	room := broker.RevocationLead - time.Unix(0, int64(moved)).Sub(now)
	if room <= 0 {
		return moved
	}
	return max(uint64(now.UnixNano()), moved+1+uint64(room.Milliseconds()))
}

// Renew gives one of [Cluster.Members] a new key and certificate. The old
// certificate stays valid until it expires or is revoked.
func Renew(c config.Cluster, authority *pki.Authority, name string) (*pki.Credential, error) {
	return RenewAfter(c, authority, name, ownRevocation(c, name))
}

// RenewAfter is Renew for a name whose certificates are refused before a time. If this machine's clock has not
// reached that time, the certificate has just that date, so that the name's next revocation covers it.
func RenewAfter(c config.Cluster, authority *pki.Authority, name string, revokedBefore uint64) (*pki.Credential, error) {
	members := members(c)
	at := slices.IndexFunc(members, func(m member) bool { return m.name == name })
	if at < 0 {
		return nil, fmt.Errorf("the cluster has no node %q; it has %v", name, Members(c))
	}
	m := members[at]
	hosts := []string{m.host}
	if config.IsLoopback(m.host) {
		hosts = slices.Compact([]string{"localhost", m.host, "127.0.0.1"})
	}
	id := pki.Identity{Name: m.name, Role: m.role, Group: m.group}
	if m.role == pki.RoleReplica {
		id.Lineup = c.Resized.Of(m.group.Index).Lineup
		for _, other := range members {
			if other.role == pki.RoleReplica && other.group == m.group {
				id.Among++
			}
		}
		id.Issued = dateAfter(c.MovedAt[name], time.Now())
	}
	if m.role == pki.RoleEdge {
		hosts = append(hosts, c.EdgeNames...)
		var err error
		if id.Replaces, err = Replaces(c); err != nil {
			return nil, err
		}
	}
	if revokedBefore > max(id.Issued, uint64(time.Now().UnixNano())) {
		id.Issued = revokedBefore
	}
	credential, err := authority.Issue(id, hosts...)
	if err != nil {
		return nil, err
	}
	file := c.CredentialPath(name)
	if err := config.MakeFolder(filepath.Dir(file)); err != nil {
		return nil, err
	}
	return credential, config.WritePrivate(file, credential.PEM())
}
