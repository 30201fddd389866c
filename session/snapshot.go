package session

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// A snapshot holds only what the log determines, in order of use, so tables
// that applied the same log write the same bytes whatever their memory layout.
// Fields are LEB128 varints unless a size is given; sized ones are little-endian.
// The caller adds a checksum.
//
//	| version | slots | lease | receipts | commit | log time | clock | frozen |
//	| priority | horizon | digest 8 | 13 counts | n | n sessions | m | m credentials |
//
//	session:    | key 16 | nonce 16 | id | window | watermark | refused | digest 8 |
//	            | last commit | last use | min(window, watermark) replies, newest first |
//	reply:      | checksum 8 | commit | value |
//	credential: | key 16 | latest | horizon | k | k receipts, newest first |
//	receipt:    | nonce 16 | id | watermark | refused | digest 8 |
//
// A table writes version 1 until it is upgraded. Version 2 lists yielded sessions
// and protected credentials after the others, and adds to the end of:
//
//	the counts:   | yielded | passed | upgraded at |
//	a session:    | yielded | last ran | name's length | name |
//	a credential: | protected | last use, if so | replies kept | commit and value of the last, if any |
//	the whole:    | e | e times: session, place, length, and a piece of its packed replies (see replies.go) |
//
// Version 3 adds to the end of:
//
//	the counts:             | revised at |
//	a session:              | used at | priority |
//	a protected credential: | used at |
//
// A table that has granted a voucher writes version 4. In a credential, it has the latest as a distance from that of the
// credential before, and the other session and commit numbers as distances from the latest (see commitCoder). It adds to the end of:
//
//	the counts:   | vouchers |
//	a credential: | voucher, with last xor the credential's latest |
//	the whole:    | v | v times: key 16, number, voucher (see spill.go) |
//	voucher:      | end, or 0 for none and nothing more | writer | last |
//
// Version 5 adds to the end of:
//
//	the whole: | s | s times: key 16, stranded sessions, and a 0 unless there are 8 (see stranded.go) |
//	stranded:  | id | nonce 16 | watermark | refused | digest 8 |
//
// In version 6 a credential's field protected is 2 for a timed protection (see inplace.go), and more than one
// reply kept is followed by whether they are in a row, and so have no pieces. It adds to the end of:
//
//	the counts: | first period |
//
// In version 7 a credential's field protected has its marks (see receipt.go), but for inRow, from bit 2 up. It adds to the end of:
//
//	a credential's replies: | nonce 16, if its latest session ran nothing and is awaited |
//	stranded:               | finished with | replies kept | in a row, if several | commit and value of the last, if any |
//	the whole:              | the stranded sessions that ran nothing, like the others |
const (
	firstVersion    = 1
	upgradedVersion = 2
	revisedVersion  = 3
	voucherVersion  = 4
	strandedVersion = 5
	leanVersion     = 6
	exactVersion    = 7
)

// Snapshot is an unchanging image of a Table. Any one goroutine may use it.
type Snapshot struct {
	header
	slots   flat.LRUView[slot]
	rings   flat.View[ring]
	names   flat.View[name]
	history flat.LRUView[memory]
	earlier flat.LRUView[piece]
	spilled flat.LRUView[spilledVoucher]

	stranded [strandedLists]flat.LRUView[strandedSessions]

	once bool // it will be written only once
}

// Snapshot returns an image of the table without copying its records: the
// table copies one when it first changes it. Release the image when done, or
// the table goes on growing by those copies.
func (t *Table) Snapshot() *Snapshot {
	t.requireNonePassing()
	s := &Snapshot{
		header: t.header, slots: t.slots.Freeze(), rings: t.rings.Freeze(), names: t.names.Freeze(),
		history: t.history.Freeze(), earlier: t.earlier.Freeze(), spilled: t.spilled.Freeze(),
	}
	for list := range t.stranded {
		s.stranded[list] = t.stranded[list].Freeze()
	}
	return s
}

