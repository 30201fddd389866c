package flat

// Counts has a count for each of many well-spread words, in about 14 bytes each. The zero Counts has all at 0.
//
// It keeps no elements beside its Index. That holds 38 bits of each word as the hash, and the Ref has the other 26 and the count.
type Counts struct {
	index Index
	large map[uint64]int // the counts from countMask on
}

const (
	countBits = shardBits
	countMask = 1<<countBits - 1
)

// middle returns the bits of a word that an Index does not keep, above room for the count.
func middle(word uint64) Ref { return Ref(word>>32) << countBits }

func (c *Counts) find(word uint64) Ref {
	return c.index.Find(word, func(r Ref) bool { return r&^countMask == middle(word) })
}

// Get returns a word's count.
func (c *Counts) Get(word uint64) int {
	if count := c.find(word) & countMask; count < countMask {
		return int(count)
	}
	return c.large[word]
}

// Add changes a word's count, which must not become negative, and returns the result.
func (c *Counts) Add(word uint64, change int) int {
	old := c.find(word)
	count := int(old&countMask) + change
	if old&countMask == countMask {
		if count = c.large[word] + change; count >= countMask {
			c.large[word] = count
			return count
		}
		delete(c.large, word)
	}
	if count >= countMask {
		if c.large == nil {
			c.large = map[uint64]int{}
		}
		c.large[word] = count
	}
	if old != 0 {
		c.index.Remove(word, old)
	}
	if count > 0 {
		c.index.Add(word, middle(word)|Ref(min(count, countMask)))
	}
	return count
}

// Fetch asks for the memory that finding a word's count will read.
func (c *Counts) Fetch(word uint64) { c.index.fetch(word) }

// Bytes returns about the memory held.
func (c *Counts) Bytes() int64 { return c.index.Bytes() + int64(len(c.large))*32 }

// Len returns how many words have a count above 0.
func (c *Counts) Len() (n int) {
	for i := range c.index.shards {
		n += c.index.shards[i].count
	}
	return n
}
