package main

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

const parallelQuestions = 8

// rolesInUse asks the cluster what it has seen the names do: a gateway has had a
// session or owns a position, and a consumer owns one. A consumer without one leaves no trace.
// The operator's timeout bounds each question.
func (op *operator) rolesInUse(ctx context.Context, names []string) (map[string][]pki.Role, error) {
	if len(names) == 0 {
		return nil, nil
	}
	first, cancel := context.WithTimeout(ctx, op.timeout)
	defer cancel()
	consumers, err := op.consumers(first, "", "")
	if err != nil {
		return nil, err
	}
	primaries, err := eachGroup(op, func(op *operator) (*int, error) {
		primary, err := op.client.Primary(first)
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
	for _, c := range consumers {
		if c.Gateway {
			note(c.Owner, pki.RoleGateway)
		} else {
			note(c.Owner, pki.RoleConsumer)
		}
	}
	err = op.inspectEach(ctx, primaries, names, func(name string, seen admin.Credential) {
		if hasRegistered(seen) {
			note(name, pki.RoleGateway)
		}
	})
	return roles, err
}

// inspectEach asks about many names at once, each at the primary of its group if there is
// one, and calls visit for one at a time.
func (op *operator) inspectEach(ctx context.Context, primaries []*int, names []string, visit func(string, admin.Credential)) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelQuestions)
	for _, name := range names {
		own := op.groups.Of(name)
		primary := primaries[own.Group.Index]
		if primary == nil {
			continue
		}
		group.Go(func() error {
			seen, err := own.InspectAt(ctx, *primary, name)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				visit(name, seen)
			}
			return err
		})
	}
	return group.Wait()
}

// isRecorded reports whether the cluster's folder knows of a credential with this name.
func (op *operator) isRecorded(name string, register config.Register) bool {
	return len(register.Grants[name]) > 0 || slices.Contains(op.cluster.Members(), name)
}

func hasRegistered(c admin.Credential) bool {
	return c.Session != nil || len(c.Receipts) > 0 || c.LastEnded != 0 || c.MQTT
}
