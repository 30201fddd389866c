package topiclog

import (
	"iter"
	"math"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// holdStore keeps the holds packed, in about 65 bytes each and without pointers, since every gateway may have one. They
// are numbered from 1 in the order of their first telling. None is ever removed, so that a late command cannot bring back its prefixes.
type holdStore struct {
	pool  flat.Pool[packedHold]
	texts names
	index flat.Index // by the gateway's key, since a revocation from another group has no name
	found flat.Ref   // by the last search, since one command makes several
}

// A packedHold is a hold as it is stored. Its text has the gateway's name only once, if that is part of the first prefix.
//
//	| 0, or 1 + the name's start in that prefix: 1 | length of the name 1 | name, if that is 0 | (length 1 | prefix)... |
type packedHold struct {
	text   nameRef
	issued uint64
	since  wire.Commit
}

// A holdText is the text of a packedHold.
type holdText string

const maxHoldText = 2 + math.MaxUint8 + math.MaxUint8*(1+math.MaxUint8)

func appendHoldText(dst []byte, name string, prefixes []string) []byte {
	start := -1
	if len(prefixes) > 0 && name != "" {
		start = strings.Index(prefixes[0], name)
	}
	if dst = append(dst, byte(start+1), byte(len(name))); start < 0 {
		dst = append(dst, name...)
	}
	for _, prefix := range prefixes {
		dst = wire.AppendText(dst, prefix)
	}
	return dst
}

func (t holdText) name() string { return string(t[2+int(t[0]):][:t[1]]) }

func (t holdText) list() holdText {
	if t[0] == 0 {
		return t[2+int(t[1]):]
	}
	return t[2:]
}

func (t holdText) prefixes(yield func(string) bool) {
	for rest := t.list(); len(rest) > 0 && yield(string(rest[1:][:rest[0]])); {
		rest = rest[1+int(rest[0]):]
	}
}

func (t holdText) valid() bool {
	if len(t) < 2 || len(t) < 2+int(t[0])+int(t[1]) {
		return false
	}
	rest := t.list()
	for len(rest) > 0 && len(rest) > int(rest[0]) {
		rest = rest[1+int(rest[0]):]
	}
	return len(rest) == 0
}

func (s *holdStore) len() int { return int(s.pool.Last()) }

func (s *holdStore) text(ref flat.Ref) holdText {
	return holdText(asString(s.texts.of(s.pool.At(ref).text)))
}

// prefixes yields what a hold is on. The ref may be 0.
func (s *holdStore) prefixes(ref flat.Ref) iter.Seq[string] {
	return func(yield func(string) bool) {
		if ref != 0 {
			s.text(ref).prefixes(yield)
		}
	}
}

// at returns a copy of a hold.
func (s *holdStore) at(ref flat.Ref) hold {
	p := s.pool.At(ref)
	return hold{Follower{Name: s.text(ref).name(), Issued: p.issued, Prefixes: slices.Collect(s.prefixes(ref))}, p.since}
}

func holdHash(gateway string) uint64 { return flat.Hash(new(wire.KeyOf(gateway))) }

// find returns a gateway's hold, or 0.
func (s *holdStore) find(gateway string) flat.Ref {
	if s.len() > 0 && (s.found == 0 || s.text(s.found).name() != gateway) {
		s.found = s.findKeyed(gateway, new(wire.KeyOf(gateway)))
	}
	return s.found
}

func (s *holdStore) findKeyed(gateway string, key *wire.Key) flat.Ref {
	return s.index.Find(flat.Hash(key), func(ref flat.Ref) bool { return s.text(ref).name() == gateway })
}

// covers reports whether a hold is on a topic. The ref may be 0.
func (s *holdStore) covers(ref flat.Ref, topic []byte) bool {
	for prefix := range s.prefixes(ref) {
		if hasPrefix(topic, prefix) {
			return true
		}
	}
	return false
}

func (s *holdStore) findKey(key wire.Key) flat.Ref {
	return s.index.Find(flat.Hash(&key), func(ref flat.Ref) bool { return wire.KeyOf(s.text(ref).name()) == key })
}

// add gives a gateway a hold. A call to set must follow.
func (s *holdStore) add(gateway string, since wire.Commit) flat.Ref {
	ref := s.pool.Alloc()
	s.pool.Edit(ref).since = since
	s.index.Add(holdHash(gateway), ref)
	return ref
}

// set gives a hold the name and prefixes of a certificate.
func (s *holdStore) set(ref flat.Ref, f *Follower) {
	p, text := s.pool.Edit(ref), appendHoldText(make([]byte, 0, 128), f.Name, f.Prefixes)
	if p.issued = f.Issued; string(s.texts.of(p.text)) == string(text) {
		return
	}
	if p.text != 0 {
		s.texts.remove(p.text)
	}
	p.text = s.texts.add(text)
}

// capture returns the image of the holds. From format 5 on each field is written as its difference from that of the hold before.
//
//	before format 5: | count | (name | issued | prefixes | since, from format 4 on)... |
//	from then on:    | count | (text | issued | since)... |
func (s *holdStore) capture(format wire.Format) checkpoint.Image {
	view, texts := s.pool.Freeze(), s.texts
	return checkpoint.Image{Release: view.Release, Write: func(e *flat.Encoder) {
		e.Uint(uint64(view.Last()))
		var before packedHold
		for _, p := range view.Drain() {
			if !format.Has(rule.PackedTables) {
				p.encodeUnpacked(e, holdText(asString(texts.of(p.text))), format)
				continue
			}
			e.Like(texts.of(p.text), texts.of(before.text))
			e.Near(p.issued, before.issued)
			e.Near(uint64(p.since), uint64(before.since))
			before = *p
		}
	}}
}

func (p *packedHold) encodeUnpacked(e *flat.Encoder, text holdText, format wire.Format) {
	prefixes := slices.Collect(text.prefixes)
	e.Bytes([]byte(text.name()))
	e.Uints(p.issued, uint64(len(prefixes)))
	for _, prefix := range prefixes {
		e.Bytes([]byte(prefix))
	}
	if format.Has(rule.DatedHolds) {
		e.Uint(uint64(p.since))
	}
}

// decodeUnpacked reads what encodeUnpacked wrote, and appends the text to dst.
func (p *packedHold) decodeUnpacked(dst []byte, d *flat.Decoder, format wire.Format) []byte {
	name := string(checkpoint.Text(d))
	p.issued = d.Uint()
	var prefixes []string
	for range d.List("followed prefixes", math.MaxUint8) {
		prefixes = append(prefixes, string(checkpoint.Text(d)))
	}
	if format.Has(rule.DatedHolds) {
		p.since = wire.Commit(d.Uint())
	}
	return appendHoldText(dst, name, prefixes)
}

// load reads what capture wrote into an empty store.
func (s *holdStore) load(d *flat.Decoder, format wire.Format) {
	var p packedHold
	var text []byte
	for i := range d.List("followers", capacity.MaxGateways) {
		if !format.Has(rule.PackedTables) {
			text = p.decodeUnpacked(text[:0], d, format)
		} else {
			text = d.Like(text, s.texts.of(p.text), maxHoldText)
			p.issued, p.since = d.Near(p.issued), wire.Commit(d.Near(uint64(p.since)))
		}
		if !holdText(asString(text)).valid() {
			d.Fail("follower %d is malformed", i+1)
			return
		}
		p.text = s.texts.add(text)
		*s.pool.Edit(s.pool.Alloc()) = p
	}
}

// reindex follows load. It returns a hold whose gateway has two, or 0.
func (s *holdStore) reindex() (repeated flat.Ref) {
	s.index.Build(s.len(), s.pool.Last(),
		func(ref flat.Ref) (uint64, bool) { return holdHash(s.text(ref).name()), true },
		func(earlier, ref flat.Ref) bool {
			if s.text(earlier).name() == s.text(ref).name() {
				repeated = ref
			}
			return repeated == ref
		})
	return repeated
}
