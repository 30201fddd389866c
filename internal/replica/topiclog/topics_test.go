package topiclog

import (
	"fmt"
	"testing"

	"github.com/zeebo/xxh3"
)

// A gateway can compute any hash that has no seed, and so put all its topics in one place.
func TestTopicsChosenToCollideDoNot(t *testing.T) {
	const chosen, places = 200, 1 << 10
	found := map[uint64]bool{}
	for n, i := 0, 0; n < chosen; i++ {
		if name := fmt.Append(nil, "meters/", i); xxh3.Hash(name)%places == 0 {
			found[Hash(name)%places], n = true, n+1
		}
	}
	if len(found) < chosen/2 {
		t.Errorf("%d names fall in %d places", chosen, len(found))
	}
}
