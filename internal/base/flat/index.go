package flat

import "math/bits"

const (
	// shardBits splits an Index so that growing rehashes a 64th of it at a time.
	shardBits = 6
	// A bucket has bucketLen cells, and a shard grows before they average more than bucketLoad in use.
	bucketLen, bucketLoad = 7, 5
)

// Index finds Refs by a 64-bit hash of a key that the caller stores. A lookup
// nearly always reads one cache line, and takes the same branches each time.
// Churn leaves no tombstones and never makes it grow. The zero Index is empty.
type Index struct {
	shards [1 << shardBits]shard
}

type shard struct {
	buckets []bucket // a power of two
	count   int
}

// A bucket is one cache line.
type bucket struct {
	// Byte i of tags is 0 if cell i is empty, and otherwise its tagOf. The last byte
	// counts the Refs that found the bucket full, and lie further on. At 255 it stays.
	tags  uint64
	cells [bucketLen]cell
}

type cell struct {
	hash uint32
	ref  Ref
}

const (
	lowBits  = 0x0001010101010101
	highBits = lowBits << 7
	onePast  = 1 << (8 * bucketLen)
	manyPast = 255 * onePast
)

func tagOf(hash uint32) uint64 { return uint64(hash>>25 | 0x80) }

// candidates has a bit in byte i for each cell i that has hash, and for a few others in use.
func (b *bucket) candidates(hash uint32) uint64 {
	differ := b.tags ^ tagOf(hash)*lowBits
	return (differ - lowBits) &^ differ & highBits
}

func firstOf(set uint64) int { return bits.TrailingZeros64(set) >> 3 }

func (x *Index) shard(hash uint64) *shard { return &x.shards[hash>>(64-shardBits)] }

// bucket returns the one that lies so many past the home of hash.
func (s *shard) bucket(hash uint32, past int) *bucket {
	return &s.buckets[(int(hash)+past)&(len(s.buckets)-1)]
}

// Find returns the Ref stored under hash that match accepts, or 0. A nil match accepts any.
func (x *Index) Find(hash uint64, match func(Ref) bool) Ref {
	s := x.shard(hash)
	for past := range s.buckets {
		b := s.bucket(uint32(hash), past)
		for set := b.candidates(uint32(hash)); set != 0; set &= set - 1 {
			if c := b.cells[firstOf(set)]; c.hash == uint32(hash) && (match == nil || match(c.ref)) {
				return c.ref
			}
		}
		if b.tags < onePast {
			break
		}
	}
	return 0
}

// Add stores r, which must be absent, under hash.
func (x *Index) Add(hash uint64, r Ref) {
	s := x.shard(hash)
	s.count++
	if s.count > len(s.buckets)*bucketLoad {
		old := s.buckets
		s.buckets = make([]bucket, max(1, 2*len(old)))
		for i := range old {
			for set := old[i].tags & highBits; set != 0; set &= set - 1 {
				s.place(old[i].cells[firstOf(set)])
			}
		}
	}
	s.place(cell{uint32(hash), r})
}

func (s *shard) place(c cell) {
	for past := 0; ; past++ {
		b := s.bucket(c.hash, past)
		if empty := ^b.tags & highBits; empty != 0 {
			i := firstOf(empty)
			b.cells[i], b.tags = c, b.tags|tagOf(c.hash)<<(8*i)
			return
		}
		if b.tags < manyPast {
			b.tags += onePast
		}
	}
}

// Remove forgets r, which must be stored under hash.
func (x *Index) Remove(hash uint64, r Ref) {
	s := x.shard(hash)
	s.count--
	for past := range s.buckets {
		b := s.bucket(uint32(hash), past)
		for set := b.candidates(uint32(hash)); set != 0; set &= set - 1 {
			if i := firstOf(set); b.cells[i].ref == r {
				b.tags &^= 0xff << (8 * i)
				return
			}
		}
		if b.tags < manyPast {
			b.tags -= onePast
		}
	}
	panic("flat: removing an element that the index does not hold")
}

// Bytes returns the memory held.
func (x *Index) Bytes() (n int64) {
	for i := range x.shards {
		n += int64(len(x.shards[i].buckets)) * 64
	}
	return n
}
