package backup

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An archivedLog is a chain from one op on, and before that the proved volumes of one of its states. It is a logread.Log for reading parcels.
type archivedLog struct {
	chainLog
	from    vsr.Op
	volumes []archived.Volume
}

// open reads a volume where it lies. That is in another store only if this backup has yet to copy it.
func (l archivedLog) open(ctx context.Context, v *archived.Volume) (_ volume.Reader, err error) {
	source := &storeSource{ctx: ctx, archive: l.archive}
	if v.Store != l.archive.Store.String() {
		if source.store, err = bucket.Open(v.Store); err != nil {
			return volume.Reader{}, err
		}
	}
	var r volume.Reader
	label := v.Label
	if label.Lock != 0 { // the backup's secret key gives the head's too
		if label.Head, err = l.archive.headRef(ctx, cmp.Or(source.store, l.archive.Store), v.Head.Name); err != nil {
			err = &volume.ObjectError{Name: v.Head.Name, Err: err}
		}
	}
	if label.Lock = 0; err == nil {
		r, err = volume.Open(source, &label)
	}
	if err != nil && source.store != nil {
		err = fmt.Errorf("the backup has yet to copy the records through commit %d from the archive %s, where %w", v.Commit, v.Store, err)
	}
	return r, err
}

func (l archivedLog) Read(op vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	at := archived.Search(l.volumes, op)
	if op >= l.from || at == len(l.volumes) {
		return l.chainLog.Read(op, maxBytes)
	}
	r, err := l.open(l.ctx, &l.volumes[at])
	var rows []volume.Row
	var entries []vsr.Entry
	if err == nil {
		rows, err = r.RowsFrom(op)
	}
	if err == nil {
		entries, err = r.Entries(rows[0])
	}
	return slices.DeleteFunc(entries, func(e vsr.Entry) bool { return e.Op < op }), err
}

// entriesAfter gives all from about the first that has a number above one, which is not below the state's floor.
func (l archivedLog) entriesAfter(floor wire.Commit) iter.Seq2[[]vsr.Entry, error] {
	return ahead(l.ctx, func(yield func(entriesJob) bool) {
		for i := range l.volumes {
			if v := &l.volumes[i]; v.First < l.from && v.Commit > floor && !l.volumeJobs(v, floor, yield) {
				return
			}
		}
		l.archive.pieces(l.ctx, l.chain, l.from, l.chain.Head)(yield)
	})
}

// volumeJobs gives those that read one volume, and reports whether more are wanted.
func (l archivedLog) volumeJobs(v *archived.Volume, floor wire.Commit, yield func(entriesJob) bool) bool {
	r, err := l.open(l.ctx, v)
	var rows []volume.Row
	if err == nil {
		rows, err = r.RowsAt(floor + 1)
	}
	for ; err == nil && len(rows) > 0 && rows[0].First < l.from; rows, err = r.RowsFrom(rows[len(rows)-1].Last + 1) {
		for some := range slices.Chunk(rows, maxRange/volume.Usual.Block) {
			if some[0].First < l.from && !yield(func(context.Context) ([]vsr.Entry, error) {
				entries, err := r.Entries(some...)
				return slices.DeleteFunc(entries, func(e vsr.Entry) bool { return e.Op >= l.from }), err
			}) {
				return false
			}
		}
	}
	if err != nil {
		yield(func(context.Context) ([]vsr.Entry, error) { return nil, err })
	}
	return err == nil
}
