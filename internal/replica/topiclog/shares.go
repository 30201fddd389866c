package topiclog

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// From format 3 on a name may be divided into shares, each with a position of its own. They
// are made together, or the first worker would release the records of those yet to start, and
// they are deleted together. Each holds the whole prefix, so a record stays until all have passed it.
//
// A share has one reader at a time: whoever opened it last. The reads and commits of any
// other are fenced.

// sharing is a position's part in that. It is zero for a name that is not divided.
type sharing struct {
	shares uint16      // how many its name has
	holder uint64      // see wire.Claim; 0 while it has no reader
	heldAt wire.Commit // when that last changed
}

func (c *consumer) share() wire.Share { return wire.Share{Index: c.index, Count: c.shares} }

func (c *consumer) claim() wire.Claim { return wire.Claim{Share: c.share(), Holder: c.holder} }

// fences reports whether an operation comes from another reader than the share's.
func (c *consumer) fences(p *wire.Position) bool { return c.holder != p.Holder }

// neverHeld reports whether a share has had no reader since it was made, as by a restore. So it stands where it began.
func (c *consumer) neverHeld() bool {
	return c.holder == 0 && c.heldAt == 0 || c.holder == wire.Nobody && c.heldAt == c.created
}

// A holding is one share that a reader has. A read names no position, so it is matched by its credential and prefix.
type holding struct {
	position flat.Ref
	reader   uint64 // see wire.ReaderOf
	prefix   string
}

func (h holding) permitsRead(reader uint64, prefix []byte) bool {
	return h.reader == reader && hasPrefix(prefix, h.prefix)
}

// takeShare gives a share to the reader that is opening it.
func (st *State) takeShare(ref flat.Ref, p *wire.Position) {
	st.fenceHolder(ref)
	st.setHolder(ref, p.Holder)
	if st.reopens(p) {
		st.consumers.change(ref, func(c *consumer) { c.heldAt = p.Made }) // so its successor in the lost history can still take it
	}
	st.entry.Fold(p.Holder, uint64(st.entry.At))
}

// dropShares deletes the positions of a name's shares, but for the first, and fences all their readers.
func (st *State) dropShares(first *consumer) {
	for index := range first.shares {
		ref := st.consumers.find(first.withIndex(index))
		if st.fenceHolder(ref); index > 0 {
			st.listPosition(ref)
			st.consumers.remove(ref)
		}
	}
}

// fenceHolder takes a share from its reader. A read does not say which name it is of, so from
// format 4 on the reader also loses the share of any other name that would permit the same reads.
func (st *State) fenceHolder(ref flat.Ref) {
	c := *st.consumers.at(ref)
	for _, h := range slices.Clone(st.consumers.holders[c.claim()]) {
		if h.position == ref || st.entry.Format.Has(rule.FencingAcrossNames) && h.permitsRead(c.reader(), []byte(c.prefix)) {
			st.setHolder(h.position, 0)
		}
	}
}

func (st *State) setHolder(ref flat.Ref, holder uint64) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.consumers.unlistHolder(ref)
	c := st.consumers.at(ref)
	c.holder, c.heldAt, st.changes.position = holder, st.entry.At, st.entry.At
	st.consumers.edit(ref, c)
	st.consumers.listHolder(ref)
}

func (c *consumers) listHolder(ref flat.Ref) {
	if c.holders == nil {
		c.holders = map[wire.Claim][]holding{}
	}
	if v := c.at(ref); v.holder != 0 {
		c.holders[v.claim()] = append(c.holders[v.claim()], holding{ref, v.reader(), v.prefix})
	}
}

func (c *consumers) unlistHolder(ref flat.Ref) {
	claim := c.at(ref).claim()
	if rest := slices.DeleteFunc(c.holders[claim], func(h holding) bool { return h.position == ref }); len(rest) > 0 {
		c.holders[claim] = rest
	} else {
		delete(c.holders, claim)
	}
}

// HoldsShare reports whether a reader has the share that it claims, of a name that has what it reads. Any goroutine may call it.
func (st *State) HoldsShare(read *wire.Fetch) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.ContainsFunc(st.consumers.holders[read.Claim], func(h holding) bool { return h.permitsRead(read.Reader, read.Prefix) })
}

// encodeFormat3 writes what format 3 adds to a position.
//
//	| everywhere | shares | index, holder 8 and held at, unless shares is 0 |
func (c *consumer) encodeFormat3(e *flat.Encoder) {
	e.Bool(c.everywhere)
	e.Uint(uint64(c.shares))
	if c.shares != 0 {
		e.Uint(uint64(c.index))
		e.Word(c.holder)
		e.Uint(uint64(c.heldAt))
	}
}

func (c *consumer) decodeFormat3(d *flat.Decoder) {
	c.everywhere, c.shares = d.Bool(), uint16(d.AtMost("a number of shares", wire.MaxShares))
	if c.shares != 0 {
		c.index, c.holder, c.heldAt = uint16(d.AtMost("a share", uint64(c.shares-1))), d.Word(), wire.Commit(d.Uint())
	}
}

// checkShares fails unless every name that was loaded has all its shares.
func (c *consumers) checkShares(d *flat.Decoder) {
	for _, ref := range c.others {
		v := c.at(ref)
		if v.shares == 0 {
			continue
		}
		next := c.others[v.withIndex((v.index+1)%v.shares)]
		if next == 0 || c.at(next).shares != v.shares {
			d.Fail("consumer %q lacks some of its %d shares", v.name, v.shares)
			return
		}
	}
}
