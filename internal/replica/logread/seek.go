package logread

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// judgeUntimed decides whether a read from a time gets the records of format 1, which have none. They
// come before all others, so it passes over them only if something that has a time is too old as well.
func (r *Reader) judgeUntimed(q *Query) error {
	v := &r.view
	tooOld := func(time int64) bool { return time != 0 && time < q.Since }
	if q.takesUntimed = false; q.done || q.Since <= 0 || tooOld(v.Dated) || slices.ContainsFunc(v.Parcels, func(p Parcel) bool { return tooOld(p.Time) }) {
		return nil
	}
	if archive, known := r.viewport.log.(Archive); known && tooOld(archive.Early()) {
		return nil
	}
	timed := Query{Fetch: wire.Fetch{Since: 1}, Answer: wire.Delivery{Through: max(q.Answer.Through, v.Floor)}}
	if err := r.bisect(&timed, v.Commit); err != nil {
		return err
	}
	_, last, old, err := r.ageAt(timed.Answer.Through+1, v.Commit, q)
	q.takesUntimed = !old && (last != 0 || v.Dated != 0)
	return err
}

// seek raises a query's position over the entries from before its Since. Once it has passed one, the
// query lacks nothing from below the floor, unless the date fell there. If it lacks a later record, take says so on meeting that.
func (r *Reader) seek(q *Query) error {
	a := &q.Answer
	for _, fall := range r.view.Falls {
		end := min(fall, q.end)
		if err := r.bisect(q, end); err != nil || a.Through < end {
			return err
		}
	}
	return r.bisect(q, q.end)
}

// bisect is seek through commit number end, up to which the date does not fall.
// It stops a little early, since take checks each record.
func (r *Reader) bisect(q *Query, end wire.Commit) error {
	a := &q.Answer
	if past, err := r.seekArchive(q, end); !past || err != nil {
		return err
	}
	// Every record through a.Through is too old, and none after high is. Most
	// queries have been this way before, so the first look is at the start.
	for high, look := end, a.Through+1; a.Through < high; look = a.Through + 1 + (high-a.Through)/2 {
		first, last, old, err := r.ageAt(look, high, q)
		if err != nil {
			return err
		}
		if old {
			q.passOld(min(last, end), &r.view)
		} else {
			high = max(first, 1) - 1
		}
	}
	return nil
}

// passOld raises the position over entries that are too old.
func (q *Query) passOld(through wire.Commit, v *View) {
	a := &q.Answer
	a.Through, a.Released, a.Sure = through, a.Released && q.Since <= v.Peak, false
}

// ageAt looks at the first entry that has a time, from the one with commit
// number look on. It reports whether the commit numbers through last are too
// old for the query; if not, none from first on is.
func (r *Reader) ageAt(look, high wire.Commit, q *Query) (first, last wire.Commit, old bool, err error) {
	w := &r.viewport
	for op := r.locate(look - 1); op <= r.view.Op; {
		entries, err := w.read(op, firstChunk, r.view.Op)
		if err != nil {
			return 0, 0, false, err
		}
		for i := range entries {
			e := &entries[i]
			if e.First() > high {
				return look, 0, false, nil
			}
			if at, timed := w.decoder.Time(e); timed && e.Last >= look {
				return min(look, e.First()), e.Last, q.tooOld(at), nil
			}
		}
		op = entries[len(entries)-1].Op + 1
	}
	return look, 0, false, nil
}
