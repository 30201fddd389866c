package revoking

import (
	"context"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// rolesInUse asks the cluster what it has seen the names do: a gateway has had a
// session or owns a position, and a consumer owns one. A consumer without one leaves no trace.
// The Timeout bounds each question.
func (r Revoker) rolesInUse(ctx context.Context, names []string) (map[string][]pki.Role, error) {
	if len(names) == 0 {
		return nil, nil
	}
	first, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	consumers, err := admin.AskGroups(r.Groups, func(c *admin.Client) ([]admin.Consumer, error) { return c.ConsumersOf(first, "", "") })
	if err != nil {
		return nil, err
	}
	primaries, err := admin.AskGroups(r.Groups, func(c *admin.Client) (*int, error) {
		primary, err := c.Primary(first)
		return &primary.Index, err
	})
	if err != nil {
		return nil, err
	}
	roles := make(map[string][]pki.Role)
	note := func(name string, role pki.Role) {
		if !slices.Contains(roles[name], role) {
			roles[name] = append(roles[name], role)
		}
	}
	for _, c := range slices.Concat(consumers...) {
		if c.Gateway {
			note(c.Owner, pki.RoleGateway)
		} else {
			note(c.Owner, pki.RoleConsumer)
		}
	}
	err = r.Groups.InspectEach(ctx, primaries, names, func(name string, seen admin.Credential) {
		if seen.HasRegistered() {
			note(name, pki.RoleGateway)
		}
	})
	return roles, err
}

// IsRecorded reports whether the cluster's folder knows of a credential with this name.
func IsRecorded(cluster config.Cluster, name string, register registry.Register) bool {
	return len(register.Grants[name]) > 0 || slices.Contains(folders.Members(cluster), name)
}
