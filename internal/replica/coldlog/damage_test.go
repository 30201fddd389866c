package coldlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// objects are a volume.Shelf and a volume.Decoder, of entries without topics.
type objects map[string][]byte

func (o objects) Begin(volume.Span, bool) (*blocks.Writer, error) {
	return blocks.NewWriter(blocks.Object{Name: fmt.Sprint("object ", len(o))}, nil), nil
}

func (o objects) Put(w *blocks.Writer) error { o[w.Name] = w.Bytes(); return nil }

func (objects) Decode([]wire.Record, *vsr.Entry, func([]byte) bool, func(vsr.Op, []byte)) []wire.Record {
	return nil
}

// archiveOf returns one volume of entries that each have their op as their commit number.
func archiveOf(t *testing.T, count int) (objects, archived.List) {
	var entries []vsr.Entry
	for h := (vsr.Header{Kind: vsr.KindBatch, Numbers: 1, Clock: 1}); len(entries) < count; h = entries[len(entries)-1].Header {
		h.Op, h.Last, h.Parent = h.Op+1, h.Last+1, h.Sum
		entries = append(entries, vsr.Seal(h, make([]byte, vsr.HeaderSize)))
	}
	stored, binder := objects{}, new(volume.Binder)
	for piece := range slices.Chunk(entries, 12) {
		w, _ := stored.Begin(volume.Span{}, false)
		binder.Add(volume.Pack(w, piece, stored, 2*vsr.HeaderSize))
		_ = stored.Put(w)
	}
	label, binding := binder.Bind(volume.Shape{Leaf: 100, Object: 300, Fanout: 6}, stored)
	list, offering := archived.List{}.Offer(archived.Volume{Label: label, Store: "store"}, 0)
	list, proving := list.Settle(label.Head.Name, true, 0)
	if err := errors.Join(binding, offering, proving); err != nil {
		t.Fatal(err)
	}
	return stored, list
}

// readAt reads the entry of one op, and returns the pass that ended the wait for the store.
func readAt(c *Cache, list archived.List, op vsr.Op) *Log {
	for {
		log := NewLog(c, list, nil, tail(1000), nil)
		if _, _ = log.Read(op, 1); !log.Lacks() {
			return log
		}
		c.Supply(log, func() {})
	}
}

func (o objects) cache(now *time.Duration) *Cache {
	return NewCache(CacheBytes, func(r Request, work func([]byte, error), done func()) {
		if object, found := o[r.Name]; found {
			work(object[r.Offset:r.Offset+r.Length], nil)
		} else {
			work(nil, blocks.ErrMissing)
		}
		done()
	}, func() time.Duration { return *now })
}

func TestAnErrorPassesOnlyEntriesThatCannotBeReadAndSaysIfTheyMayBeIntact(t *testing.T) {
	const count = 96
	sound, list := archiveOf(t, count)
	for name, object := range sound {
		for _, missing := range []bool{true, false} {
			stored := maps.Clone(sound)
			if stored[name] = slices.Clone(object); missing {
				delete(stored, name)
			} else {
				stored[name][0]++
			}
			c, stops := stored.cache(new(time.Duration)), 0
			for op := vsr.Op(1); op <= count; op++ {
				log := readAt(c, list, op)
				if log.failure == nil {
					continue
				}
				hasEntries := slices.ContainsFunc([]int{0, 1, 2, 3, 4, 5, 6, 7}, func(i int) bool { return name == fmt.Sprint("object ", i) })
				if stops++; strings.Contains(log.failure.Error(), "INTACT") == hasEntries {
					t.Errorf("%s has entries: %v, and the error is: %v", name, hasEntries, log.failure)
				}
				for ; op < vsr.Op(log.lost); op++ {
					if readAt(c, list, op+1).failure == nil {
						t.Fatalf("%s is missing: %v, and the error passes entry %d, which can be read", name, missing, op+1)
					}
				}
			}
			if stops != 1 {
				t.Errorf("%s is missing: %v, and stops a reader %d times", name, missing, stops)
			}
		}
	}
}

func TestDamageIsForgottenOnceItsVolumeIsRelistedInTheSameStore(t *testing.T) {
	stored, list := archiveOf(t, 24)
	delete(stored, "object 0")
	var now time.Duration
	c, old := stored.cache(&now), list.Proved()[0]
	readAt(c, list, 1)
	anew := old.Label
	anew.Head.Name = "another"
	relisted, err := list.Relist(archived.Relisting{Head: old.Head.Name, Last: old.Last, Store: old.Store, Labels: []volume.Label{anew}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	for i, l := range []archived.List{list, relisted} {
		now += recheckEvery
		if c.Tick(l); (c.Stats().Damage == nil) != (i == 1) {
			t.Errorf("after %d relistings the damage is %v", i, c.Stats().Damage)
		}
	}
}
