package logread

import "corvale.example/harrowgate/internal/proto/wire"

// seek raises a query's position over the entries from before its Since. Once it has passed one, the
// query lacks nothing from below the floor. If it lacks a later record, take says so on meeting that.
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
	// Every record through a.Through is too old, and none after high is. Most
	// queries have been this way before, so the first look is at the start.
	for high, look := end, a.Through+1; a.Through < high; look = a.Through + 1 + (high-a.Through)/2 {
		first, last, old, err := r.ageAt(look, high, q.Since)
		if err != nil {
			return err
		}
		if old {
			a.Through, a.Released, a.Sure = min(last, end), false, false
		} else {
			high = max(first, 1) - 1
		}
	}
	return nil
}

// ageAt looks at the first entry that has a time, from the one with commit
// number look on. It reports whether the commit numbers through last are from
// before since; if not, none from first on is.
func (r *Reader) ageAt(look, high wire.Commit, since int64) (first, last wire.Commit, old bool, err error) {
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
				return min(look, e.First()), e.Last, at < since, nil
			}
		}
		op = entries[len(entries)-1].Op + 1
	}
	return look, 0, false, nil
}
