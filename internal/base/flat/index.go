package flat

// shardBits splits an Index so that growing rehashes a 64th of it at a time.
const shardBits = 6

// Index finds Refs by a 64-bit hash of a key that the caller stores. It probes
// linearly and closes the gap on removal, so churn leaves no tombstones and
// never makes it grow. The zero Index is empty.
type Index struct {
	shards [1 << shardBits]shard
}

type shard struct {
	cells []cell // a power of two, at most three quarters full
	count int
}

type cell struct {
	hash uint32
	ref  Ref
}

func (x *Index) shard(hash uint64) *shard { return &x.shards[hash>>(64-shardBits)] }

// Find returns the Ref stored under hash that match accepts, or 0.
func (x *Index) Find(hash uint64, match func(Ref) bool) Ref {
	cells := x.shard(hash).cells
	if len(cells) == 0 {
		return 0
	}
	mask := uint32(len(cells) - 1)
	for i := uint32(hash) & mask; ; i = (i + 1) & mask {
		if c := cells[i]; c.ref == 0 || c.hash == uint32(hash) && match(c.ref) {
			return c.ref
		}
	}
}

// Add stores r, which must be absent, under hash.
func (x *Index) Add(hash uint64, r Ref) {
	s := x.shard(hash)
	if s.count++; s.count*4 > len(s.cells)*3 {
		old := s.cells
		s.cells = make([]cell, max(4, 2*len(old)))
		for _, c := range old {
			if c.ref != 0 {
				s.place(c)
			}
		}
	}
	s.place(cell{uint32(hash), r})
}

func (s *shard) place(c cell) {
	mask := uint32(len(s.cells) - 1)
	i := c.hash & mask
	for s.cells[i].ref != 0 {
		i = (i + 1) & mask
	}
	s.cells[i] = c
}

// Remove forgets r, which must be stored under hash.
func (x *Index) Remove(hash uint64, r Ref) {
	s := x.shard(hash)
	cells, mask := s.cells, uint32(len(s.cells)-1)
	hole := uint32(hash) & mask
	for ; cells[hole].ref != r; hole = (hole + 1) & mask {
		if cells[hole].ref == 0 {
			panic("flat: removing an element that the index does not hold")
		}
	}
	for i := (hole + 1) & mask; cells[i].ref != 0; i = (i + 1) & mask {
		// A cell may move back only as far as its home position.
		if (i-cells[i].hash)&mask >= (i-hole)&mask {
			cells[hole], hole = cells[i], i
		}
	}
	cells[hole] = cell{}
	s.count--
}

// Bytes returns the memory held.
func (x *Index) Bytes() (n int64) {
	for i := range x.shards {
		n += int64(len(x.shards[i].cells)) * 8
	}
	return n
}
