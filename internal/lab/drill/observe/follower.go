package observe

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/audited"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
)

// follower reads every record from one replica.
type follower struct {
	o       *Observer
	through atomic.Uint64
	last    uint64 // the commit number of the last record
	result  record.Replica
}

func (o *Observer) newFollower(replica int) *follower {
	f := &follower{o: o, result: record.Replica{Index: replica}}
	f.through.Store(o.after)
	return f
}

// run reads until the end of the run, skipping what retention has already removed.
func (f *follower) run(ctx context.Context) {
	for f.read(ctx, f.result.Index) != nil && link.Sleep(ctx, sampleInterval) == nil {
		if through, floor := f.through.Load(), f.o.status.floor(f.result.Index); floor > through {
			f.result.Skipped = append(f.result.Skipped, [2]uint64{through, floor})
			f.through.Store(floor)
		}
	}
}

func (f *follower) read(ctx context.Context, replica int) error {
	reader, err := f.o.reader(client.ConsumerConfig{After: f.through.Load(), Replica: &replica})
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	for ended := false; !ended; {
		batch, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		f.o.take(f.o.route.own(batch.Records, true), batch.Through, &f.through, func(records []client.Record, through uint64) {
			for i := range records {
				audit.ExtendReplica(&f.result, f.o.after, audited.Record(&records[i]))
				f.last = records[i].Commit
			}
			if f.o.log.ledger != nil { // a witness has none
				f.o.log.extend(f.through.Load(), records, through, f.o.now())
			}
			ended = through == f.o.end
		})
		if batch.CaughtUp && !ended {
			// Five readers at the very tail would cost the cluster a read each for every entry.
			_ = link.Sleep(ctx, pollInterval)
		}
	}
	return nil
}

func (f *follower) close() record.Replica {
	f.result.Through = f.through.Load()
	return f.result
}

// reread reads once more all that is retained by the replicas that were away: what they
// hold now may have come from their peers, or from a damaged disk.
func (o *Observer) reread(ctx context.Context, present []*follower) []record.Replica {
	var followers []*follower
	var wg sync.WaitGroup
	for _, first := range present {
		if o.status.wasAway(first.result.Index) {
			f := o.newFollower(first.result.Index)
			followers = append(followers, f)
			wg.Go(func() { f.run(ctx) })
		}
	}
	wg.Wait()
	var results []record.Replica
	for _, f := range followers {
		results = append(results, f.close())
	}
	return results
}

// merged is the one sequence of records that goes into the ledger. Whichever replica's reader
// is furthest ahead extends it, so it survives the loss of any of them.
type merged struct {
	mu       sync.Mutex
	ledger   *audit.Ledger
	through  uint64
	arrivals []arrival
}

// arrival is when the records through a commit number had first been read.
type arrival struct {
	through uint64
	at      time.Duration
}

// extend takes a reader's records, which are all that lie in (after, through].
func (m *merged) extend(after uint64, records []client.Record, through uint64, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if after > m.through || through <= m.through {
		return
	}
	for i := range records {
		if records[i].Commit > m.through {
			m.ledger.Add(audited.Record(&records[i]))
		}
	}
	m.through = through
	if last := len(m.arrivals) - 1; last >= 0 && now-m.arrivals[last].at < pollInterval/2 {
		m.arrivals[last].through = through
	} else {
		m.arrivals = append(m.arrivals, arrival{through, now})
	}
}

func (m *merged) position() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.through
}

func (m *merged) count(group int) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ledger.Count(group)
}

// age is how long ago a record was first read, or 0 if it has not been yet.
func (m *merged) age(commit uint64, now time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	i := sort.Search(len(m.arrivals), func(i int) bool { return m.arrivals[i].through >= commit })
	if i == len(m.arrivals) {
		return 0
	}
	return now - m.arrivals[i].at
}
