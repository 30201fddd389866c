package session

import (
	"bufio"
	"fmt"
	"io"

	"corvale.example/harrowgate/internal/flat"
)

// An incremental snapshot holds what changed since the snapshot before it.
// Both lists are in order of use, so the changed elements are their tails.
//
//	| header | keys of sessions that ended | changed sessions | changed credentials | m |

// journal is what the table notes between snapshots.
type journal struct {
	base  Commit // of the previous snapshot
	epoch uint32 // counts snapshots
	ended []Key  // sessions that the previous snapshot holds
}

// WriteChanges writes what changed since the table's previous snapshot.
func (s *Snapshot) WriteChanges(w io.Writer) (int64, error) {
	e := flat.NewEncoder(w)
	s.encode(e)
	e.Uint(uint64(len(s.journal.ended)))
	for i := range s.journal.ended {
		e.Raw(s.journal.ended[i][:])
	}
	slots := s.slots.Tail(func(live *slot) bool { return live.lastCommit > s.journal.base })
	e.Uint(uint64(slots.Len()))
	for key, live := range slots.All() {
		e.Raw(key[:])
		live.encode(e, &s.rings)
	}
	history := s.history.Tail(func(m *memory) bool { return m.epoch == s.journal.epoch })
	e.Uint(uint64(history.Len()))
	for key, m := range history.All() {
		e.Raw(key[:])
		m.encode(e)
	}
	e.Uint(uint64(s.history.Len()))
	return e.Flush()
}

// LoadChanges brings a loaded table forward by one incremental snapshot.
func (t *Table) LoadChanges(r *bufio.Reader) error {
	d := flat.NewDecoder(r)
	t.decode(d)
	drop := func(key *Key) {
		if ref := t.slots.Find(key); ref != 0 {
			if ring := t.slots.At(ref).ring; ring != 0 {
				t.rings.Free(ring)
			}
			t.slots.Remove(ref)
		}
	}
	for range d.List("ended sessions", MaxSlots) {
		key := d.Key()
		drop(&key)
	}
	for range d.List("sessions", MaxSlots) {
		key := d.Key()
		drop(&key)
		_, s := t.slots.Add(&key)
		s.decode(d, &t.rings)
	}
	for range d.List("remembered credentials", MaxReceipts) {
		key := d.Key()
		if ref := t.history.Find(&key); ref != 0 {
			t.history.Remove(ref)
		}
		_, m := t.history.Add(&key)
		m.decode(d)
	}
	for n := int(d.AtMost("the number of credentials", MaxReceipts)); t.history.Len() > n; {
		t.history.Remove(t.history.Oldest())
	}
	if err := d.Err(); err != nil {
		return fmt.Errorf("session table: %w", err)
	}
	t.lapse = lapseCount{next: t.slots.Oldest()}
	t.countLapsed(MaxSlots)
	return nil
}
