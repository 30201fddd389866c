package offsets

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxRefusals bounds those that a share remembers. One more joins the two oldest into one that no connection can end.
const MaxRefusals = 16

// A Refusal is a fetch of the group's credential that was told of a loss, and whose connection has yet to come back to that.
// Its client may be one of the group's members, and may go on at the partition's end if it loses that connection.
type Refusal struct {
	Connection uint64
	After      wire.Commit // where the client stood
	Jump       wire.Commit // the lowest number beyond that and the position at which a read has begun since, or 0
	Reset      bool        // a member has answered it by committing the name of one end
}

// Refusals are those of one share, oldest first. There are none before format 6. The methods return changed copies.
type Refusals []Refusal

// Add returns them with a new one. A connection that had one is taken to have stood at the lower of the two.
func (rs Refusals) Add(connection uint64, after wire.Commit) Refusals {
	next := Refusal{Connection: connection, After: after}
	if had, found := rs.Find(connection); found {
		next = next.join(had)
	}
	if rs = rs.Without(connection); len(rs) == MaxRefusals {
		rs[1] = Refusal{After: rs[0].After, Jump: rs[0].Jump}.join(rs[1])
		rs = rs[1:]
	}
	return append(rs, next)
}

func (r Refusal) join(other Refusal) Refusal {
	r.After = min(r.After, other.After)
	if r.Jump == 0 || other.Jump != 0 && other.Jump < r.Jump {
		r.Jump = other.Jump
	}
	return r
}

// Find returns a connection's.
func (rs Refusals) Find(connection uint64) (_ Refusal, found bool) {
	for _, r := range rs {
		if r.Connection == connection {
			return r, true
		}
	}
	return Refusal{}, false
}

// Without returns all but a connection's.
func (rs Refusals) Without(connection uint64) Refusals {
	return slices.DeleteFunc(slices.Clone(rs), func(r Refusal) bool { return r.Connection == connection })
}

// Begin returns them after a read has begun at a number beyond the position.
func (rs Refusals) Begin(after wire.Commit) Refusals {
	rs = slices.Clone(rs)
	for i, r := range rs {
		if after > r.After {
			rs[i] = r.join(Refusal{After: r.After, Jump: after})
		}
	}
	return rs
}

// Jumped reports whether a commit may be that of a refused client which has skipped records.
func (rs Refusals) Jumped(through wire.Commit) bool {
	return slices.ContainsFunc(rs, func(r Refusal) bool { return r.Jump != 0 && r.Jump <= through })
}

// Passed reports whether a commit goes beyond where a refused client stood.
func (rs Refusals) Passed(through wire.Commit) bool {
	return slices.ContainsFunc(rs, func(r Refusal) bool { return r.After < through })
}

// Reset marks those that stood from one number through another, and reports whether there are any.
func (rs Refusals) Reset(from, through wire.Commit) (_ Refusals, found bool) {
	rs = slices.Clone(rs)
	for i, r := range rs {
		if from <= r.After && r.After <= through {
			rs[i].Reset, found = true, true
		}
	}
	return rs, found
}

func (rs Refusals) encode(e *flat.Encoder) {
	e.Uint(uint64(len(rs)))
	for _, r := range rs {
		e.Uints(r.Connection, uint64(r.After), uint64(r.Jump), uint64(wire.Flag(r.Reset, 1)))
	}
}

func decodeRefusals(d *flat.Decoder, number func() wire.Commit) (rs Refusals) {
	for range d.List("refused fetches", MaxRefusals) {
		rs = append(rs, Refusal{d.Uint(), number(), number(), d.AtMost("whether a refused fetch was reset", 1) == 1})
	}
	return rs
}
