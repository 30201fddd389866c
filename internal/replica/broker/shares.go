package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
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
	holder uint64      // see wire.Claim; 0 until it is first opened
	heldAt wire.Commit // when that reader took it
}

func (c *consumer) share() wire.Share { return wire.Share{Index: c.index, Count: c.shares} }

func (c *consumer) claim() wire.Claim { return wire.Claim{Share: c.share(), Holder: c.holder} }

// fences reports whether an operation comes from another reader than the share's.
func (c *consumer) fences(p *wire.Position) bool { return c.holder != p.Holder }

// takeShare gives a share to the reader that is opening it.
func (b *Broker) takeShare(ref flat.Ref, holder uint64) {
	c := b.consumers.pool.Edit(ref)
	b.countHolder(c.claim(), c.prefix, -1)
	b.countHolder(wire.Claim{Share: c.share(), Holder: holder}, c.prefix, +1)
	c.holder, c.heldAt, b.changes.position = holder, b.walk.at, b.walk.at
	b.fold(holder, uint64(b.walk.at))
}

// dropShares deletes the positions of a name's shares, but for the first, and fences all their readers.
func (b *Broker) dropShares(first *consumer) {
	b.countHolder(first.claim(), first.prefix, -1)
	for index := uint16(1); index < first.shares; index++ {
		ref := b.consumers.byName[first.withIndex(index)]
		b.unfile(ref)
		b.countHolder(b.consumers.pool.At(ref).claim(), first.prefix, -1)
		b.consumers.remove(ref)
	}
}

func (b *Broker) countHolder(claim wire.Claim, prefix string, change int) {
	if claim.Holder == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.consumers.countHolder(claim, prefix, change)
}

func (c *consumers) countHolder(claim wire.Claim, prefix string, change int) {
	if c.holders == nil {
		c.holders = map[wire.Claim][]string{}
	}
	if list := c.holders[claim]; change > 0 {
		c.holders[claim] = append(list, prefix)
	} else if i := slices.Index(list, prefix); i >= 0 {
		c.holders[claim] = slices.Delete(list, i, i+1)
	}
	if len(c.holders[claim]) == 0 {
		delete(c.holders, claim)
	}
}

// holds reports whether a reader has the share that it claims, of a name that has what it reads. Any goroutine may call it.
func (b *Broker) holds(read *wire.Fetch) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.consumers.holders[read.Claim], func(prefix string) bool { return hasPrefix(read.Prefix, prefix) })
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
	for _, v := range c.all() {
		if v.shares == 0 {
			continue
		}
		next := c.byName[v.withIndex((v.index+1)%v.shares)]
		if next == 0 || c.pool.At(next).shares != v.shares {
			d.Fail("consumer %q lacks some of its %d shares", v.name, v.shares)
			return
		}
	}
}
