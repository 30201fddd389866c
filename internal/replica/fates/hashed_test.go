package fates

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestTheOldestPartsForgetTheirHashesByAgeAndByCount(t *testing.T) {
	var h hashed
	add := func(names int, now uint64) *part {
		p := &part{stages: make([]stage, names)}
		h.add(p, make([]wire.Key, names), now)
		return p
	}
	expect := func(when string, kept int, parts ...*part) {
		t.Helper()
		count := 0
		for i, p := range parts {
			if count += len(p.readers); (p.readers != nil) != (i >= len(parts)-kept) {
				t.Errorf("%s: part %d has %d hashes, though the newest %d should keep theirs", when, i, len(p.readers), kept)
			}
		}
		if len(h.parts) != kept || h.count != count {
			t.Errorf("%s: %d parts are listed with %d names, want %d with %d", when, len(h.parts), h.count, kept, count)
		}
	}
	first, second := add(groupSize, 0), add(groupSize, 1)
	h.forget(hashedFor - 1)
	expect("within the time", 2, first, second)
	h.forget(hashedFor)
	expect("after the time", 1, first, second)
	third := add(maxHashed, hashedFor)
	expect("beyond the count", 1, first, second, third)
	h.forget(2 * hashedFor)
	expect("at the end", 0, first, second, third)
}
