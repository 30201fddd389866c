package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxRevocations bounds the revocations that a cluster ever commits.
const MaxRevocations = 1 << 20

// A Revocation refuses the certificates of Name that were issued before a time.
type Revocation struct {
	wire.Revocation
	Name string
}

type revocations struct {
	list   []Revocation // only ever appended to
	latest map[wire.Key]uint64
}

func (r *revocations) add(v Revocation) {
	if r.latest == nil {
		r.latest = make(map[wire.Key]uint64)
	}
	r.list, r.latest[v.Key] = append(r.list, v), v.IssuedBefore
}

func (b *Broker) revoke(v Revocation) error {
	switch {
	case v.IssuedBefore <= b.revocations.latest[v.Key]:
	case len(b.revocations.list) == MaxRevocations:
		return ErrTooManyRevocations
	default:
		b.revocations.add(v)
		b.fold(flat.Hash(&v.Key), v.IssuedBefore)
	}
	return nil
}

// Revocations returns every revocation in commit order, in constant time. A
// later one for the same name has a later time. The list only grows, and the
// slice is never changed, so it may be handed to any goroutine.
func (b *Broker) Revocations() []Revocation { return slices.Clip(b.revocations.list) }