// Release ends the snapshot, which must not be written afterwards.
func (s *Snapshot) Release() {
	s.slots.Release()
	s.rings.Release()
	s.names.Release()
	s.history.Release()
	s.earlier.Release()
	s.spilled.Release()
	for list := range s.stranded {
		s.stranded[list].Release()
	}
}

// WriteTo writes the snapshot in the form that Load reads.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	e := flat.NewEncoder(w)
	s.encode(e)
	e.Uint(uint64(s.slots.Len()))
	for key, live := range s.slots.All() {
		e.Raw(key[:])
		live.encode(e, &s.rings)
		if s.upgraded {
			live.encodeTenure(e, &s.names)
		}
		if s.revised {
			e.Uint(uint64(live.usedAt))
			e.Bool(live.priority)
		}
	}
	e.Uint(uint64(s.history.Len()))
	commits := commitCoder{relative: s.compact}
	credentials := s.history.All()
	if s.once {
		credentials = s.history.Drain()
	}
	for key, m := range credentials {
		e.Raw(key[:])
		m.encode(e, &commits)
		if m.protection == timed && !s.isTimed(m) {
			m.protection = unprotected // m is a copy
		}
		if s.upgraded {
			m.encodeProtection(e, &commits, s.lean)
		}
		if s.revised && m.protection != unprotected {
			e.Uint(uint64(m.usedAt))
		}
		if s.vouchers > 0 {
			m.voucher.encode(e, m.latest)
		}
	}
	if s.upgraded {
		s.encodeEarlier(e)
	}
	if s.vouchers > 0 {
		s.encodeSpilled(e)
	}
	if s.strands {
		s.encodeStranded(e, &s.stranded[ranSomething])
	}
	if s.exact {
		s.encodeStranded(e, &s.stranded[ranNothing])
	}
	return e.Flush()
}

// Load reads one snapshot from r, and no more.
func Load(r *bufio.Reader) (*Table, error) {
	d, t := flat.NewDecoder(r), new(Table)
	t.decode(d)
	var previous slot
	for range d.List("sessions", MaxSlots) {
		r, s := add(d, &t.slots)
		s.decode(d, &t.rings)
		if t.upgraded && r != 0 {
			t.decodeTenure(d, r, s)
		}
		if t.revised {
			s.usedAt, s.priority = duration(d), d.Bool()
		}
		if s.yielded && !previous.yielded {
			previous = slot{}
		}
		if s.lastCommit <= previous.lastCommit || s.lastCommit > t.commit || s.lastUse < previous.lastUse || s.lastUse > t.clock ||
			previous.yielded && !s.yielded {
			d.Fail("session %d is out of order", s.id)
		}
		previous = *s
	}
	vouchers, commits := 0, commitCoder{relative: t.compact}
	for range d.List("remembered credentials", MaxReceipts) {
		r, m := t.history.Load(new(d.Key()))
		m.decode(d, &commits)
		if t.upgraded {
			t.decodeProtection(d, r, m, &commits)
		}
		if t.revised && m.protection != unprotected {
			m.usedAt = duration(d)
		}
		if t.vouchers > 0 {
			m.voucher.decode(d, m.latest)
			vouchers += int(min(m.voucher.end, 1))
		}
	}
	t.checkHistory(d)
	if t.upgraded {
		t.decodeEarlier(d)
	}
	if t.vouchers > 0 {
		t.decodeSpilled(d, vouchers)
	}
	if t.strands {
		t.decodeStranded(d, &t.stranded[ranSomething])
	}
	if t.exact {
		t.decodeStranded(d, &t.stranded[ranNothing])
	}
	if err := d.Err(); err != nil {
		return nil, fmt.Errorf("session table: %w", err)
	}
	d.Rest()
	t.lapse.next = t.slots.Oldest()
	t.countLapsed(MaxSlots)
	return t, nil
}

