package vsr

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
)

// Edges send copies of their batches to the backups, so the primary need not send those bytes
// again. It sends an outline of each entry, and a backup puts the entry together from its copies.
// If that gives exactly the primary's entry, the backup takes it as if it had come whole. So no
// rule of replication depends on a copy, and an entry that cannot be put together is fetched.

const (
	// A backup holds at most maxCopies, of at most Config.PipelineBytes, and maxOutlines
	// that wait for some. In each case the oldest gives way.
	maxCopies   = 1 << 16
	maxOutlines = 256
)

// A Copied is a part of an entry of which some backups were sent a copy.
type Copied struct {
	ID       uint64
	At, Size int    // in the entry's bytes
	Replicas uint64 // bit i: replica i
}

// A CopyLister is a tag of Propose that knows which parts of its entry were copied.
type CopyLister interface {
	// AppendCopied appends them in order.
	AppendCopied([]Copied) []Copied
}

// An Outline is a Prepare of one entry, less the parts of which its receiver was sent copies.
type Outline struct {
	View   View
	Commit Op
	Relay  uint64 // as in Prepare; the whole entry is passed on
	Op     Op
	Gaps   []Gap
	Proof  Proof
	Rest   []byte // the entry's other bytes
}

// A Gap is where a copy goes.
type Gap struct {
	ID     uint64
	Before int64 // so many of Outline.Rest's bytes lie between it and the last gap
}

// Channel returns ChannelLog.
func (*Outline) Channel() Channel { return ChannelLog }

// A Proof shows that an entry was put together from the bytes that the primary has. An entry's own
// checksum would not do: a stolen edge could make two batches that share it, and split the replicas.
// The proof is the entry's GMAC, under a key that no edge ever sees.
type Proof struct {
	Key [2]uint64
	Tag [2]uint64
}

// A prover keeps the cipher of the last key that it was used with.
type prover struct {
	key  [2]uint64
	aead cipher.AEAD
}

// prove returns false if the platform refuses GCM, as it does when only FIPS 140 modes are allowed.
func (p *prover) prove(key [2]uint64, entry []byte) (proof Proof, ok bool) {
	if p.aead == nil || key != p.key {
		block, err := aes.NewCipher(le.AppendUint64(le.AppendUint64(nil, key[0]), key[1]))
		if err != nil {
			return proof, false
		}
		if p.aead, err = cipher.NewGCM(block); err != nil {
			return proof, false
		}
		p.key = key
	}
	var nonce [12]byte // tags stay among the replicas, so one nonce serves for all
	tag := p.aead.Seal(nil, nonce[:], nil, entry)
	return Proof{key, [2]uint64{le.Uint64(tag), le.Uint64(tag[8:])}}, true
}

// uncopied returns how many of an entry's bytes a backup has no copy of.
func uncopied(e *Entry, copied []Copied, backup int) int {
	size := e.Size()
	for _, c := range copied {
		if c.Replicas&(1<<backup) != 0 {
			size -= c.Size
		}
	}
	return size
}

// outline returns an entry less what a backup has copies of.
func (r *Replica) outline(e *Entry, copied []Copied, backup int, proof Proof) *Outline {
	m := &Outline{View: r.meta.View, Commit: r.commit, Op: e.Op, Proof: proof}
	m.Gaps, m.Rest = make([]Gap, 0, len(copied)), make([]byte, 0, uncopied(e, copied, backup))
	end := 0
	for _, c := range copied {
		if c.Replicas&(1<<backup) != 0 {
			m.Gaps, m.Rest = append(m.Gaps, Gap{c.ID, int64(c.At - end)}), append(m.Rest, e.Bytes[end:c.At]...)
			end = c.At + c.Size
		}
	}
	m.Rest = append(m.Rest, e.Bytes[end:]...)
	return m
}

// copies are what edges have sent, and no entry has used yet.
type copies struct {
	byID  map[uint64]*[]byte // from spare.Sized
	order []uint64           // oldest first; some have been used since
	bytes int64

	used      int           // by the last outline
	usedUntil time.Duration // another outline is expected before then
}

func (c *copies) remove(id uint64) {
	if commands := c.byID[id]; commands != nil {
		c.bytes -= int64(len(*commands))
		delete(c.byID, id)
		spare.Return(commands)
	}
}

