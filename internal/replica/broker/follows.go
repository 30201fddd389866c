package broker

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
)

// A gateway that was issued the right to follow a prefix is a reader of that prefix
// from then on, even if it has never connected. Until it has a named position over a
// topic, it counts as having read none of that topic. So an auditor of the same
// records cannot release them.
//
// Certificates are issued without the cluster, so the cluster is told of them
// afterwards, from the authority's register, by this command:
//
//	| from 8 | to: size 8, hash 8 | followers |
//
//	follower: | issued 8 | name length 1 | name | count 1 | (prefix length 1 | prefix)... |
const kindFollow = wire.KindBroker + 24

const followHeadSize = 24

// ErrTooManyFollowers is why a follow command was carried out only in part.
var ErrTooManyFollowers = errors.New("the cluster knows of as many gateways that follow a prefix as it may")

// A Follower is what a gateway's newest certificate lets it follow.
type Follower struct {
	Name     string
	Issued   uint64   // Unix nanoseconds
	Prefixes []string // never changed in place
}

// A RegisterMark says how much of the register the cluster has been told of. The
// broker only stores it.
type RegisterMark struct{ Size, Hash uint64 }

// Unsure says that the list of gateways may be incomplete, because version 0.4.0 found the group to be restored.
// From format 4 on, records are then kept even after they have been read. Format 5 turns it into Lineage.Unfinished.
var Unsure = RegisterMark{Hash: 1}

// A hold is a gateway's claim on the prefixes that it follows.
type hold struct {
	Follower
	// since is when it last began to wait for a position. Every later record of its prefixes
	// is owed to its first one. It counts only from format 4 on, which sets it anew.
	since wire.Commit
}

type follows struct {
	pool   flat.Pool[hold] // none is ever removed, so that a late command cannot bring back its prefixes
	byName map[string]flat.Ref
	byKey  map[wire.Key]flat.Ref // for revocations that come from another group, without names
	told   RegisterMark

	// waiting has the followed prefixes that some gateway has no position over.
	waiting map[string]*waiting
	lengths [wire.MaxTopic + 1]int32 // how many of those prefixes have each length
}

func (s *follows) len() int { return len(s.byName) }

// AppendFollow appends the command that tells of the followers in the register from
// one size up to a mark. It needs format 3.
func AppendFollow(dst []byte, from uint64, to RegisterMark, followers []Follower) []byte {
	body := le.AppendUint64(le.AppendUint64(le.AppendUint64(nil, from), to.Size), to.Hash)
	for _, f := range followers {
		body = append(wire.AppendText(le.AppendUint64(body, f.Issued), f.Name), byte(len(f.Prefixes)))
		for _, prefix := range f.Prefixes {
			body = wire.AppendText(body, prefix)
		}
	}
	return (&wire.Command{Kind: kindFollow, Body: body}).Append(dst)
}

// follow runs a follow command.
func (b *Broker) follow(body []byte) error {
	c := wire.NewCursor(body)
	from, to := c.U64(), RegisterMark{c.U64(), c.U64()}
	for c.Len() > 0 {
		f := Follower{Issued: c.U64(), Name: string(c.Text())}
		for range c.U8() {
			f.Prefixes = append(f.Prefixes, string(c.Text()))
		}
		if c.Short() {
			b.malformed++
			return fmt.Errorf("%w: a follower is cut short", wire.ErrMalformed)
		}
		if b.endsHold(f) {
			f.Prefixes = nil
		}
		if err := b.setFollower(hold{f, b.walk.at}, b.limitOf(capacity.Holds)); err != nil {
			return err
		}
		b.fold(xxh3.HashString(f.Name), f.Issued)
	}
	if from <= b.follows.told.Size {
		b.follows.told = to
	}
	return nil
}

// setFollower records a certificate, unless a newer one of its name is known.
// A hold goes on from when it began, unless the certificate adds a prefix.
func (b *Broker) setFollower(f hold, limit int) error {
	s := &b.follows
	ref := s.byName[f.Name]
	switch {
	case ref != 0 && s.pool.At(ref).Issued > f.Issued:
		return nil
	case ref != 0:
		b.countWaiting(f.Name, -1)
	case s.len() >= limit:
		return ErrTooManyFollowers
	default:
		if s.byName == nil {
			s.byName, s.byKey, s.waiting = map[string]flat.Ref{}, map[wire.Key]flat.Ref{}, map[string]*waiting{}
		}
		ref = s.pool.Alloc()
		s.byName[f.Name], s.byKey[wire.KeyOf(f.Name)], *s.pool.Edit(ref) = ref, ref, f
	}
	h := s.pool.Edit(ref)
	if slices.ContainsFunc(f.Prefixes, func(prefix string) bool { return !slices.Contains(h.Prefixes, prefix) }) {
		h.since = f.since
	}
	h.Follower = f.Follower
	b.countWaiting(f.Name, +1)
	return nil
}

