package sim

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The archive's invariants, which the oracle checks against what the store truly has:
//
//	A1 Every entry above the floor is on a majority of disks, or in a volume that a majority can read. A relisting rests on the operator's word.
//	A2 The proved volumes cover the floor to the local floor without a gap, but for what is given up, with this log's entries and their topics.
//	A3 A replica deletes no entry that the committed log has not given to such a volume.
//	A4 No object that a group's state needs is deleted or overwritten.
//	A5 An unreadable block is never "no records" or "truncated". And a reader hears of damage only if the store has shown some.
//	A6 An answer does not depend on where its entries lay. For this and A5, every answer is judged as it is without an archive.
//	A7 No commit, feed or read of the disks waits for the store. The stories in archive_test.go show that.

// A provedVolume is one that the oracle has checked, with the names of its objects.
type provedVolume struct {
	archived.Volume
	objects []string
}

// learnArchive follows an entry.
func (o *oracle) learnArchive() {
	listed, next := o.reference.Archiving().Proved(), o.reference.Skips().Next(o.reference.Floor())
	if slices.EqualFunc(listed, o.proved, func(v archived.Volume, known provedVolume) bool { return v == known.Volume }) {
		return
	}
	var proved []provedVolume
	var was archived.Volume // the last so far
	if len(o.proved) > 0 {
		was = o.proved[len(o.proved)-1].Volume
	}
	end := was.First - 1 // of what is listed
	if len(listed) > 0 {
		end = max(end, listed[len(listed)-1].Last)
	}
	if was.Commit >= next && !o.isGivenUp(max(end+1, o.firstAboveFloor()), was.Last) {
		o.w.failf("A2: the state has dropped the volume through commit %d, and the floor is %d", was.Commit, o.reference.Floor())
	} else if len(o.proved) > 0 && o.proved[0].Commit < next {
		o.w.count("archive: volume released", 1)
	}
	for i, v := range listed {
		if i == 0 && o.log[v.First-1].first > next && !o.isGivenUp(o.firstAboveFloor(), v.First-1) || i > 0 && (v.First <= listed[i-1].Last || !o.isGivenUp(listed[i-1].Last+1, v.First-1)) {
			o.w.failf("A2: entries are missing before the proved volume from op %d", v.First)
		}
		if known := slices.IndexFunc(o.proved, func(p provedVolume) bool { return p.Volume == v }); known >= 0 {
			proved = append(proved, o.proved[known])
			continue
		}
		if readers := bits.OnesCount(o.w.cluster.archive.store.readers[v.Head.Name]); v.Last <= was.Last {
			o.w.count("archive: volume relisted", 1)
		} else if o.w.count("archive: volume proved", 1); readers <= o.w.plan.Replicas/2 {
			o.w.failf("A1: the volume from op %d is proved, and only %d replicas have read it", v.First, readers)
		}
		proved = append(proved, provedVolume{v, o.checkVolume(&v)})
	}
	o.proved = proved
	o.local = max(o.local, o.firstLocal())
}

// A trueSource reads what the store has, whatever its faults, and notes the objects' names.
type trueSource struct {
	store *objectStore
	first vsr.Op // an object that ends before it lies below the floor, and may have been pruned since the proof
	names []string
}

func (s *trueSource) Load(parts ...volume.Part) (contents []*volume.Content, _ error) {
	for _, p := range parts {
		object, found := s.store.objects[p.Name]
		if !found && lastOpOf(p.Name) < s.first {
			object = s.store.pruned[p.Name]
		}
		c, err := volume.Range{p}.Open(0, rangeOf(object, coldlog.Request{Offset: p.Offset, Length: p.Length}), nil)
		if err != nil {
			return nil, err
		}
		contents, s.names = append(contents, c), append(s.names, p.Name)
	}
	return contents, nil
}

