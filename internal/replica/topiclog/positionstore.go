package topiclog

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// positionStore keeps the named positions packed, in about 80 bytes each and without pointers, since every gateway may have one.
// The rest of the package works on unpacked copies.
type positionStore struct {
	pool   flat.Pool[packedPosition]
	extras flat.Pool[positionExtra]
	texts  names
	// labels has the labels that were last stored, by their hashes. Most gateways give their positions the same name, and so share one.
	labels  [64]nameRef
	scratch []byte
}

// A packedPosition is a consumer as it is stored. It is zero while it is free.
//
//	text:  | length of the prefix 1 | start of the owner 1 | length of the owner 1 | prefix | owner, unless it is part of the prefix |
//	label: | length of the name 1 | name | filter |
type packedPosition struct {
	text, label       nameRef
	position, created wire.Commit
	updated           time.Duration
	sibling           flat.Ref // the next position of the same gateway, in no order
	bits              uint32   // the flags below, and above them the number of its extra, or 0
}

const (
	standingMask  = 3
	ofGatewayFlag = 1 << (iota + 1)
	everywhereFlag
	unscopedFlag
	untoldFlag
	extraShift = iota + 1
)

// A positionExtra has the fields that are zero in nearly all positions.
type positionExtra struct {
	acceptance
	waiver
	sharing
	index uint16
}

// extra returns a number of at most MaxConsumers.
func (p *packedPosition) extra() flat.Ref { return flat.Ref(p.bits >> extraShift) }

func (p *packedPosition) standing() standing { return standing(p.bits & standingMask) }

const positionTextHead = 3

func appendPositionText(dst []byte, prefix, owner string) []byte {
	start, apart := strings.Index(prefix, owner), ""
	if start < 0 {
		start, apart = len(prefix), owner
	}
	return append(append(append(dst, byte(len(prefix)), byte(start), byte(len(owner))), prefix...), apart...)
}

func splitPositionText(text []byte) (prefix, owner string) {
	rest := asString(text[positionTextHead:])
	return rest[:text[0]], rest[text[1]:][:text[2]]
}

func splitLabel(label []byte) (name, filter string) {
	rest := asString(label[1:])
	return rest[:label[0]], rest[label[0]:]
}

// unpack fills in v, whose strings are then parts of texts.
func (p *packedPosition) unpack(v *consumer, texts *names, extra *positionExtra) {
	v.prefix, v.owner = splitPositionText(texts.of(p.text))
	v.name, v.filter = splitLabel(texts.of(p.label))
	if v.gateway = ""; p.bits&ofGatewayFlag != 0 {
		v.gateway = v.owner
	}
	v.position, v.created, v.updated, v.standing = p.position, p.created, p.updated, p.standing()
	v.everywhere, v.unscoped, v.untold = p.bits&everywhereFlag != 0, p.bits&unscopedFlag != 0, p.bits&untoldFlag != 0
	v.acceptance, v.waiver, v.sharing, v.index = extra.acceptance, extra.waiver, extra.sharing, extra.index
}

// at returns a copy of a position, which later changes do not reach.
func (s *positionStore) at(ref flat.Ref) *consumer {
	v := new(consumer)
	s.read(ref, v)
	return v
}

func (s *positionStore) read(ref flat.Ref, into *consumer) {
	p, extra := s.pool.At(ref), new(positionExtra)
	if p.extra() != 0 {
		extra = s.extras.At(p.extra())
	}
	p.unpack(into, &s.texts, extra)
}

func (s *positionStore) prefixAndOwner(ref flat.Ref) (prefix, owner string) {
	return splitPositionText(s.texts.of(s.pool.At(ref).text))
}

// edit changes a position. Its name, owner and prefix are fixed, and its place and scope are for consumers.advance and State.rescope to change.
func (s *positionStore) edit(ref flat.Ref, v *consumer) {
	p := s.pool.Edit(ref)
	if _, filter := splitLabel(s.texts.of(p.label)); filter != v.filter {
		s.texts.remove(p.label)
		p.label = s.addLabel(s.labelOf(v))
	}
	s.packNumbers(p, v)
}

