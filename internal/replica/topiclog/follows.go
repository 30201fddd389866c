package topiclog

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// ErrTooManyFollowers is why a follow command was carried out only in part.
var ErrTooManyFollowers = errors.New("the cluster knows of as many gateways that follow a prefix as it may")

// A Follower is what a gateway's newest certificate lets it follow.
type Follower struct {
	Name     string
	Issued   uint64   // Unix nanoseconds
	Prefixes []string // never changed in place
}

// A RegisterMark says how much of the register the cluster has been told of. The
// state only stores it.
type RegisterMark struct{ Size, Hash uint64 }

// Unsure says that the list of gateways may be incomplete, because version 0.4.0 found the group to be restored.
// From format 4 on, records are then kept even after they have been read. Format 5 turns it into Lineage.Unfinished.
var Unsure = RegisterMark{Hash: 1}

// Awaited says that the list of gateways may be incomplete, because the group has come straight from version 0.2.0
// or 0.3.0, which could issue a follower without telling it. Records are kept even after they have been read,
// until a follow command from size 0 replaces this mark.
var Awaited = RegisterMark{Hash: 2}

// A hold is a gateway's claim on the prefixes that it follows.
//
// A gateway that was issued the right to follow a prefix is a reader of that prefix
// from then on, even if it has never connected. Until it has a named position over a
// topic, it counts as having read none of that topic. So an auditor of the same
// records cannot release them.
type hold struct {
	Follower
	// since is when it last began to wait for a position. Every later record of its prefixes
	// is owed to its first one. It counts only from format 4 on, which sets it anew.
	since wire.Commit
}

type follows struct {
	holdStore
	told RegisterMark

	// A gateway waits for each followed prefix that it has no position over. lone has, by prefix, one hold
	// whose gateway waits and has no position on any part of it. waiting counts all the other gateways that wait.
	lone    flat.Index
	waiting map[string]*waiting
	lengths prefixLengths // of the prefixes in both
}

// record records a certificate, unless a newer one of its name is known.
// A hold goes on from when it began, unless the certificate adds a prefix.
func (s *follows) record(c *consumers, f hold, limit int) error {
	ref := s.find(f.Name)
	switch {
	case ref != 0 && s.pool.At(ref).issued > f.Issued:
		return nil
	case ref != 0:
		s.count(c, ref, -1)
		if had := s.at(ref).Prefixes; slices.ContainsFunc(f.Prefixes, func(prefix string) bool { return !slices.Contains(had, prefix) }) {
			s.pool.Edit(ref).since = f.since
		}
	case s.len() >= limit:
		return ErrTooManyFollowers
	default:
		ref = s.add(f.Name, f.since)
	}
	s.set(ref, &f.Follower)
	s.count(c, ref, +1)
	return nil
}

// begin notes that a gateway is owed nothing from before a commit number.
func (s *follows) begin(gateway string, since wire.Commit) {
	if ref := s.find(gateway); ref != 0 {
		s.pool.Edit(ref).since = since
	}
}

// beginAll begins every hold at one commit number.
func (s *follows) beginAll(since wire.Commit) {
	for i := range s.len() {
		s.pool.Edit(flat.Ref(i + 1)).since = since
	}
}

// heldSince returns the commit number after which a prefix's records have been held for
// a gateway and cannot have been read by it, or 0 if there is none.
func (st *State) heldSince(gateway, prefix string) wire.Commit {
	ref := st.follows.find(gateway)
	overlaps := func(position string) bool {
		return strings.HasPrefix(prefix, position) || strings.HasPrefix(position, prefix)
	}
	if !st.entry.Format.Has(rule.DatedHolds) || ref == 0 || slices.ContainsFunc(st.consumers.prefixesOf(gateway), overlaps) {
		return 0
	}
	for followed := range st.follows.prefixes(ref) {
		if strings.HasPrefix(prefix, followed) {
			return st.follows.pool.At(ref).since
		}
	}
	return 0
}

// EndHold ends a gateway's holds if its newest certificate is now revoked.
func (st *State) EndHold(name []byte, issuedBefore uint64) {
	s := &st.follows
	if ref := s.find(string(name)); ref != 0 && s.pool.At(ref).issued < issuedBefore {
		st.follows.count(&st.consumers, ref, -1)
		s.set(ref, &Follower{Name: string(name), Issued: s.pool.At(ref).issued})
	}
}

// countGateway adds a gateway to the counts, or with -1 takes it out. It is taken
// out before its prefixes or its positions change, and added again afterwards.
func (s *follows) countGateway(c *consumers, gateway string, sign int) {
	if ref := s.find(gateway); ref != 0 {
		s.count(c, ref, sign)
	}
}

func (s *follows) count(c *consumers, ref flat.Ref, sign int) {
	positions := c.scopesOf(s.text(ref).name())
	place := -1
	for prefix := range s.prefixes(ref) {
		if place++; slices.ContainsFunc(positions, func(position Scope) bool { return position.coversAll(prefix) }) {
			continue
		}
		s.lengths.add(prefix, sign)
		reading := slices.ContainsFunc(positions, func(position Scope) bool { return position.overlaps(prefix) })
		if !reading && place < lonePlaces && s.countLone(flat.Ref(place)<<holdBits|ref, prefix, sign) {
			continue
		}
		w := s.waiting[prefix]
		if w == nil {
			if w = new(waiting); s.waiting == nil {
				s.waiting = map[string]*waiting{}
			}
			s.waiting[prefix] = w
		}
		if w.count(prefix, positions, sign); w.gateways == 0 {
			delete(s.waiting, prefix)
		}
	}
}

