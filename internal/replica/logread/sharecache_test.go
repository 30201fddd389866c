package logread

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A plainLog is a log and its decoder, in which every write is a record.
type plainLog struct {
	Decoder
	entries  []vsr.Entry
	records  [][]wire.Record // by entry
	discards Discards
	skips    wire.Skips
	decoded  atomic.Int64 // entries
}

func newPlainLog(random *rand.Rand, entries int) *plainLog {
	l, last, busy := new(plainLog), wire.Commit(0), rand.NewZipf(random, 1.1, 20, 1000)
	for op := range entries {
		records := make([]wire.Record, random.IntN(12))
		for i := range records {
			last++
			records[i] = wire.Record{
				Commit: last, Topic: fmt.Appendf(nil, "%c/%d", 'a'+random.IntN(2), random.IntN(9)),
				Credential: fmt.Append(nil, "gw", busy.Uint64()), Payload: bytes.Repeat([]byte{byte(last)}, random.IntN(1<<random.IntN(11))),
			}
		}
		h := vsr.Header{Op: vsr.Op(op + 1), Last: last, Numbers: uint32(len(records))}
		l.entries, l.records = append(l.entries, vsr.Entry{Header: h}), append(l.records, records)
	}
	return l
}

func (l *plainLog) end() wire.Commit { return l.entries[len(l.entries)-1].Last }

func (l *plainLog) Read(from vsr.Op, _ int) ([]vsr.Entry, error) {
	return l.entries[from-1 : from], nil
}

func (l *plainLog) Locate(number wire.Commit) vsr.Op {
	return vsr.Op(1 + sort.Search(len(l.entries), func(i int) bool { return l.entries[i].Last >= number }))
}

func (l *plainLog) View() View {
	return View{Op: vsr.Op(len(l.entries)), Commit: l.end(), Discards: l.discards, Skips: l.skips}
}

func (l *plainLog) Decode(writes []wire.Record, e *vsr.Entry, want func([]byte) bool, _ func(vsr.Op, []byte)) []wire.Record {
	l.decoded.Add(1)
	for _, r := range l.records[e.Op-1] {
		if want(r.Topic) {
			writes = append(writes, r)
		}
	}
	return writes
}

func (*plainLog) Pending(vsr.Op) ([]byte, bool, vsr.Op) { return nil, true, 0 }

func (*plainLog) Judge(writes []wire.Record, _ *vsr.Entry, _ []byte) []wire.Record { return writes }

func (l *plainLog) reader(cache *ShareCache) *Reader {
	r := New(l, l, nil)
	r.UseCache(cache)
	return r
}

// check serves a read, compares its answer with the log, and returns where that ends.
func (l *plainLog) check(t *testing.T, r *Reader, read wire.Fetch) wire.Commit {
	q := &Query{Fetch: read}
	err := r.Serve(q)
	var want []byte
	for op := l.Locate(read.After + 1); int(op) <= len(l.entries) && l.entries[op-1].First() <= q.Answer.Through; op++ {
		for _, r := range l.records[op-1] {
			if read.After < r.Commit && r.Commit <= q.Answer.Through && read.Share.Has(r.Credential) && bytes.HasPrefix(r.Topic, read.Prefix) {
				want = r.AppendStamped(want)
			}
		}
	}
	if a := &q.Answer; err != nil || a.Result != wire.OK || a.Through <= read.After || read.Until != 0 && a.Through > read.Until || !bytes.Equal(a.Data, want) {
		t.Errorf("%+v gave %v and %d bytes through %d, where the log has %d: %v", read, a.Result, len(a.Data), a.Through, len(want), err)
		return l.end()
	}
	return q.Answer.Through
}

func TestSharesGetJustTheirRecordsWhateverTheCacheHolds(t *testing.T) {
	for seed := range uint64(8) {
		blockBytes := 64 << seed
		l, cache := newPlainLog(rand.New(rand.NewPCG(seed, 0)), 1500), NewShareCache(blockBytes)
		var readers sync.WaitGroup
		for goroutine := range uint64(3) {
			readers.Go(func() {
				random, r := rand.New(rand.NewPCG(seed, 1+goroutine)), l.reader(cache)
				for base := wire.Commit(0); base+300 < l.end(); base += wire.Commit(random.IntN(8)) {
					count := uint16(2 + 5*random.IntN(2))
					read := wire.Fetch{After: base + wire.Commit(random.IntN(300)), Prefix: []byte("a/"[:2*random.IntN(2)]), MaxBytes: uint32(random.IntN(5000))}
					read.Share, read.Until = wire.Share{Index: uint16(random.IntN(int(count))), Count: count}, wire.Commit(random.IntN(2))*(read.After+1+wire.Commit(random.IntN(99)))
					l.check(t, r, read)
				}
			})
		}
		readers.Wait()
		if held := cache.Bytes(); held == 0 || held > cachedBlocks*blockBytes {
			t.Errorf("the cache holds %d bytes in blocks of %d", held, blockBytes)
		}
		if cache.Expire(CacheLife + 1); cache.Bytes() != 0 || len(cache.divisions) != 0 {
			t.Errorf("%d bytes and %d divisions outlast their readers", cache.Bytes(), len(cache.divisions))
		}
	}
}