func (s *positionStore) labelOf(v *consumer) []byte {
	s.scratch = append(append(append(s.scratch[:0], byte(len(v.name))), v.name...), v.filter...)
	return s.scratch
}

func (s *positionStore) addLabel(label []byte) nameRef {
	recent := &s.labels[xxh3.Hash(label)%uint64(len(s.labels))]
	if string(s.texts.of(*recent)) != string(label) {
		if *recent != 0 {
			s.texts.remove(*recent)
		}
		*recent = s.texts.add(label)
	}
	return s.texts.share(*recent)
}

func (s *positionStore) packNumbers(p *packedPosition, v *consumer) {
	number, extra := p.extra(), positionExtra{v.acceptance, v.waiver, v.sharing, v.index}
	switch {
	case extra != positionExtra{}:
		if number == 0 {
			number = s.extras.Alloc()
		}
		*s.extras.Edit(number) = extra
	case number != 0:
		s.extras.Free(number)
		number = 0
	}
	flags := uint8(v.standing) | wire.Flag(v.gateway != "", ofGatewayFlag) | wire.Flag(v.everywhere, everywhereFlag) |
		wire.Flag(v.unscoped, unscopedFlag) | wire.Flag(v.untold, untoldFlag)
	p.position, p.created, p.updated, p.bits = v.position, v.created, v.updated, uint32(number)<<extraShift|uint32(flags)
}

func (s *positionStore) store(v *consumer) flat.Ref {
	ref := s.pool.Alloc()
	p := s.pool.Edit(ref)
	s.scratch = appendPositionText(s.scratch[:0], v.prefix, v.owner)
	p.text = s.texts.add(s.scratch)
	p.label = s.addLabel(s.labelOf(v))
	s.packNumbers(p, v)
	return ref
}

func (s *positionStore) free(ref flat.Ref) {
	p := s.pool.Edit(ref)
	s.texts.remove(p.text)
	s.texts.remove(p.label)
	if p.extra() != 0 {
		s.extras.Free(p.extra())
	}
	*p = packedPosition{}
	s.pool.Free(ref)
}

// all gives copies of the positions, in an order that differs between replicas. Each is valid until the next.
func (s *positionStore) all() iter.Seq2[flat.Ref, *consumer] {
	return func(yield func(flat.Ref, *consumer) bool) {
		var v consumer
		for ref := flat.Ref(1); ref <= s.pool.Last(); ref++ {
			if s.pool.At(ref).text == 0 {
				continue
			}
			if s.read(ref, &v); !yield(ref, &v) {
				return
			}
		}
	}
}

// A consumersView is an unchanging image of the positions.
type consumersView struct {
	pool   flat.View[packedPosition]
	extras flat.View[positionExtra]
	texts  names
}

func (s *positionStore) freeze() consumersView {
	return consumersView{s.pool.Freeze(), s.extras.Freeze(), s.texts}
}

func (v *consumersView) Release() {
	v.pool.Release()
	v.extras.Release()
}

// read reports false for a free element.
func (v *consumersView) read(ref flat.Ref, into *consumer) bool {
	var p packedPosition
	var extra positionExtra
	if v.pool.Read(ref, &p); p.text == 0 {
		return false
	}
	if p.extra() != 0 {
		v.extras.Read(p.extra(), &extra)
	}
	p.unpack(into, &v.texts, &extra)
	return true
}

