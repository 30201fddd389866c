package broker

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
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

// MaxFollowers bounds the gateways that have ever been issued a prefix to follow.
const MaxFollowers = 1 << 22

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

type follows struct {
	pool   flat.Pool[Follower] // none is ever removed, so that a late command cannot bring back its prefixes
	byName map[string]flat.Ref
	told   RegisterMark

	// waiting has the followed prefixes that some gateway has no position over.
	waiting map[string]*waiting
	lengths [wire.MaxTopic + 1]int32 // how many of those prefixes have each length
}

// waiting counts the followers of one prefix that have no position over all of it.
type waiting struct {
	gateways int
	narrower map[string]int // how many of them have a position on each narrower prefix
}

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
		if f.Issued < b.revocations.latest[wire.KeyOf(f.Name)].before {
			f.Prefixes = nil
		}
		if err := b.setFollower(f); err != nil {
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
func (b *Broker) setFollower(f Follower) error {
	s := &b.follows
	ref := s.byName[f.Name]
	switch {
	case ref != 0 && s.pool.At(ref).Issued > f.Issued:
		return nil
	case ref != 0:
		b.countWaiting(f.Name, -1)
	case len(s.byName) == MaxFollowers:
		return ErrTooManyFollowers
	default:
		if s.byName == nil {
			s.byName, s.waiting = map[string]flat.Ref{}, map[string]*waiting{}
		}
		ref = s.pool.Alloc()
		s.byName[f.Name] = ref
	}
	*s.pool.Edit(ref) = f
	b.countWaiting(f.Name, +1)
	return nil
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
	positions := b.consumers.ofGateway[gateway]
	for _, prefix := range s.pool.At(ref).Prefixes {
		if slices.ContainsFunc(positions, func(position string) bool { return strings.HasPrefix(prefix, position) }) {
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

func (w *waiting) count(prefix string, positions []string, sign int) {
	w.gateways += sign
	for i, position := range positions {
		if !strings.HasPrefix(position, prefix) || slices.Contains(positions[:i], position) {
			continue
		}
		if w.narrower == nil {
			w.narrower = map[string]int{}
		}
		w.narrower[position] += sign
		if w.narrower[position] == 0 {
			delete(w.narrower, position)
		}
	}
}

// holding returns a followed prefix of a topic if one of its gateways has no position
// over that topic, or else nil. Gateways that share a prefix and divide it in different
// ways go on holding it, since telling more exactly would mean looking at each of them.
func (s *follows) holding(topic []byte) (prefix []byte) {
	if len(s.waiting) == 0 {
		return nil
	}
	for length, count := range s.lengths[:len(topic)+1] {
		if count == 0 {
			continue
		}
		if w := s.waiting[string(topic[:length])]; w != nil && !w.allRead(topic, length) {
			return topic[:length]
		}
	}
	return nil
}

// allRead reports whether all the gateways have a position on one prefix of the topic,
// which is longer than the one that they follow.
func (w *waiting) allRead(topic []byte, followed int) bool {
	for length := followed + 1; length <= len(topic) && len(w.narrower) > 0; length++ {
		if w.narrower[string(topic[:length])] == w.gateways {
			return true
		}
	}
	return false
}

// | told: size | hash 8 | (name | issued | prefixes)..., in the order of their first telling |
var followsSection = section{
	name: "follows", since: wire.Format3,
	capture: func(b *Broker) image {
		if len(b.follows.byName) == 0 && b.follows.told == (RegisterMark{}) {
			return image{}
		}
		view, count, told := b.follows.pool.Freeze(), len(b.follows.byName), b.follows.told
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
			}
		}}
	},
	load: func(b *Broker, d *flat.Decoder) {
		b.follows.told = RegisterMark{d.Uint(), d.Word()}
		for range d.List("followers", MaxFollowers) {
			f := Follower{Name: string(text(d)), Issued: d.Uint()}
			for range d.List("followed prefixes", 255) {
				f.Prefixes = append(f.Prefixes, string(text(d)))
			}
			if err := b.setFollower(f); err != nil {
				d.Fail("%w", err)
			}
		}
	},
}
