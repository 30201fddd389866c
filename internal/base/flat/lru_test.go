package flat

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

type entry struct {
	key   Key
	value int
}

func contents(v *LRUView[int]) (list []entry) {
	for key, value := range v.All() {
		list = append(list, entry{*key, *value})
	}
	return list
}

// Views overlap, end in any order, and are read by other goroutines while the LRU changes.
func TestLRUAndItsViewsAgainstLists(t *testing.T) {
	var l LRU[int]
	var lists [2][]entry // the second is set aside
	var readers sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 2))
	starts := make([]chan struct{}, 3)
	for step := range 50_000 {
		key, side := Key{byte(random.IntN(200))}, random.IntN(2)
		r, e := l.Find(&key), entry{key, step}
		is := func(other entry) bool { return other.key == key }
		if held := slices.ContainsFunc(slices.Concat(lists[:]...), is); held != (r != 0) {
			t.Fatalf("step %d: found %d, held %t", step, r, held)
		}
		for likely := Ref(step % 16); likely <= l.links.Last(); likely += 16 { // in use or not
			if got := l.FindLikely(&key, likely); got != r {
				t.Fatalf("step %d: found %d, but %d when %d was likely", step, r, got, likely)
			}
		}
		if r != 0 && random.IntN(4) == 0 {
			*l.Edit(r) = step
			for _, list := range lists {
				if i := slices.IndexFunc(list, is); i >= 0 {
					list[i] = e
				}
			}
			continue
		}
		lists = [2][]entry{slices.DeleteFunc(lists[0], is), slices.DeleteFunc(lists[1], is)}
		switch {
		case r == 0:
			_, value := []func(*Key) (Ref, *int){l.Add, l.AddAside}[side](&key)
			*value, lists[side] = step, append(lists[side], e)
		case random.IntN(3) == 0:
			l.Remove(r)
		default:
			*[]func(Ref) *int{l.Use, l.SetAside}[side](r), lists[side] = step, append(lists[side], e)
		}
		if random.IntN(50) > 0 {
			continue
		}
		i := random.IntN(len(starts))
		if starts[i] != nil {
			close(starts[i])
		}
		view, want, start := l.Freeze(), slices.Concat(lists[:]...), make(chan struct{})
		starts[i] = start
		readers.Go(func() {
			defer view.Release()
			if <-start; !slices.Equal(contents(&view), want) {
				t.Errorf("the view from step %d changed", step)
			}
		})
	}
	for _, start := range starts {
		close(start)
	}
	readers.Wait()
}

// The order of a view has long runs in memory, single elements and holes. The LRU changes while it is drained.
func TestDrainingGivesWhatWasFrozenAndSparesCopies(t *testing.T) {
	const n = 5 * pageLen
	for _, disturbed := range []int{0, 20, n} {
		var l LRU[int]
		random := rand.New(rand.NewPCG(3, uint64(disturbed)))
		for i := range n {
			_, value := l.Add(&Key{byte(i), byte(i >> 8)})
			*value = i
		}
		for i, r := range random.Perm(n)[:disturbed] {
			[]func(Ref){l.Remove, func(r Ref) { l.Use(r) }, func(r Ref) { l.SetAside(r) }}[i%3](Ref(r + 1))
		}
		before := l.Freeze()
		want := contents(&before)
		before.Release()

		view, alone := l.Freeze(), l.Bytes()
		var got []entry
		for key, value := range view.Drain() {
			got = append(got, entry{*key, *value})
			changed := &want[random.IntN(len(want))].key
			if disturbed == 0 {
				changed = key // it has been read, so it needs no copy
			}
			*l.Edit(l.Find(changed)) = -1
		}
		if !slices.Equal(got, want) || disturbed == 0 && l.Bytes() != alone {
			t.Errorf("with %d out of place, it gave %d elements of %d or others, and %d bytes became %d", disturbed, len(got), len(want), alone, l.Bytes())
		}
	}
}

func TestCopiesEndWithTheirViews(t *testing.T) {
	var l LRU[int]
	const n = 10*pageLen - 1
	for i := range n {
		l.Add(&Key{byte(i), byte(i >> 8)})
	}
	alone, older := l.Bytes(), l.Freeze()
	for range 20 { // some view is always open
		newer := l.Freeze()
		older.Release()
		for older = newer; l.Oldest() != 0; {
			l.SetAside(l.Oldest())
		}
		for l.OldestAside() != 0 {
			l.Use(l.OldestAside())
		}
	}
	if l.Bytes() > 2*alone-l.index.Bytes() {
		t.Errorf("%d bytes have become %d", alone, l.Bytes())
	}
	older.Release()
	if l.Use(l.Oldest()); l.Bytes() != alone {
		t.Errorf("without a view, %d bytes have become %d", alone, l.Bytes())
	}
}

func TestLoadingFindsEveryKeyAndAnyRepeat(t *testing.T) {
	const n = 5000
	for _, keys := range []int{n, n - 1} {
		var l LRU[int]
		key := func(i int) *Key { return &Key{byte(i % keys), byte(i % keys >> 8)} }
		for i := range n {
			l.Load(key(i))
		}
		if repeated := l.Loaded(); repeated != Ref((n-keys)*n) {
			t.Errorf("of %d keys, element %d is called a repeat", keys, repeated)
		}
		for i := range keys {
			if r := l.Find(key(i)); r != Ref(i+1) {
				t.Fatalf("key %d is at %d", i, r)
			}
		}
	}
}
