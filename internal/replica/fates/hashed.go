package fates

import "corvale.example/harrowgate/internal/proto/wire"

// A permit names its gateway by a hash, and making that again from the name would be most of its cost. So the newest
// parts keep their names' hashes: for hashedFor milliseconds, and at most maxHashed of them, which take 32 MiB.
const hashedFor, maxHashed = 60_000, 1 << 22

// hashed lists the parts that have their readers, oldest first. It has no effect but on speed.
type hashed struct {
	parts []hashedPart
	count int // of names
}

type hashedPart struct {
	*part
	since uint64
}

// add does nothing unless it is given a key for each name, and the part has enough of those to be worth an element.
func (h *hashed) add(p *part, keys []wire.Key, now uint64) {
	if len(keys) < len(p.stages) || len(p.stages) < groupSize {
		return
	}
	p.readers = make([]uint64, len(p.stages))
	for i := range p.readers {
		p.readers[i] = wire.ReaderOf(keys[i])
	}
	h.parts, h.count = append(h.parts, hashedPart{p, now}), h.count+len(p.readers)
	h.forget(now)
}

func (h *hashed) forget(now uint64) {
	for len(h.parts) > 0 && (h.count > maxHashed || now >= h.parts[0].since+hashedFor) {
		h.count -= len(h.parts[0].readers)
		h.parts[0].readers = nil
		h.parts = without(h.parts, 0)
	}
}

func (p *part) reader(i int) uint64 {
	if p.readers != nil {
		return p.readers[i]
	}
	return readerOf(p.name(i))
}