func (c *copies) add(id uint64, commands *[]byte, maxBytes int64) {
	if c.byID == nil {
		c.byID = map[uint64]*[]byte{}
	}
	c.remove(id)
	c.byID[id], c.order, c.bytes = commands, append(c.order, id), c.bytes+int64(len(*commands))
	for len(c.order) > 1 && (c.byID[c.order[0]] == nil || c.bytes > maxBytes || len(c.order) > maxCopies) {
		c.remove(c.order[0])
		c.order = c.order[1:]
	}
}

// A waitingOutline lacks a copy.
type waitingOutline struct {
	*Outline
	arrived time.Duration
	asked   bool // for the copies that it lacks
}

// WantsCopies reports whether this is a backup that can use new entries.
func (r *Replica) WantsCopies() bool { return r.mode != leading && r.member() && !r.backup.far }

// CopiesCanWait returns about how many copies will come before an outline needs them. That is 0 unless outlines keep coming, and none lacks a copy.
func (r *Replica) CopiesCanWait() int {
	if r.mode != following || len(r.backup.outlines) > 0 || r.now >= r.copies.usedUntil {
		return 0
	}
	return r.copies.used
}

// OfferCopy gives the replica an edge's copy of a batch. It takes over the buffer, which is from spare.Sized.
func (r *Replica) OfferCopy(id uint64, commands *[]byte) {
	if !r.enter() || r.mode == leading {
		return
	}
	r.copies.add(id, commands, r.cfg.PipelineBytes)
	if len(r.backup.outlines) > 0 {
		r.proceed()
	}
}

func (r *Replica) onOutline(m *Outline) {
	r.onPrepare(&Prepare{View: m.View, Commit: m.Commit})
	if r.mode != following || m.View != r.meta.View {
		return
	}
	b := &r.backup
	b.head = max(b.head, m.Op)
	if i := slices.IndexFunc(b.outlines, func(first waitingOutline) bool { return first.Op == m.Op }); i >= 0 {
		b.outlines[i].Outline = m
		return
	}
	b.askingDebt = max(0, b.askingDebt-len(m.Gaps))
	b.outlines = append(b.outlines[max(0, len(b.outlines)+1-maxOutlines):], waitingOutline{Outline: m, arrived: r.now})
}

// fillOutlines takes the entries whose copies have all arrived, and forgets the outlines of
// those that came another way.
func (r *Replica) fillOutlines() {
	b := &r.backup
	if len(b.outlines) == 0 || r.mode != following {
		return
	}
	b.outlines = slices.DeleteFunc(b.outlines, func(m waitingOutline) bool {
		if m.Op > b.match {
			if slices.ContainsFunc(m.Gaps, func(g Gap) bool { return r.copies.byID[g.ID] == nil }) {
				return false
			}
			r.fillOutline(m.Outline)
		}
		for _, g := range m.Gaps {
			r.copies.remove(g.ID)
		}
		return true
	})
	r.askForLateCopies()
}

func (r *Replica) fillOutline(m *Outline) {
	whole := r.copies.join(m)
	proof, proved := r.prover.prove(m.Proof.Key, whole)
	e, err := DecodeEntry(whole)
	if !proved || proof != m.Proof || err != nil {
		r.counts.WrongCopies++
		r.backup.overdue = max(r.backup.overdue, m.Op)
		return
	}
	r.counts.Outlines++
	r.copies.used, r.copies.usedUntil = len(m.Gaps), r.now+r.cfg.Heartbeat/4
	r.onPrepare(&Prepare{View: m.View, Commit: m.Commit, Relay: m.Relay, Entries: []Entry{e}})
}

// join returns nil if the result could be no entry.
func (c *copies) join(m *Outline) []byte {
	parts, rest, size := make([][]byte, 0, 2*len(m.Gaps)+1), m.Rest, len(m.Rest)
	for _, g := range m.Gaps {
		commands := *c.byID[g.ID]
		size += len(commands)
		if g.Before < 0 || g.Before > int64(len(rest)) || size > HeaderSize+MaxBody {
			return nil
		}
		parts, rest = append(parts, rest[:g.Before], commands), rest[g.Before:]
	}
	return bytes.Join(append(parts, rest), nil)
}

// lateOutline returns the last op whose outline has waited for so long, or 0.
func (r *Replica) lateOutline(patience time.Duration) (op Op) {
	for _, m := range r.backup.outlines {
		if r.now-m.arrived >= patience {
			op = max(op, m.Op)
		}
	}
	return op
}
