package replicaserver

import (
	"context"
	"encoding/json"
	"errors"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/broker"
)

// bind commits those of an order's bindings that are new, and reports for each whether another device has its name.
func (b backend) bind(ctx context.Context, order *pki.Order) ([]bool, error) {
	var list []broker.Binding
	if !b.config.Credential.Current().Obeys(order) {
		return nil, errors.New("the cluster's authority has not signed these bindings")
	} else if err := json.Unmarshal(order.Text, &list); err != nil {
		return nil, err
	}
	var commands []byte
	var count int
	judge := func(state *broker.Broker) []bool {
		commands, count = nil, 0
		verdicts := make([]bool, len(list))
		for i, n := range list {
			own, taken := state.Bound(n)
			if verdicts[i] = taken; !own && !taken {
				commands, count = broker.AppendBind(commands, n), count+1
			}
		}
		return verdicts
	}
	if taken, err := served(b, judge); err != nil || count == 0 {
		return taken, err
	}
	check := func() error {
		if b.config.Group().Index != 0 {
			return errors.New("only group 0 keeps bindings")
		}
		return b.check(admin.Change{})
	}
	if _, err := b.commit(ctx, check, commands, count); err != nil {
		return nil, err
	}
	return served(b, judge)
}
