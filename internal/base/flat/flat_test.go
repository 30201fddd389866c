package flat

import (
	"math/rand/v2"
	"testing"
)

// The hashes share a shard and crowd the end of it, so probes collide and wrap around.
func TestIndexAgainstMap(t *testing.T) {
	var x Index
	held, random := map[Ref]bool{}, rand.New(rand.NewPCG(1, 2))
	hash := func(r Ref) uint64 { return uint64(^uint32(r % 23)) }
	for range 5000 {
		if r := Ref(1 + random.IntN(80)); held[r] {
			x.Remove(hash(r), r)
			delete(held, r)
		} else {
			x.Add(hash(r), r)
			held[r] = true
		}
		for r := Ref(1); r <= 80; r++ {
			if found := x.Find(hash(r), func(other Ref) bool { return other == r }); (found == r) != held[r] {
				t.Fatalf("found %d for %d, held %v", found, r, held[r])
			}
		}
	}
	if x.Bytes() > 128*8 {
		t.Errorf("churn grew the index to %d bytes", x.Bytes())
	}
}

func fill(p *Pool[int], n Ref, value int) {
	for p.used < n {
		p.Alloc()
	}
	for r := Ref(1); r <= n; r++ {
		*p.Edit(r) = value
	}
}

func TestOverlappingViewsKeepTheirContents(t *testing.T) {
	var p Pool[int]
	var views []View[int]
	const n = 100 * pageLen
	for round := range 20 {
		fill(&p, n, round)
		views = append(views, p.Freeze())
		fill(&p, n, -1)
		// Up to three views are open at once, and now and then none.
		for i := round - round%3; i <= round && round%3 == 2; i++ {
			for r := Ref(1); r <= n; r++ {
				if got := *views[i].At(r); got != i {
					t.Fatalf("element %d of view %d is %d", r, i, got)
				}
			}
			views[i].Release()
		}
	}
}

func TestCopiesReusePages(t *testing.T) {
	var p Pool[int]
	const n = 1000 * pageLen
	fill(&p, n, 0)
	allocs := testing.AllocsPerRun(5, func() {
		view := p.Freeze()
		fill(&p, n, 1)
		view.Release()
	})
	// The view's own list of pages, and at first a longer list of spare ones.
	if allocs > 2 || p.Bytes() > 2*(n+pageLen)*8*11/10 {
		t.Errorf("%v allocations a view, and %d bytes", allocs, p.Bytes())
	}
}