// checkHistory follows the loading of the last credential, and marks those that have slots.
func (t *Table) checkHistory(d *flat.Decoder) {
	if r := t.history.Loaded(); r != 0 {
		d.Fail("credential %x appears twice", t.history.Key(r))
	}
	for _, r := range []flat.Ref{t.slots.Oldest(), t.slots.OldestAside()} {
		for ; r != 0; r = t.slots.Newer(r) {
			if t.isProtected(t.memoryAt(t.markLive(t.slots.KeyAt(r), 0))) {
				d.Fail("credential %x has a session and a protected receipt", t.slots.Key(r))
			}
		}
	}
}

// A commitCoder writes and reads a credential's session and commit numbers. Those may have
// 15 digits, and five whole ones would be a third of the credential's bytes.
type commitCoder struct {
	relative bool
	latest   uint64 // of the credential; before that has been read, of the one before
}

// write writes 0 as itself, and any other number as one more than its zigzag distance.
func (c *commitCoder) write(e *flat.Encoder, n uint64) {
	if distance := int64(n - c.latest); c.relative && n != 0 {
		n = uint64(distance<<1^distance>>63) + 1
	}
	e.Uint(n)
}

func (c *commitCoder) read(d *flat.Decoder) uint64 {
	n := d.Uint()
	if c.relative && n != 0 {
		n--
		return c.latest + (n>>1 ^ -(n & 1))
	}
	return n
}

// add reads a key and adds it to l. After a failure the Ref is 0.
func add[T any](d *flat.Decoder, l *flat.LRU[T]) (flat.Ref, *T) {
	key := d.Key()
	if l.Find(&key) != 0 {
		d.Fail("credential %x appears twice", key)
		return 0, new(T)
	}
	return l.Add(&key)
}

func duration(d *flat.Decoder) time.Duration {
	return time.Duration(d.AtMost("a time", math.MaxInt64))
}

func refusals(d *flat.Decoder) uint16 { return uint16(d.AtMost("a set of refusals", math.MaxUint16)) }

func (h *header) encode(e *flat.Encoder) {
	switch {
	case h.exact:
		e.Uint(exactVersion)
	case h.lean:
		e.Uint(leanVersion)
	case h.strands:
		e.Uint(strandedVersion)
	case h.compact:
		e.Uint(voucherVersion)
	case h.revised:
		e.Uint(revisedVersion)
	case h.upgraded:
		e.Uint(upgradedVersion)
	default:
		e.Uint(firstVersion)
	}
	e.Uint(uint64(h.limits.Slots))
	e.Uint(uint64(h.limits.Lease))
	e.Uint(uint64(h.limits.Receipts))
	e.Uint(uint64(h.commit))
	e.Uint(uint64(h.logTime))
	e.Uint(uint64(h.clock))
	e.Bool(h.frozen)
	e.Bool(h.priority)
	e.Uint(uint64(h.horizon))
	e.Word(h.digest)
	for _, count := range h.counts.fields() {
		e.Uint(*count)
	}
	if h.upgraded {
		e.Uints(h.counts.Yielded, h.counts.Passed, uint64(h.upgradedAt))
	}
	if h.revised {
		e.Uint(uint64(h.revisedAt))
	}
	if h.compact {
		e.Uint(uint64(h.vouchers))
	}
	if h.lean {
		e.Uint(uint64(h.firstPeriod))
	}
}

