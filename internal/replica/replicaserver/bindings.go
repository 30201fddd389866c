package replicaserver

import (
	"context"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func (b backend) Bind(ctx context.Context, list []broker.Binding) ([]bool, error) {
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
		if b.node.Format() < wire.Format6 || b.config.Group().Index != 0 {
			return admin.ErrNoBindings
		}
		return b.check(admin.Change{})
	}
	if _, err := b.commit(ctx, check, commands, count); err != nil {
		return nil, err
	}
	return served(b, judge)
}
