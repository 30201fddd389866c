package backup_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
)

// archivedBeyondKeep returns a group with an encrypted archive, of which no chain has the older volumes' entries. Some were stored again after a restart.
func archivedBeyondKeep(t *testing.T) *second {
	s := newSecond(t, 1)
	s.settings.Keep, s.settings.Recipients = 10*time.Second, []string{s.key.Recipient().String()}
	s.settings.Volumes = func(context.Context, int) (archived.List, wire.Commit, error) { return s.list(), 0, nil }
	for round := range 24 {
		if s.advance(); round%6 == 3 {
			s.w.writer = nil
		}
		s.must(errors.Join(s.round(), s.round())) // which fill the gap
	}
	return s
}

// switchToOwnStore does what "archive switch" does, and returns what the store lacked.
func (s *second) switchToOwnStore() (lacked string) {
	ctx, list, from := s.w.t.Context(), s.list(), &backup.Archive{Store: s.w.store, Keys: []age.Identity{s.key}}
	relistings, lacks, err := from.Relistings(ctx, list.Proved(), 0)
	for i := 0; i < len(relistings) && err == nil; i++ {
		list, err = list.Relist(relistings[i], 0)
	}
	s.must(err)
	s.setList(list)
	return lacks.String()
}

// readable reports whether a replica can read every archived entry.
func (s *second) readable() bool {
	source := volume.Direct(func(name string, offset, length int) ([]byte, error) {
		return s.w.store.GetRange(s.w.t.Context(), name, offset, length)
	})
	for _, v := range s.list().Proved() {
		for next := v.First; next <= v.Last; {
			entries, err := volume.ReadFrom(source, &v.Label, next, 5000)
			if volume.IsDamage(err) {
				return false
			} else if s.must(err); entries[len(entries)-1].Sum != s.log[entries[len(entries)-1].Op].Sum {
				s.w.t.Fatalf("entry %d is of another log", next)
			}
			next = entries[len(entries)-1].Op + 1
		}
	}
	return true
}

func (s *second) listedWhole() bool {
	_, whole, err := s.w.writer.ListArchive(s.w.t.Context())
	s.must(err)
	return whole
}

func TestASwitchToTheArchivesOwnStoreMakesALostIndexAnew(t *testing.T) {
	s := archivedBeyondKeep(t)
	sound, list, tried := maps.Clone(s.w.store.objects), s.list(), map[bool]int{}
	for _, v := range list.Proved() {
		head, _ := catalog.ParsePiece(v.Head.Name)
		if v.Last >= s.w.writer.Catalog().Newest(0).First {
			break
		}
		table := head.Numbered(0)
		table.Prefix = catalog.PagesPrefix
		for _, name := range []string{head.Name(), table.Name()} {
			s.w.store.objects = maps.Clone(sound)
			if s.setList(list); tried[head.Copied()]%4 < 2 {
				delete(s.w.store.objects, name)
			} else {
				s.w.store.objects[name] = make([]byte, len(sound[name]))
			}
			if tried[head.Copied()]++; s.readable() {
				t.Fatalf("no reader needs %s", name)
			} else if lacked := s.switchToOwnStore(); lacked != "" || !s.readable() {
				t.Fatalf("without %s the records stay out of reach: %s", name, lacked)
			}
			delete(s.w.store.objects, name) // as verify asks of a damaged one
			if v, err := (&backup.Archive{Store: s.w.store, Keys: []age.Identity{s.key}}).Verify(t.Context()); err != nil || len(v.Faults) > 0 {
				t.Fatalf("after %s was replaced, verify finds %q: %v", name, v.Faults, err)
			}
		}
	}
	if tried[true] < 4 || tried[false] < 4 {
		t.Errorf("it has lost the indexes of copies and of the log only %v times", tried)
	}
}

func TestTheListingMissesWhatReplicasReadThoughTheStoreHasTheEntriesTwice(t *testing.T) {
	s := archivedBeyondKeep(t)
	list, tried := s.list(), map[string]bool{}
	if s.switchToOwnStore(); !s.listedWhole() || !slices.Equal(s.list().All(), list.All()) {
		t.Fatal("a sound archive is taken for damaged")
	}
	sound := maps.Clone(s.w.store.objects)
	for _, name := range slices.Sorted(maps.Keys(sound)) {
		p, ok := catalog.ParsePiece(name)
		if !ok || tried[p.Prefix] {
			continue
		}
		if delete(s.w.store.objects, name); s.readable() {
			s.w.store.objects[name] = sound[name]
			continue
		}
		if tried[p.Prefix] = true; p.Prefix == catalog.LogPrefix { // as a try leaves it that seemed to fail
			contents, err := bucket.Unseal(name, sound[name], s.key)
			s.must(err)
			p.Tag ^= 1 << 40
			s.w.store.objects[p.Name()], err = bucket.Seal(p.Name(), contents, s.key.Recipient())
			s.must(err)
		} else { // as a switch leaves it whose relisting was not logged
			head := list.Proved()[archived.Search(list.Proved(), p.Last)].Head.Name
			s.w.store.objects[name] = sound[name]
			delete(s.w.store.objects, head)
			s.switchToOwnStore()
			s.w.store.objects[head] = sound[head]
			delete(s.w.store.objects, name)
			s.setList(list)
		}
		if s.listedWhole() {
			t.Errorf("without %s the archive is called whole", name)
		}
		if s.must(errors.Join(s.round(), s.round())); s.report.Missing != name {
			t.Errorf("without %s the backup misses %q", name, s.report.Missing)
		}
		if lacked := s.switchToOwnStore(); lacked != "" || !s.readable() || !s.listedWhole() {
			t.Errorf("without %s a switch does not mend the archive: %s", name, lacked)
		}
		s.w.store.objects[name] = sound[name]
		s.setList(list)
	}
	if len(tried) != len(catalog.PiecePrefixes) {
		t.Errorf("only %v were lost", tried)
	}
}
