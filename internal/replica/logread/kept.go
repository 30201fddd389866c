package logread

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Ledger knows which records have been released. It is never older than the
// View that it came with, and what it has released stays so.
type Ledger interface {
	// Account judges a read of a view of the log.
	Account(read *wire.Fetch, v *View) Account
	// Last returns a commit number above which a prefix has no record through View.Local, whether released or not.
	Last(prefix []byte) wire.Commit
	// Quiet returns one through which it has none after another, as far as View.Local.
	Quiet(prefix []byte, after wire.Commit) wire.Commit
	// Released returns the commit number through which a topic's records are released.
	Released(topic []byte) wire.Commit
	// Topics lists those of a prefix that may have kept records, or returns nil
	// if they are more than most.
	Topics(prefix []byte, most int) [][]byte
}

// A Parcel is kept records: copies, in a later entry, of those that remained in
// a stretch of the log. Some may have been released since.
type Parcel struct {
	First, Last  wire.Commit // the commit numbers of its records
	Time         int64       // of the last
	Op           vsr.Op      // the entry that holds it
	At           wire.Commit // the commit number of its command there
	Count, Bytes int

	// topics is the sorted hashes of its topics, once this process has read it.
	topics *atomic.Pointer[[]uint32]
}

// NewParcel returns a parcel with no records.
func NewParcel(op vsr.Op, at wire.Commit) Parcel {
	return Parcel{Op: op, At: at, topics: new(atomic.Pointer[[]uint32])}
}

const (
	// A prefix of up to narrowTopics skips the parcels that lack them.
	narrowTopics = 32
	// That takes 4 bytes of memory for each topic of each parcel. Of more than
	// listedParcels, only those of at most narrowTopics are listed.
	listedParcels = 1 << 13
	// upcomingParcels bounds Query.Upcoming.
	upcomingParcels = 256
)

func topicHash(topic []byte) uint32 { return uint32(xxh3.Hash(topic)) }

// lacks reports whether the parcel is known to have none of these topics.
func (p *Parcel) lacks(topics []uint32) bool {
	held := p.topics.Load()
	return held != nil && len(topics) > 0 && !slices.ContainsFunc(topics, func(hash uint32) bool {
		_, found := slices.BinarySearch(*held, hash)
		return found
	})
}

// unpacked is the parcel that a Reader read last.
type unpacked struct {
	at      wire.Commit
	records []wire.Record
}

// unpack returns a parcel's records. They are valid until the next call.
func (r *Reader) unpack(p *Parcel) ([]wire.Record, error) {
	u := &r.unpacked
	if u.at == p.At {
		return u.records, nil
	}
	entries, err := r.viewport.read(p.Op, 1, r.view.Op)
	if err != nil {
		return nil, err
	}
	data, found := r.viewport.decoder.Parcel(&entries[0], p.At)
	for u.at, u.records = 0, u.records[:0]; len(data) > 0 && err == nil; {
		u.records = append(u.records, wire.Record{})
		data, err = u.records[len(u.records)-1].NextStamped(data)
	}
	if !found || err != nil || len(u.records) != p.Count {
		return nil, fmt.Errorf("the kept records at commit %d: %w", p.At, vsr.ErrMissing)
	}
	u.at = p.At
	if p.topics.Load() == nil {
		hashes := make([]uint32, len(u.records))
		for i := range u.records {
			hashes[i] = topicHash(u.records[i].Topic)
		}
		slices.Sort(hashes)
		hashes = slices.Clone(slices.Compact(hashes))
		if len(hashes) <= narrowTopics || len(r.view.Parcels) <= listedParcels {
			p.topics.Store(&hashes)
		}
	}
	return u.records, nil
}

// serveKept takes the queries that start below the floor through the kept
// records. Those that do not reach the floor are done.
func (r *Reader) serveKept(queries []*Query) (err error) {
	var below []*Query
	for _, q := range queries {
		if !q.done && q.Answer.Through < r.view.Floor {
			below = append(below, q)
		}
	}
	slices.SortStableFunc(below, func(a, b *Query) int { return cmp.Compare(a.Answer.Through, b.Answer.Through) })
	budget := passBytes
	for _, q := range below {
		from := q.Answer.Through
		if failed := r.takeKept(q, &budget); failed != nil && q.Answer.Through == from { // otherwise its next pass meets that again
			q.refuse(wire.RetryLater)
			err = failed
		}
		q.judgeAgain(&r.view)
		q.done = q.done || q.Answer.Through < r.view.Floor
	}
	return err
}

