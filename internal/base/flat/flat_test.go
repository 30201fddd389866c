package flat

import (
	"math/rand/v2"
	"sync"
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

func TestAViewCostsOnlyTheElementsThatChangeBeforeItReadsThem(t *testing.T) {
	var p Pool[int]
	const n = 100 * pageLen
	fill(&p, n, 0)
	alone, view := p.Bytes(), p.Freeze()
	for r := range view.Drain() {
		if *p.Edit(r) = 1; r%pageLen == 1 {
			*p.Edit(r + pageLen/2) = 2
			*p.Edit(r + pageLen/2) = 3
		}
	}
	if copies := (p.Bytes() - alone) / 8; copies != n/pageLen {
		t.Errorf("it made %d copies of %d elements", copies, n/pageLen)
	}
}

func TestAViewIsDrainedWhileItsPoolChanges(t *testing.T) {
	var p Pool[int]
	var readers sync.WaitGroup
	const n = 5*pageLen + 7
	for round := range 50 {
		fill(&p, n, round)
		view := p.Freeze()
		readers.Go(func() {
			defer view.Release()
			count := Ref(0)
			for r, value := range view.Drain() {
				if count++; r != count || *value != round {
					t.Errorf("view %d gave %d for element %d, as its number %d", round, *value, r, count)
					return
				}
			}
			if count != n {
				t.Errorf("view %d has %d elements", round, count)
			}
		})
	}
	readers.Wait()
}

func TestShardsGrowAtDifferentTimes(t *testing.T) {
	var x Index
	for r := Ref(1); r <= 1_000_000; {
		before := x.Bytes()
		for end := r + 1 + r/50; r < end; r++ {
			x.Add(Mix(uint64(r), 0), r)
		}
		if r > 100_000 && x.Bytes() > before+before/12 {
			t.Fatalf("2%% more elements took the index from %d to %d bytes", before, x.Bytes())
		}
	}
}

func TestCountsAgainstMap(t *testing.T) {
	var c Counts
	want, random := map[uint64]int{}, rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		word := uint64(1) << random.IntN(65) // so that every bit must be kept
		change := max(random.IntN(41)-20, -want[word])
		if want[word] += change; c.Add(word, change) != want[word] || c.Get(word) != want[word] {
			t.Fatalf("the count of %x is %d, want %d", word, c.Get(word), want[word])
		}
	}
}
