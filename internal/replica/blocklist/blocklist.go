// Package blocklist keeps every revocation that a replica has ever known to be in force, apart
// from its log. The log alone is not enough: it takes time to apply, its end is not known to be
// committed after a power cut, and it can be lost or put back to an old copy.
//
// Revocations only grow, so two lists merge in any order by taking each name's later time.
package blocklist

import (
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

// parts is how many pieces a list has, by a key's first byte. Replicas send each other only those that differ.
const parts = 256

// A Summary has a checksum of each part of a list, in 8 bytes.
type Summary [8 * parts]byte

// A List is safe for concurrent use. None of its methods but Save waits for the disk.
type List struct {
	mu      sync.RWMutex
	parts   [parts]map[wire.Key]uint64
	sums    [parts]uint64
	names   int
	unsaved []wire.Revocation

	file file
}

// Refuses reports whether a node's certificate is revoked.
func (l *List) Refuses(name string, issued uint64) bool { return issued < l.RevokedBefore(name) }

// RevokedBefore returns the time of a name's revocation, or 0.
func (l *List) RevokedBefore(name string) uint64 {
	key := wire.KeyOf(name)
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.parts[key[0]][key]
}

// Add takes revocations, and returns those that are news.
func (l *List) Add(list []wire.Revocation) (news []wire.Revocation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range list {
		part := r.Key[0]
		before := l.parts[part][r.Key]
		if r.IssuedBefore <= before {
			continue
		}
		if l.parts[part] == nil {
			l.parts[part] = map[wire.Key]uint64{}
		}
		if before == 0 {
			l.names++
		} else {
			l.sums[part] -= xxh3.HashSeed(r.Key[:], before)
		}
		l.sums[part] += xxh3.HashSeed(r.Key[:], r.IssuedBefore)
		l.parts[part][r.Key] = r.IssuedBefore
		news = append(news, r)
	}
	l.unsaved = append(l.unsaved, news...)
	return news
}

// Summary describes the list to another replica.
func (l *List) Summary() (s Summary) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for part, sum := range l.sums {
		binary.LittleEndian.PutUint64(s[8*part:], sum)
	}
	return s
}

// Beyond returns all that the list with this summary lacks, and the rest of the same parts.
func (l *List) Beyond(theirs *Summary) (list []wire.Revocation) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for part, sum := range l.sums {
		if sum == binary.LittleEndian.Uint64(theirs[8*part:]) {
			continue
		}
		for key, before := range l.parts[part] {
			list = append(list, wire.Revocation{Key: key, IssuedBefore: before})
		}
	}
	return list
}

// All returns each name's revocation.
func (l *List) All() []wire.Revocation { return l.Beyond(new(Summary)) }