func (r *Reader) takeKept(q *Query, budget *int) error {
	a, parcels, end := &q.Answer, r.view.Parcels, min(r.view.Floor, q.end)
	var topics []uint32
	for _, topic := range q.ledger.Topics(q.Prefix, narrowTopics) {
		topics = append(topics, topicHash(topic))
	}
	first := sort.Search(len(parcels), func(i int) bool { return parcels[i].Last > a.Through })
	for i := first; i < len(parcels) && parcels[i].First <= min(end, q.newest); i++ {
		p := &parcels[i]
		fell := slices.ContainsFunc(r.view.Falls, func(after wire.Commit) bool { return p.First <= after && after < p.Last })
		if q.tooOld(p.Time) && !fell || p.lacks(topics) {
			continue
		}
		a.Through = max(a.Through, p.First-1)
		if r.unpacked.at != p.At {
			if *budget <= 0 {
				return nil
			}
			*budget -= max(p.Bytes, firstChunk)
		}
		records, err := r.unpack(p)
		if err != nil {
			q.Unpacking = p.Last
			for next := i + 1; next < min(len(parcels), i+upcomingParcels) && parcels[next].First <= min(end, q.newest); next++ {
				if !parcels[next].lacks(topics) {
					q.Upcoming = append(q.Upcoming, parcels[next].Op)
				}
			}
			return err
		}
		for j := range records {
			if record := &records[j]; record.Commit <= end && bytes.HasPrefix(record.Topic, q.Prefix) {
				q.take(record)
				if q.done {
					return nil
				}
			}
		}
	}
	a.Through = max(a.Through, end)
	return nil
}

// Remains is the records above After and through Through that have not been
// released, as wire.Record.AppendStamped gives them.
type Remains struct {
	After, Through wire.Commit
	Records        []byte
	Examined       int // bytes of log; an entry that is only partly in the stretch counts by its records
}

// IncludeOthers has LogRemains and ParcelRemains also give the records from before a split that another group serves.
func (r *Reader) IncludeOthers() { r.withOthers = true }

// IncludeReleased has LogRemains also give the records that have been released, which spares it a search for each.
func (r *Reader) IncludeReleased() { r.withReleased = true }

func (r *Reader) keptPortion() portion {
	if r.withOthers {
		return portion{}
	}
	return inheritance(r.view.Ownership)
}

// LogRemains reads the log from after towards until, which lie between the floor
// and what the ledger has swept. It stops before a record that would take it past
// room bytes, and once it has enough bytes or has examined so many.
func (r *Reader) LogRemains(after, until wire.Commit, enough, room, examine int) (Remains, error) {
	defer r.reset()
	r.view, r.only = r.viewport.decoder.View(), &Query{}
	s, own := Remains{After: after, Through: after}, r.keptPortion()
	if holes := r.view.Discards.Holes.from(after); len(holes) > 0 && holes[0].After <= after {
		s.Through = min(holes[0].Through, until)
		return s, nil
	} else if len(holes) > 0 {
		until = min(until, holes[0].After)
	}
	for op := r.locate(after); s.Through < until && (s.Through == after || s.Examined < examine); op++ {
		e, err := r.viewport.moveTo(op, r.view.Op)
		if err != nil {
			return s, err
		}
		if e.Last <= after {
			continue
		}
		records, err := r.viewport.records(&e, 0)
		if err != nil {
			return s, err
		}
		s.Examined += e.Size()
		for i := range records {
			record := &records[i]
			if record.Commit <= after {
				s.Examined -= e.Size() / len(records)
				continue
			}
			if record.Commit > until || !r.withReleased && record.Commit <= r.view.Ledger.Released(record.Topic) || !own.has(record) {
				continue
			}
			if len(s.Records) >= enough || len(s.Records)+record.StampedSize() > room {
				s.Through, s.Examined = record.Commit-1, s.Examined-e.Size()*(len(records)-i)/len(records)
				return s, nil
			}
			s.Records = record.AppendStamped(s.Records)
		}
		s.Through = min(e.Last, until)
	}
	return s, nil
}

// ParcelRemains reads parcels that follow one another.
func (r *Reader) ParcelRemains(parcels []Parcel) (Remains, error) {
	defer r.reset()
	r.view = r.viewport.decoder.View()
	s, own := Remains{After: parcels[0].First - 1, Through: parcels[len(parcels)-1].Last}, r.keptPortion()
	for i := range parcels {
		records, err := r.unpack(&parcels[i])
		if err != nil {
			return s, err
		}
		s.Examined += parcels[i].Bytes
		for j := range records {
			if record := &records[j]; record.Commit > r.view.Ledger.Released(record.Topic) && own.has(record) {
				s.Records = record.AppendStamped(s.Records)
			}
		}
	}
	return s, nil
}