func (h *header) decode(d *flat.Decoder) {
	version := d.Uint()
	h.exact = version == exactVersion
	h.lean = version == leanVersion || h.exact
	h.strands = version == strandedVersion || h.lean
	h.revised = version == revisedVersion || version == voucherVersion || h.strands
	h.upgraded = version == upgradedVersion || h.revised
	if !h.upgraded && version != firstVersion {
		d.Fail("format version %d is not supported; this build reads versions %d to %d", version, firstVersion, exactVersion)
	}
	h.limits.Slots = int(d.AtMost("the slot limit", MaxSlots))
	h.limits.Lease = duration(d)
	h.limits.Receipts = int(d.AtMost("the receipt limit", MaxReceipts))
	if err := h.limits.Validate(); err != nil {
		d.Fail("%w", err)
	}
	h.commit = Commit(d.Uint())
	h.logTime = duration(d)
	h.clock = time.Duration(d.AtMost("the lease clock", uint64(h.logTime)))
	h.frozen = d.Bool()
	h.priority = d.Bool()
	h.horizon = ID(d.Uint())
	h.digest = d.Word()
	for _, count := range h.counts.fields() {
		*count = d.Uint()
	}
	if h.upgraded {
		h.counts.Yielded, h.counts.Passed, h.upgradedAt = d.Uint(), d.Uint(), duration(d)
	}
	if h.revised {
		h.revisedAt = duration(d)
	}
	if h.compact = version == voucherVersion || h.strands; h.compact {
		h.vouchers = int(d.AtMost("the number of vouchers", math.MaxInt32))
	}
	if h.lean {
		h.firstPeriod = period(d.AtMost("the first period", uint64(periodOf(h.clock))))
		if h.firstPeriod < periodOf(h.clock-MaxLease) {
			d.Fail("protections have outlasted the longest lease")
		}
	}
}

func (s *slot) encode(e *flat.Encoder, rings *flat.View[ring]) {
	e.Raw(s.nonce[:])
	e.Uint(uint64(s.id))
	e.Uint(uint64(s.window))
	e.Uint(uint64(s.watermark))
	e.Uint(uint64(s.refused))
	e.Word(uint64(s.digest))
	e.Uint(uint64(s.lastCommit))
	e.Uint(uint64(s.lastUse))
	for age := range s.replies() {
		h := &s.latest
		if age > 0 {
			h = &rings.At(s.ring)[(s.watermark-age)%MaxWindow]
		}
		e.Word(uint64(h.checksum))
		e.Uint(uint64(h.commit))
		e.Uint(h.value)
	}
}

func (s *slot) decode(d *flat.Decoder, rings *flat.Pool[ring]) {
	s.nonce = d.Key()
	s.id = ID(d.Uint())
	s.window = uint8(d.AtMost("a window", MaxWindow))
	if s.window == 0 || s.id == 0 {
		d.Fail("a session has no number or no window")
	}
	s.watermark = RequestNum(d.AtMost("a watermark", math.MaxInt64))
	s.refused = refusals(d)
	s.digest = Digest(d.Word())
	s.lastCommit = Commit(d.Uint())
	s.lastUse = duration(d)
	if s.replies() > 1 {
		s.ring = rings.Alloc()
	}
	for age := range s.replies() {
		h := &s.latest
		if age > 0 {
			h = &rings.Edit(s.ring)[(s.watermark-age)%MaxWindow]
		}
		*h = held{checksum: Checksum(d.Word()), commit: Commit(d.Uint()), value: d.Uint()}
	}
}

func (m *memory) encode(e *flat.Encoder, commits *commitCoder) {
	commits.write(e, uint64(m.latest))
	commits.latest = uint64(m.latest)
	commits.write(e, uint64(m.horizon))
	n := 0
	for n < len(m.kept) && m.kept[n].id != 0 {
		n++
	}
	e.Uint(uint64(n))
	for i := range n {
		s := &m.kept[i]
		e.Raw(s.nonce[:])
		commits.write(e, uint64(s.id))
		e.Uint(uint64(s.watermark))
		e.Uint(uint64(*m.refusals(i)))
		e.Word(uint64(s.digest))
	}
}

func (m *memory) decode(d *flat.Decoder, commits *commitCoder) {
	commits.latest = commits.read(d)
	m.latest, m.horizon = ID(commits.latest), ID(commits.read(d))
	for i := range d.AtMost("a credential's number of receipts", uint64(len(m.kept))) {
		s := &m.kept[i]
		s.nonce = d.Key()
		s.id = ID(commits.read(d))
		if s.id == 0 {
			d.Fail("a receipt has no session number")
		}
		s.watermark = RequestNum(d.Uint())
		*m.refusals(int(i)) = refusals(d)
		s.digest = Digest(d.Word())
	}
}