// oldestFirst yields the positions in the order in which they were made, which is the same on every replica.
// Their numbers are in that order too, but for those that were used again. So only those are sorted.
func (v *consumersView) oldestFirst(yield func(*packedPosition) bool) {
	type made struct {
		at  wire.Commit
		ref flat.Ref
	}
	compare := func(a, b made) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		var x, y consumer // shares of one name, or positions of format 1
		v.read(a.ref, &x)
		v.read(b.ref, &y)
		return x.compare(y.consumerName)
	}
	var p, other packedPosition
	var strays []made
	isStray := make([]bool, v.pool.Last()+1)
	for ref, next := v.pool.Last(), (made{}); ref > 0; ref-- {
		switch v.pool.Read(ref, &p); {
		case p.text == 0:
		case next.ref == 0 || compare(made{p.created, ref}, next) < 0:
			next = made{p.created, ref}
		default:
			strays, isStray[ref] = append(strays, made{p.created, ref}), true
		}
	}
	slices.SortFunc(strays, compare)
	for ref := flat.Ref(1); ref <= v.pool.Last()+1; ref++ {
		atEnd := ref > v.pool.Last()
		if !atEnd {
			if v.pool.Read(ref, &p); p.text == 0 || isStray[ref] {
				continue
			}
		}
		for ; len(strays) > 0 && (atEnd || compare(strays[0], made{p.created, ref}) < 0); strays = strays[1:] {
			if v.pool.Read(strays[0].ref, &other); !yield(&other) {
				return
			}
		}
		if !atEnd && !yield(&p) {
			return
		}
	}
}

const maxPositionText = positionTextHead + 2*math.MaxUint8

// The flags of a position in a checkpoint, beside those of packedPosition.bits.
const (
	hasExtraFlag = 1 << (extraShift + iota)
	presentFlag
)

// encodePacked writes the positions from format 5 on, oldest first, and then a 0. Texts and numbers are written
// as their differences from those of the position before.
//
//	position: | flags 1 | text | label | created | position | updated | extra, if flagged |
//	extra:    | accepted | spared | shares | index | holder 8 | held at |
func (v *consumersView) encodePacked(e *flat.Encoder) {
	var before packedPosition
	for p := range v.oldestFirst {
		e.Raw([]byte{byte(p.bits)&(hasExtraFlag-1) | presentFlag | wire.Flag(p.extra() != 0, hasExtraFlag)})
		e.Like(v.texts.of(p.text), v.texts.of(before.text))
		e.Like(v.texts.of(p.label), v.texts.of(before.label))
		e.Near(uint64(p.created), uint64(before.created))
		e.Near(uint64(p.position), uint64(before.position))
		e.Near(uint64(p.updated), uint64(before.updated))
		if before = *p; p.extra() != 0 {
			x := v.extras.At(p.extra())
			e.Uints(uint64(x.accepted), uint64(x.spared), uint64(x.shares), uint64(x.index))
			e.Word(x.holder)
			e.Uint(uint64(x.heldAt))
		}
	}
	e.Uint(0)
}

// decodePacked reads what encodePacked wrote into an empty store.
func (s *positionStore) decodePacked(d *flat.Decoder) {
	var before packedPosition
	var flags [1]byte
	var text, label []byte
	for d.Raw(flags[:]); flags[0] != 0; d.Raw(flags[:]) {
		text, label = d.Like(text, s.texts.of(before.text), maxPositionText), d.Like(label, s.texts.of(before.label), maxPositionText)
		if len(text) < positionTextHead || len(text)-positionTextHead < max(int(text[0]), int(text[1])+int(text[2])) ||
			len(label) == 0 || label[0] == 0 || len(label) <= int(label[0]) || standing(flags[0]&standingMask) > retired || s.pool.Last() == MaxConsumers {
			d.Fail("position %d is malformed, or one too many", s.pool.Last()+1)
			return
		}
		before = packedPosition{
			text: s.texts.add(text), label: s.addLabel(label), bits: uint32(flags[0] & (hasExtraFlag - 1)),
			created: wire.Commit(d.Near(uint64(before.created))), position: wire.Commit(d.Near(uint64(before.position))),
			updated: time.Duration(d.Near(uint64(before.updated))),
		}
		if flags[0]&hasExtraFlag != 0 {
			number := s.extras.Alloc()
			x := s.extras.Edit(number)
			x.accepted, x.spared, x.shares = wire.Commit(d.Uint()), wire.Commit(d.Uint()), uint16(d.AtMost("a number of shares", wire.MaxShares))
			x.index, x.holder, x.heldAt = uint16(d.AtMost("a share", uint64(max(x.shares, 1)-1))), d.Word(), wire.Commit(d.Uint())
			before.bits |= uint32(number) << extraShift
		}
		*s.pool.Edit(s.pool.Alloc()) = before
	}
}
