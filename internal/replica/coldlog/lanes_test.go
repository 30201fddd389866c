package coldlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/archived"
)

func TestARequestWaitsNeitherForAnotherKindOfReaderNorForAnotherStore(t *testing.T) {
	var asked []Request // and never answered
	cache := NewCache(CacheBytes, func(r Request, _ func([]byte, error), _ func()) { asked = append(asked, r) }, func() time.Duration { return 1 })
	need := func(store string, wide bool, parts int) (begun bool) {
		l := &Log{volumes: make([]archived.Volume, 1), wide: wide, needed: make([]want, parts)}
		for i := range l.needed {
			l.needed[i].store, l.needed[i].Name = store, fmt.Sprint(len(cache.slots), "-", i)
		}
		cache.Supply(l, nil)
		return slices.ContainsFunc(asked, func(r Request) bool { return r.Name == l.needed[0].Name })
	}
	for _, firstIsWide := range []bool{true, false} {
		store := fmt.Sprint(firstIsWide)
		if !need(store, firstIsWide, 10*MaxRequests) || !need(store, !firstIsWide, 10*MaxRequests) {
			t.Errorf("a request waits, where the first reader is wide: %v", firstIsWide)
		}
	}
	if len(asked) != 2*MaxRequests {
		t.Errorf("two stores have %d requests", len(asked))
	}
}