// The log skips numbers at each start of all replicas, and at a salvage. A reader that stood at one would be told that its history is lost.
func TestNoAnswerLeavesAShareAtANumberThatTheLogHasSkipped(t *testing.T) {
	const gap = 1 << 30
	l := newPlainLog(rand.New(rand.NewPCG(1, 2)), 200)
	l.skips = wire.Skips{{From: l.entries[99].Last, To: l.entries[99].Last + gap}}
	for op := 100; op < len(l.entries); op++ {
		l.entries[op].Last += gap
		for i := range l.records[op] {
			l.records[op][i].Commit += gap
		}
	}
	r := l.reader(NewShareCache(1 << 20))
	for index := range uint16(3) { // the later ones read from the cache
		read := wire.Fetch{}
		for read.Share = (wire.Share{Index: index, Count: 3}); read.After < l.end(); {
			read.After = l.check(t, r, read)
		}
	}
}

func TestTheLogIsDecodedOnceHoweverManySharesReadIt(t *testing.T) {
	for _, shares := range []uint16{2, 8, wire.MaxShares} {
		l := newPlainLog(rand.New(rand.NewPCG(1, 2)), 4000) // twice what the cache holds
		r, positions := l.reader(NewShareCache(16<<10)), make([]wire.Commit, shares)
		for more := true; more; {
			more = false
			for i, after := range positions {
				if read := (wire.Fetch{After: after}); after < l.end() {
					read.Share = wire.Share{Index: uint16(i), Count: shares}
					read.Until = min(after-after%512+512, l.end())
					positions[i], more = l.check(t, r, read), true
				}
			}
		}
		if times := float64(l.decoded.Load()) / float64(len(l.entries)); times > 1.1 {
			t.Errorf("%d shares decoded the log %.1f times", shares, times)
		}
	}
}

func TestAShareThatReadsAloneCachesNothing(t *testing.T) {
	l, cache := newPlainLog(rand.New(rand.NewPCG(1, 2)), 100), NewShareCache(1<<10)
	read := wire.Fetch{MaxBytes: 1000}
	for read.Share.Count = 8; read.After < l.end(); {
		read.After = l.check(t, l.reader(cache), read)
	}
	if cache.Bytes() != 0 {
		t.Errorf("the cache holds %d bytes", cache.Bytes())
	}
}

func TestACachedRecordIsNotServedOnceItIsDiscarded(t *testing.T) {
	l := newPlainLog(rand.New(rand.NewPCG(1, 2)), 100)
	r, read := l.reader(NewShareCache(1<<20)), wire.Fetch{}
	for index := range uint16(2) {
		read.Share = wire.Share{Index: index, Count: 2}
		l.check(t, r, read)
	}
	l.discards = l.discards.With([]Discard{{Through: l.end(), Moment: l.end()}})
	q, before := &Query{Fetch: read}, l.decoded.Load()
	if err := r.Serve(q); err != nil || q.Answer.Count > 0 || q.Answer.Result != wire.Truncated || l.decoded.Load() != before {
		t.Errorf("after %d more entries it gave %d records, and %v: %v", l.decoded.Load()-before, q.Answer.Count, q.Answer.Result, err)
	}
}

func TestAShareOutrunsOnlyQuickSharesWithinReach(t *testing.T) {
	const block = 1 << 12 // commit numbers, until the cache has seen any record
	cache, leader := NewShareCache(1<<20), new(wire.Fetch)
	leader.Share.Count = 2
	expect := func(why string, blocks wire.Commit, want bool) {
		t.Helper()
		if leader.After = blocks * block; cache.Outruns(leader) != want {
			t.Errorf("%s: Outruns is not %v", why, want)
		}
	}
	follower := wire.Share{Index: 1, Count: 2}
	cache.join(nil, follower, 0)
	expect("close by", leadBlocks, false)
	expect("too far ahead", 2*leadBlocks, true)
	expect("out of reach", companyBlocks+1, false)
	cache.Expire(stepTime)
	cache.join(nil, follower, block)
	expect("the other is slow", 2*leadBlocks, false)
	cache.join(nil, follower, stepBlocks*block)
	expect("the other has made a step", 2*leadBlocks, true)
}