// checkVolume compares a volume with the log, as its readers will find it, and returns its objects.
func (o *oracle) checkVolume(v *archived.Volume) []string {
	source, decoder := &trueSource{store: o.w.cluster.archive.store, first: o.firstAboveFloor()}, broker.NewBareDecoder()
	r, err := volume.Open(source, new(archiveLocks.Unlock(v.Label)))
	for op := v.First; op <= v.Last && err == nil; op++ {
		var rows []volume.Row
		var entries []vsr.Entry
		if rows, err = r.RowsFrom(op); err == nil {
			entries, err = r.Entries(rows[0])
		}
		own := &o.log[op-1].entry
		if err == nil && (!bytes.Equal(entries[op-entries[0].Op].Bytes, own.Bytes) || entries[len(entries)-1].Op > v.Last) {
			err = errors.New("an entry differs from the log's")
		}
		decoder.Decode(nil, own, func(topic []byte) bool {
			if err != nil {
				return false
			}
			ops, sparse, _, failure := r.Find([][]byte{topic})
			if err = failure; sparse && !slices.Contains(ops, op) {
				err = errors.New("its index lacks a topic")
			}
			return false
		}, func(vsr.Op, []byte) {})
	}
	if err != nil {
		o.w.failf("A2: the volume from op %d is proved, and %v", v.First, err)
	}
	slices.Sort(source.names)
	return slices.Compact(source.names)
}

// firstLocal returns the first op that a disk must have, of a log that has an archive: the last in a proved volume that has records.
// Giving that up does not take it back.
func (o *oracle) firstLocal() vsr.Op {
	for _, v := range slices.Backward(o.proved) {
		for op := v.Last; op >= v.First; op-- {
			if e := &o.log[op-1].entry; e.Kind == vsr.KindBatch && e.Numbers > 0 {
				return max(op, o.local)
			}
		}
	}
	return o.local
}

// Trim must leave every retained entry that the archive lacks.
func (d *watchedDisk) Trim(before vsr.Op) error {
	w := d.m.w
	if o := w.oracle; w.cluster.archive != nil && o.lost == nil && !d.m.abandoned && !d.m.superseded() {
		if before > o.firstRetained() {
			w.failf("A3: replica %d deletes the entries before op %d, and only the disks have those from %d", d.m.index, before, o.firstRetained())
		} else if len(o.proved) > 0 && before > o.proved[0].First {
			w.count("archive: disk trimmed", 1)
		}
	}
	return d.Store.Trim(before)
}

// checkUnneeded comes before an object is deleted. The part of a volume that lies below the floor is needed no more.
func (a *archive) checkUnneeded(name string) {
	for _, g := range a.w.cluster.groups {
		for _, v := range g.oracle.proved {
			if slices.Contains(v.objects, name) && lastOpOf(name) >= g.oracle.firstAboveFloor() {
				g.failf("A4: %s is deleted, and the state needs it for the entries from %d", name, v.First)
			}
		}
	}
}

func lastOpOf(name string) vsr.Op {
	p, _ := catalog.ParsePiece(name)
	return p.Last
}

// excusesDamage reports whether a reader has been stopped by damage that the store has lately shown.
func (w *World) excusesDamage(err error) bool {
	a := w.cluster.archive
	excused := a != nil && errors.Is(err, consumer.ErrDamaged) && w.now-a.store.misledAt < damageMemory
	if excused {
		w.count("archive: reader told of damage", 1)
	}
	return excused
}

// damageMemory is how long replicas and a busy reader may take to pass damage on.
const damageMemory = 10 * time.Second

// offline returns a function that serves queries from a disk and a state, as a replica that started on them would.
func (w *World) offline(state *broker.Broker, disk logread.Log) func(*logread.Query) error {
	if w.cluster.archive == nil {
		reader := state.NewReader(disk)
		return func(q *logread.Query) error { return reader.Serve(q) }
	}
	s := w.cluster.archive.store
	cache := coldlog.NewCache(coldlog.CacheBytes, func(r coldlog.Request, work func([]byte, error), done func()) {
		object, found := s.objects[r.Name]
		if !found {
			object, found = s.pruned[r.Name]
		}
		if found {
			work(rangeOf(object, r), nil)
		} else {
			work(nil, blocks.ErrMissing)
		}
		done()
	}, func() time.Duration { return w.now })
	cache.UseLocks(archiveLocks)
	return func(q *logread.Query) error {
		for {
			log := coldlog.NewLog(cache, state.Archiving().List, state.NewDecoder(), disk, nil)
			if err := state.NewReader(log).Serve(q); !log.Lacks() || q.Answer.Result != wire.RetryLater {
				return err
			}
			cache.Supply(log, nil)
		}
	}
}
