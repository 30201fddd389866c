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
	buckets []bucket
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

func tagOf(hash uint32) uint64 { return uint64(uint8(hash) | 0x80) }

// candidates has a bit in byte i for each cell i that has hash, and for a few others in use.
func (b *bucket) candidates(hash uint32) uint64 {
	differ := b.tags ^ tagOf(hash)*lowBits
	return (differ - lowBits) &^ differ & highBits
}

func firstOf(set uint64) int { return bits.TrailingZeros64(set) >> 3 }

func (x *Index) shard(hash uint64) *shard { return &x.shards[hash>>(64-shardBits)] }

// bucket returns the one that lies so many past the home of hash.
func (s *shard) bucket(hash uint32, past int) *bucket {
	i := int(uint64(hash)*uint64(len(s.buckets))>>32) + past
	if i >= len(s.buckets) {
		i -= len(s.buckets)
	}
	return &s.buckets[i]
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
		s.buckets = Make[bucket](nextSize(len(old), int(hash>>(64-shardBits))))
		for i := range old {
			for set := old[i].tags & highBits; set != 0; set &= set - 1 {
				s.place(old[i].cells[firstOf(set)])
			}
		}
	}
	s.place(cell{uint32(hash), r})
}

// nextSize returns the number of buckets that a shard grows to. The shards fill at the same pace,
// so each has a factor of its own, from 1.25 to 1.31. Otherwise they would all be rehashed at once.
func nextSize(buckets, shard int) int { return buckets + 1 + buckets*(256+shard)/1024 }

// Build fills an empty index with those Refs from 1 to last for which hashOf gives a hash, of which there are about count.
// It is several times as quick as Add. It leaves out a Ref if repeats says so, of an earlier one that may have the same hash.
func (x *Index) Build(count int, last Ref, hashOf func(Ref) (hash uint64, wanted bool), repeats func(earlier, r Ref) bool) {
	x.Reserve(count)
	var hashes [64]uint64
	var refs [len(hashes)]Ref
	for next := Ref(1); next <= last; {
		n := 0
		for ; next <= last && n < len(refs); next++ {
			if hash, wanted := hashOf(next); wanted {
				hashes[n], refs[n], n = hash, next, n+1
			}
		}
		x.Fetch(hashes[:n])
		for i, r := range refs[:n] {
			if x.Find(hashes[i], func(earlier Ref) bool { return repeats(earlier, r) }) == 0 {
				x.Add(hashes[i], r)
			}
		}
	}
}

// Reserve gives an empty index the size that adding so many Refs would.
func (x *Index) Reserve(count int) {
	for i := range x.shards {
		size := 0
		for size*bucketLoad < count>>shardBits {
			size = nextSize(size, i)
		}
		x.shards[i].buckets = Make[bucket](size)
	}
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
			if i := firstOf(set); b.cells[i] == (cell{uint32(hash), r}) {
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