// beginHold notes that a gateway is owed nothing from before the running command.
func (b *Broker) beginHold(gateway string) {
	if ref := b.follows.byName[gateway]; ref != 0 {
		b.follows.pool.Edit(ref).since = b.walk.at
	}
}

// beginAll begins every hold at one commit number.
func (s *follows) beginAll(since wire.Commit) {
	for i := range len(s.byName) {
		s.pool.Edit(flat.Ref(i + 1)).since = since
	}
}

// heldSince returns the commit number after which a prefix's records have been held for
// a gateway and cannot have been read by it, or 0 if there is none.
func (b *Broker) heldSince(gateway, prefix string) wire.Commit {
	ref := b.follows.byName[gateway]
	overlaps := func(position string) bool {
		return strings.HasPrefix(prefix, position) || strings.HasPrefix(position, prefix)
	}
	if b.format < wire.Format4 || ref == 0 || slices.ContainsFunc(b.consumers.prefixesOf(gateway), overlaps) {
		return 0
	}
	h := b.follows.pool.At(ref)
	if !slices.ContainsFunc(h.Prefixes, func(followed string) bool { return strings.HasPrefix(prefix, followed) }) {
		return 0
	}
	return h.since
}

// revokeFollower ends a gateway's holds if its newest certificate is now revoked.
func (b *Broker) revokeFollower(name []byte, issuedBefore uint64) {
	s := &b.follows
	if ref := s.byName[string(name)]; ref != 0 && s.pool.At(ref).Issued < issuedBefore {
		b.countWaiting(string(name), -1)
		s.pool.Edit(ref).Prefixes = nil
	}
}

// countWaiting adds a gateway to the counts, or with -1 takes it out. It is taken
// out before its prefixes or its positions change, and added again afterwards.
func (b *Broker) countWaiting(gateway string, sign int) {
	s := &b.follows
	ref := s.byName[gateway]
	if ref == 0 {
		return
	}
	positions := b.consumers.scopesOf(gateway)
	for _, prefix := range s.pool.At(ref).Prefixes {
		if slices.ContainsFunc(positions, func(position scope) bool { return position.coversAll(prefix) }) {
			continue
		}
		w := s.waiting[prefix]
		if w == nil {
			w = new(waiting)
			s.waiting[prefix] = w
			s.lengths[len(prefix)]++
		}
		w.count(prefix, positions, sign)
		if w.gateways == 0 {
			delete(s.waiting, prefix)
			s.lengths[len(prefix)]--
		}
	}
}

// holding returns a followed prefix of a topic if one of its gateways has no position over that topic, or else nil.
func (s *follows) holding(topic []byte, format wire.Format) (prefix []byte) {
	if len(s.waiting) == 0 {
		return nil
	}
	for length, count := range s.lengths[:len(topic)+1] {
		if count == 0 {
			continue
		}
		if w := s.waiting[string(topic[:length])]; w != nil && !w.allRead(topic, format) {
			return topic[:length]
		}
	}
	return nil
}

// followed returns a prefix that a gateway follows and that takes in the given one, or nil.
func (s *follows) followed(gateway, prefix string) *string {
	if ref := s.byName[gateway]; ref != 0 {
		for _, followed := range s.pool.At(ref).Prefixes {
			if strings.HasPrefix(prefix, followed) {
				return &followed
			}
		}
	}
	return nil
}

// | told: size | hash 8 | (name | issued | prefixes | since, from format 4 on)..., in the order of their first telling |
var followsSection = section{
	name: "follows", since: wire.Format3,
	capture: func(b *Broker) image {
		if len(b.follows.byName) == 0 && b.follows.told == (RegisterMark{}) {
			return image{}
		}
		view, count, told, format := b.follows.pool.Freeze(), len(b.follows.byName), b.follows.told, b.format
		return image{release: view.Release, write: func(e *flat.Encoder) {
			e.Uint(told.Size)
			e.Word(told.Hash)
			e.Uint(uint64(count))
			for i := range count {
				f := view.At(flat.Ref(i + 1))
				e.Bytes([]byte(f.Name))
				e.Uints(f.Issued, uint64(len(f.Prefixes)))
				for _, prefix := range f.Prefixes {
					e.Bytes([]byte(prefix))
				}
				if format >= wire.Format4 {
					e.Uint(uint64(f.since))
				}
			}
		}}
	},
	load: func(b *Broker, d *flat.Decoder) {
		b.follows.told = RegisterMark{d.Uint(), d.Word()}
		for range d.List("followers", capacity.MaxGateways) {
			f := Follower{Name: string(text(d)), Issued: d.Uint()}
			for range d.List("followed prefixes", 255) {
				f.Prefixes = append(f.Prefixes, string(text(d)))
			}
			var since wire.Commit
			if b.format >= wire.Format4 {
				since = wire.Commit(d.Uint())
			}
			if err := b.setFollower(hold{f, since}, capacity.MaxGateways); err != nil {
				d.Fail("%w", err)
			}
		}
	},
}
