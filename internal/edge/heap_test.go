package edge

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAHeapGivesTheLeastKeyThatWasSetFirst(t *testing.T) {
	var h credentialHeap
	var model []*credential // in the order in which they were set
	all, random := make([]credential, 300), rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		cred, what := &all[random.IntN(len(all))], random.IntN(5)
		if what == 0 && len(model) > 0 {
			cred = h.first()
		}
		if model = slices.DeleteFunc(model, func(c *credential) bool { return c == cred }); what < 2 {
			h.remove(cred)
		} else {
			h.set(cred, time.Duration(random.IntN(50)))
			model = append(model, cred)
		}
		byKey := func(a, b *credential) int { return cmp.Compare(a.heaps[0].key, b.heaps[0].key) }
		if h.Len() != len(model) || len(model) > 0 && h.first() != slices.MinFunc(model, byKey) {
			t.Fatalf("it has %d of %d, or the wrong one first", h.Len(), len(model))
		}
	}
}
