package replicaserver

import (
	"cmp"
	"context"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/replica/broker"
)

func (b backend) Holders(_ context.Context, query admin.HolderQuery) (admin.Holders, error) {
	all, err := served(b, (*broker.Broker).Holders)
	if err != nil {
		return admin.Holders{}, err
	}
	idle := []admin.Holder{}
	for h := range all {
		if h.Idle.Milliseconds() >= query.IdleMS {
			idle = append(idle, admin.Holder{
				Name: h.Name, Session: uint64(h.Session), AppliedThrough: uint64(h.Watermark),
				IdleMS: h.Idle.Milliseconds(), SilentMS: h.Silent.Milliseconds(), Lapsed: h.Lapsed,
			})
		}
	}
	slices.SortFunc(idle, func(a, b admin.Holder) int {
		return cmp.Or(cmp.Compare(b.IdleMS, a.IdleMS), cmp.Compare(a.Session, b.Session))
	})
	return admin.Holders{Count: len(idle), Holders: idle[:min(len(idle), query.Limit)]}, nil
}