func (s Scope) overlaps(prefix string) bool {
	return strings.HasPrefix(s.prefix, prefix) || strings.HasPrefix(prefix, s.prefix)
}

// An entry of follows.lone has the number of a hold in holdBits, and above that the place of the prefix in the hold's list.
const holdBits, lonePlaces = 27, 32

func (s *follows) lonePrefix(entry flat.Ref) string {
	list := s.text(entry % (1 << holdBits)).list()
	for range entry >> holdBits {
		list = list[1+int(list[0]):]
	}
	return string(list[1:][:list[0]])
}

// countLone makes an entry the lone one of a prefix, or with -1 no longer. It reports false if another is that, or with -1 none.
func (s *follows) countLone(entry flat.Ref, prefix string, sign int) bool {
	switch lone := s.loneOn(prefix); {
	case sign > 0 && lone == 0:
		s.lone.Add(textHash(prefix), entry)
	case sign < 0 && lone == entry:
		s.lone.Remove(textHash(prefix), entry)
	default:
		return false
	}
	return true
}

func (s *follows) loneOn(prefix string) flat.Ref {
	return s.lone.Find(textHash(prefix), func(entry flat.Ref) bool { return s.lonePrefix(entry) == prefix })
}

// countAll follows the loading of the holds and the positions. It is count for each
// hold, but is quicker for the usual ones, which have one prefix and either no position or one over all of it.
func (s *follows) countAll(c *consumers) {
	const unusual, covered, waits = 0, 1, 2
	kinds := make([]byte, s.len()+1)
	inParts(s.len(), func(from, to int) {
		for first := from + 1; first <= to; first += updateBatch {
			var buffer [updateBatch]uint64
			hashes := buffer[:min(updateBatch, to+1-first)]
			for i := range hashes {
				hashes[i] = textHash(s.text(flat.Ref(first + i)).name())
			}
			c.fetch(&c.byGateway, hashes)
			for ref := flat.Ref(first); int(ref) < first+len(hashes); ref++ {
				text := s.text(ref)
				if list := text.list(); len(list) == 0 || len(list) != 1+int(list[0]) {
					continue
				}
				if position := c.firstOf(text.name()); position == 0 {
					kinds[ref] = waits
				} else if c.at(position).countsForAll(s.lonePrefix(ref)) {
					kinds[ref] = covered
				}
			}
		}
	})
	s.lone.Build(bytes.Count(kinds, []byte{waits}), s.pool.Last(), func(ref flat.Ref) (uint64, bool) {
		if kinds[ref] != waits {
			return 0, false
		}
		s.lengths.add(s.lonePrefix(ref), +1)
		return textHash(s.lonePrefix(ref)), true
	}, func(earlier, ref flat.Ref) bool {
		if s.lonePrefix(earlier) == s.lonePrefix(ref) {
			kinds[ref] = unusual
			s.lengths.add(s.lonePrefix(ref), -1)
		}
		return kinds[ref] == unusual
	})
	for ref := flat.Ref(1); ref <= s.pool.Last(); ref++ {
		if kinds[ref] == unusual {
			s.count(c, ref, +1)
		}
	}
}

func (c *consumer) countsForAll(prefix string) bool {
	return c.standing != retired && !c.unscoped && c.scope().coversAll(prefix)
}

// holding returns a followed prefix of a topic if one of its gateways has no position over that topic, or else nil.
func (s *follows) holding(topic []byte, format wire.Format) []byte {
	for prefix := range s.lengths.prefixes(topic) {
		if s.holds(prefix, topic, format) {
			return topic[:len(prefix)]
		}
	}
	return nil
}

// holds reports whether a gateway that follows this prefix of a topic has no position over that topic.
func (s *follows) holds(prefix string, topic []byte, format wire.Format) bool {
	w := s.waiting[prefix]
	return w != nil && !w.allRead(topic, format) || s.loneOn(prefix) != 0
}

// followed returns a prefix that a gateway follows and that takes in the given one, or nil.
func (s *follows) followed(gateway, prefix string) *string {
	for followed := range s.prefixes(s.find(gateway)) {
		if strings.HasPrefix(prefix, followed) {
			return &followed
		}
	}
	return nil
}

// FollowsSection is the gateways' holds.
//
//	| told: size | hash 8 | holds: see holdStore.capture |
var FollowsSection = checkpoint.Section[*State]{
	Name: "follows", Since: rule.GatewayHolds, Share: 2,
	Capture: func(st *State) checkpoint.Image {
		if st.follows.len() == 0 && st.follows.told == (RegisterMark{}) {
			return checkpoint.Image{}
		}
		holds, told := st.follows.capture(st.entry.Format), st.follows.told
		return checkpoint.Image{Release: holds.Release, Write: func(e *flat.Encoder) {
			e.Uint(told.Size)
			e.Word(told.Hash)
			holds.Write(e)
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		st.follows.told = RegisterMark{d.Uint(), d.Word()}
		st.follows.load(d, st.entry.Format)
		if ref := st.follows.reindex(); ref != 0 {
			d.Fail("follower %q appears twice", st.follows.at(ref).Name)
		}
	},
}

// Follow records what a gateway's certificate lets it follow, unless that is revoked or a newer one is known.
func (st *State) Follow(f Follower) error {
	if st.host.EndsHold(f.Name, f.Issued) {
		f.Prefixes = nil
	}
	err := st.follows.record(&st.consumers, hold{f, st.entry.At}, st.limits.Of(capacity.Holds))
	if err == nil {
		st.entry.Fold(xxh3.HashString(f.Name), f.Issued)
	}
	return err
}
