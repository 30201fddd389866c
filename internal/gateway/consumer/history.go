package consumer

import (
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A cluster that was salvaged, or started from old copies of its disks, has lost the end of
// its log. A position from that end is refused. A consumer whose position is its own must
// stop there, since only its owner can say what to do about the records that were lost.
// One that goes by its name goes back to the position that the cluster has for that name.

// A HistoryError is the ErrOtherCluster of a position that this cluster has lost.
type HistoryError struct {
	Position uint64
	// Shared is a commit number through which the two histories are the same. It is 0 if the cluster cannot tell.
	Shared uint64

	unsure bool // see cursor.Lost
}

func (e *HistoryError) Error() string {
	return cursor.Lost(wire.Commit(e.Position), wire.Commit(e.Shared), !e.unsure)
}

func (e *HistoryError) Unwrap() error { return ErrOtherCluster }

// A resumeError is an ErrOtherCluster with a place from which reading skips nothing.
type resumeError struct {
	error
	place    wire.Place  // in the group that refused
	cluster  *[16]byte   // set instead if the edges serve another cluster
	groups   wire.Groups // of that cluster
	replaced bool        // the authority has said that the position's cluster is
	cursor   cursor.Text // over all groups, once a Merge has given the error out
}

func (e *resumeError) Unwrap() error { return e.error }

func lostError(position wire.Commit, shared wire.Place, sure bool) error {
	return &resumeError{error: &HistoryError{Position: uint64(position), Shared: uint64(shared.Shared()), unsure: !sure}, place: shared}
}

// A damageError is an ErrDamaged that says how to give the damaged records up. Only its text has that cursor, since no program should skip by itself.
type damageError struct {
	error
	place  wire.Place
	cursor string
}

func (e *damageError) Unwrap() error { return e.error }

func (e *damageError) Error() string {
	if e.cursor == "" {
		return e.error.Error()
	}
	return fmt.Sprintf("%v; if they are lost for good, \"harrowgate archive give-up\" lets every reader pass just those; for this reader alone to go on WITHOUT those records, read after the cursor %s", e.error, e.cursor)
}

func damagedError(reason []byte, at wire.Place) error {
	err := fmt.Errorf("%w: %q", ErrDamaged, reason)
	if past, known := cursor.PastDamage(reason, at); known {
		return &damageError{error: err, place: past}
	}
	return err
}

// addCursor completes a group's error, if it is a resumeError or a damageError, from the place that the owner has reached.
func addCursor(err error, reached cursor.Cursor, group int) {
	if e, ok := errors.AsType[*damageError](err); ok {
		e.cursor = reached.With(group, e.place).String()
	}
	switch e, ok := errors.AsType[*resumeError](err); {
	case !ok:
	case e.cluster != nil:
		e.cursor = cursor.Text(reached.In(*e.cluster, e.groups).String())
	default:
		e.cursor = cursor.Text(reached.With(group, e.place).String())
	}
}

// ResumeAt returns the cursor that skips nothing, for an error of Merge.Take that has one.
func ResumeAt(err error) (cursor.Text, bool) {
	if e, ok := errors.AsType[*resumeError](err); ok && e.cursor != "" {
		return e.cursor, true
	}
	return "", false
}

// WasReplaced reports whether an error of Merge.Take refuses the position of a cluster that the authority has replaced.
func WasReplaced(err error) bool {
	e, ok := errors.AsType[*resumeError](err)
	return ok && e.replaced
}

// clusters are the ids that a consumer has been served under: one, and another after each salvage.
type clusters [][16]byte

func (c *clusters) add(id [16]byte) {
	if !c.has(&id) {
		*c = append(*c, id)
	}
}

// has reports whether an id is one of them, or is not given.
func (c *clusters) has(id *[16]byte) bool { return id == nil || slices.Contains(*c, *id) }

// byName reports whether the consumer has no position but the named one.
func (c *Config) byName() bool { return c.Name != "" && c.After == 0 && !c.Own }

// rewinds reports whether the named position takes the place of one that the cluster has lost.
func (c *Config) rewinds() bool { return c.byName() || c.Name != "" && c.After == 0 && c.Rewinds }

// lostHistory follows the refusal of the position as another history's.
func (l *track) lostHistory(err error) {
	if !l.config.rewinds() {
		l.stopReading(err)
		return
	}
	if len(l.operations) > 0 {
		l.openAgain()
	}
	l.placed, l.opened, l.made, l.rewound = false, false, 0, true
	if l.config.SkipUnread { // otherwise the records above the restored position are owed, however old
		l.since = l.config.Since
	}
	l.lost, l.lostThrough = max(l.witness.After, l.at.After), max(l.lostThrough, l.at.After)
	l.operations = append(l.operations, &Operation{Op: wire.PositionOpen, places: true})
}

// commitsLostHistory reports whether an operation that the cluster finds invalid only commits
// records that it has lost. That leaves nothing to do, and the reading learns of it by itself.
func (l *track) commitsLostHistory(op *Operation) bool {
	return op.Op == wire.PositionAdvance && l.config.rewinds() && op.Commit <= max(l.at.After, l.lostThrough)
}

// adoptsSuccessor reports whether the consumer goes on in a cluster with another id. Only one
// that was salvaged from its own accepts the same credentials, and that refuses what it has lost.
func (l *track) adoptsSuccessor() bool { return l.config.rewinds() && !l.pinned }
