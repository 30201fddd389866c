package coldlog_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/lab/madelog"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/logread"
)

// A shelf has objects by their names.
type shelf map[string][]byte

func (s shelf) Begin(volume.Span, bool) (*blocks.Writer, error) {
	return blocks.NewWriter(blocks.Object{Name: fmt.Sprint(len(s))}, nil), nil
}

func (s shelf) Put(w *blocks.Writer) error {
	s[w.Name] = w.Bytes()
	return nil
}

// archive puts all but the last entries of a log in proved volumes.
func (s shelf) archive(t *testing.T, made *madelog.Log) (list archived.List) {
	for entries := range slices.Chunk(made.Entries[:len(made.Entries)-2], 300) {
		var b volume.Binder
		w, _ := s.Begin(volume.Span{}, false)
		b.Add(volume.Pack(w, entries, broker.NewBareDecoder(), 2000))
		_ = s.Put(w)
		label, err := b.Bind(volume.Shape{Block: 2000, Leaf: 1000, Object: 4000, Fanout: 8}, s)
		offered, offering := list.Offer(archived.Volume{Label: label}, 0)
		proved, proving := offered.Settle(label.Head.Name, true, 0)
		if list = proved; errors.Join(err, offering, proving) != nil {
			t.Fatal(err, offering, proving)
		}
	}
	return list
}

func TestAReadEndsThoughTheLogBetweenAnEntryAndItsVerdictsOutgrowsTheCache(t *testing.T) {
	const cacheBytes, records = 64 << 10, 1000
	made, store := madelog.New(1), shelf{}
	for i := range records + 10 {
		made.Write(i >= records, "t")
	}
	list := store.archive(t, made)
	var landing []func()
	cache := coldlog.NewCache(cacheBytes, func(r coldlog.Request, work func([]byte, error), done func()) {
		work(store[r.Name][r.Offset:r.Offset+r.Length], nil)
		landing = append(landing, done)
	}, func() time.Duration { return time.Second })
	var q logread.Query
	for passes, read := 0, 0; read < records; passes++ {
		log := coldlog.NewLog(cache, list, made.State.NewDecoder(), made, nil)
		if err := made.State.NewReader(log).Serve(&q); passes == 2*records || err != nil && !log.Lacks() {
			t.Fatalf("after %d passes it has %d records: %v", passes, read, err)
		}
		q.After, read = q.Answer.Through, read+int(q.Answer.Count)
		for cache.Supply(log, nil); len(landing) > 0; landing = landing[1:] {
			landing[0]()
		}
	}
}
