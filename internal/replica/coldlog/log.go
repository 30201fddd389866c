package coldlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Log is a group's whole log, for one pass: the proved volumes, and after them the disk.
// It implements logread.Log, logread.Index and logread.Archive. What the cache lacks gives ErrPending.
type Log struct {
	held          map[key]*volume.Content // what its read has needed so far: see Resume
	resumed       bool
	cache         *Cache
	decoder       logread.Decoder
	disk          logread.Log
	logread.Index // of the disk; may be nil if the reader is given none

	volumes         []archived.Volume
	local           wire.Commit // the disk has what follows, though the last volumes have a little of that too
	needed, planned []want
	awaited         int  // so many of the planned parts would fill the answer, so they are waited for if there is room to fetch them
	planning        bool // what is lacking is planned, and not needed
	failure         error
	lost            wire.Commit      // the last number that needs what has failed
	located         wire.Commit      // the last number that the pass looked for in the archive, or 0
	wide            bool             // its reader takes much of the log
	prefix          []byte           // of such a reader
	searched        *archived.Volume // the last whose index was asked for that, while planning
	found           finding
	opened          *archived.Volume // the last, and its label, unlocked
	label           volume.Label
}

// A finding is what the volumes' indexes have last said of a pass's prefix.
type finding uint8

const (
	unknown finding = iota
	sparse
	dense
)

// NewLog returns one with the volumes of a state that has been applied. The decoder gives their dates.
func NewLog(c *Cache, list archived.List, decoder logread.Decoder, disk logread.Log, index logread.Index) *Log {
	return &Log{cache: c, decoder: decoder, disk: disk, Index: index, volumes: list.Proved(), local: list.Local(), held: map[key]*volume.Content{}}
}

// Resume gives a new Log the parts that an earlier pass of the same read has used. So a read that waits for one part
// after another finishes, however busy the cache is. It holds them only for as long as it is parked.
func (l *Log) Resume(earlier *Log) {
	if earlier != nil {
		l.held, l.resumed = earlier.held, true
	}
}

// Lacks reports whether the pass needed a part that has yet to be fetched.
func (l *Log) Lacks() bool { return len(l.needed) > 0 }

// Failure returns why a part that the pass needed could not be fetched, or nil. unpacking is the logread.Query's, or 0.
func (l *Log) Failure(unpacking wire.Commit) error {
	if l.failure == nil {
		return nil
	} else if errors.Is(l.failure, blocks.ErrWithheld) || errors.Is(l.failure, volume.ErrLocked) { // its records may be intact, so no cursor leads past them
		return fmt.Errorf("the next records are %w", l.failure)
	}
	v, past := l.decoder.View(), wire.Place{After: cmp.Or(unpacking, l.lost)} // the records between a parcel's and the parcel itself may be sound
	if at := slices.IndexFunc(v.Parcels, func(p logread.Parcel) bool { return p.Last == unpacking }); at >= 0 {
		for next := at; next < len(v.Parcels) && v.Parcels[at].At <= v.Parcels[next].At && v.Parcels[next].At <= l.lost; next++ {
			past.After = v.Parcels[next].Last
		}
	}
	if view := v.Views.At(past.After); !view.Earlier {
		past.View = view.ID
	}
	return fmt.Errorf("%s %w", cursor.DamageThrough(past), l.failure)
}

// A source implements volume.Source.
type source struct {
	log    *Log
	volume *archived.Volume
}

func (s source) Load(parts ...volume.Part) (contents []*volume.Content, err error) {
	l := s.log
	for _, p := range parts {
		w := want{s.volume.Store, s.volume, p}
		content, failure := l.cache.get(&w, !l.planning)
		if held := l.held[w.key()]; held != nil {
			content, failure = held, nil
		}
		switch {
		case content != nil && !l.planning:
			l.held[w.key()] = content
		case !errors.Is(failure, ErrPending):
		case l.planning:
			l.planned = append(l.planned, w)
		default:
			l.needed = append(l.needed, w)
		}
		contents, err = append(contents, content), cmp.Or(err, failure)
	}
	return contents, err
}

func (l *Log) open(v *archived.Volume) (volume.Reader, error) {
	if l.opened != v {
		l.opened, l.label = v, l.cache.Unlock(v.Label)
	}
	return volume.Open(source{l, v}, &l.label)
}

// onlyAnIndex tells an operator that the cursor in the error would pass records which may yet be read.
const onlyAnIndex = "; that object only indexes them, so they may all be INTACT: before you skip any, run harrowgate archive switch with that URL, which indexes them again"

// fail notes why a pass could not read a volume's head or table, and returns that.
func (l *Log) fail(v *archived.Volume, err error) error {
	through, remedy := v.Commit, ""
	if table, is := errors.AsType[*volume.TableError](err); is {
		through = table.Through
	}
	if volume.IsDamage(err) {
		remedy = onlyAnIndex
	}
	return l.failThrough(v, through, err, remedy)
}

// failThrough notes why a pass could not read the entries as far as a commit number, and returns that.
func (l *Log) failThrough(v *archived.Volume, through wire.Commit, err error, remedy string) error {
	if err != nil && !errors.Is(err, ErrPending) {
		l.failure, l.lost = fmt.Errorf("in the archive %s, and %w%s", v.Store, err, remedy), through
	}
	return err
}

// ofOp returns the volume from which an op is read, or nil.
func (l *Log) ofOp(op vsr.Op) *archived.Volume {
	at := archived.Search(l.volumes, op)
	if at == len(l.volumes) || l.volumes[at].First > op {
		return nil
	} else if l.volumes[at].Commit > l.local {
		if first := l.disk.Locate(l.local + 1); first != 0 && op >= first {
			return nil
		}
	}
	return &l.volumes[at]
}

// from returns the volumes from the first that reaches a commit number.
func (l *Log) from(number wire.Commit) []archived.Volume {
	return l.volumes[sort.Search(len(l.volumes), func(i int) bool { return l.volumes[i].Commit >= number }):]
}

// Locate implements logread.Log.
func (l *Log) Locate(number wire.Commit) vsr.Op {
	volumes := l.from(number)
	if number > l.local || l.local == 0 && len(volumes) == 0 {
		return l.disk.Locate(number)
	} else if len(volumes) == 0 { // the archive's last entries are given up
		return l.disk.Locate(l.local + 1)
	}
	v := &volumes[0]
	if l.located = number; number <= v.After+1 {
		return v.First
	}
	r, err := l.open(v)
	var rows []volume.Row
	if err == nil {
		rows, err = r.RowsAt(number)
	}
	if l.fail(v, err) != nil || len(rows) == 0 {
		return 0
	}
	return rows[0].First
}

// Read implements logread.Log. It gives one block's entries. If that is lacking, it also asks for their verdicts.
func (l *Log) Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	v := l.ofOp(from)
	if v == nil {
		return l.disk.Read(from, maxBytes)
	}
	r, err := l.open(v)
	var rows []volume.Row
	if err == nil {
		rows, err = r.RowsFrom(from)
	}
	if err != nil || len(rows) == 0 {
		return nil, cmp.Or(l.fail(v, err), vsr.ErrMissing)
	}
	entries, err := r.Entries(rows[0])
	if err == nil {
		return entries[from-rows[0].First:], nil
	} else if errors.Is(err, ErrPending) {
		r.Prefetch(l.withVerdicts(r, from)...)
		return nil, err
	}
	return nil, l.failThrough(v, volume.Reach(rows, err), err, "")
}

// withVerdicts returns the block of an op, and those that follow as far as its verdicts, or as far as the cache has room.
func (l *Log) withVerdicts(r volume.Reader, op vsr.Op) []volume.Row {
	rows, _ := r.Needed(op, int64(l.cache.size/farShare))
	return rows
}

// Find implements logread.Index.
func (l *Log) Find(op vsr.Op, prefixes [][]byte) logread.Stretch {
	v := l.ofOp(op)
	if v == nil {
		return l.Index.Find(op, prefixes)
	}
	s := logread.Stretch{Until: v.Last + 1, Last: v.Commit}
	r, err := l.open(v)
	if err == nil {
		s.Ops, s.Sparse, s.Cost, err = r.Find(prefixes)
	}
	switch {
	case volume.IsUnreadable(err) && r.Head != nil: // the entries may be sound
		l.found = dense
	case err != nil:
		s.Err = l.fail(v, err)
	case s.Sparse:
		l.found = sparse
	default:
		l.found = dense
	}
	s.Cost += findCost
	return s
}

// findCost is the least that a look at a volume's index counts for, as logread.Stretch.Cost.
const findCost = 16 << 10

// Early implements logread.Archive.
func (l *Log) Early() int64 {
	for i := range l.volumes {
		if at, _ := l.decoder.Time(l.volumes[i].Stamp.Entry()); at != 0 {
			return at
		}
	}
	return 0
}

// Older implements logread.Archive. It asks the store only about the volume in which the time lies.
func (l *Log) Older(after, end wire.Commit, old func(time int64) bool) (wire.Commit, error) {
	isOld := func(s volume.Stamp) bool {
		at, _ := l.decoder.Time(s.Entry())
		return old(at)
	}
	through, next := volume.Older(l.volumes, func(v *archived.Volume) *volume.Span { return &v.Span }, after, end, isOld)
	if next == len(l.volumes) {
		return through, nil
	}
	v := &l.volumes[next]
	r, err := l.open(v)
	var within wire.Commit
	if err == nil {
		within, err = r.Older(after, end, isOld)
	}
	return max(through, within), l.fail(v, err)
}
