package backup_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// followedLate returns a second backup that has copied the older archived records through the replicas, and has the newer ones in its log.
func followedLate(t *testing.T) *second {
	s := newSecond(t, 2)
	for round := range 9 {
		if s.advance(); round > 3 {
			s.follow(true)
		}
	}
	s.follow(true)
	return s
}

// archiveObjects returns the names of a store's objects with entries or pages of the archive.
func (s *second) archiveObjects(store *memory) []string {
	proved := s.list().Proved()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(store.objects)), func(name string) bool {
		p, ok := catalog.ParsePiece(name)
		return !ok || p.First > proved[len(proved)-1].Last
	})
}

func flipLastByte(object []byte) []byte {
	object = slices.Clone(object)
	object[len(object)-1] ^= 1
	return object
}

func TestWhateverObjectIsLostNoTimeIsOfferedAndNoStateIsCalledWholeThatCannotBeRead(t *testing.T) {
	t.Parallel()
	s, ctx := followedLate(t), t.Context()
	sound, lacking, mended := maps.Clone(s.store.objects), 0, 0
	for i, name := range s.archiveObjects(s.store) {
		if delete(s.store.objects, name); i%3 == 0 {
			s.store.objects[name] = flipLastByte(sound[name])
			s.must((&backup.Archive{Store: s.store}).Report(ctx, s.verify()))
		}
		s.must(s.writer.ReadReport(ctx))
		offer, _, err := s.writer.Offer(ctx)
		s.must(err)
		for _, span := range slices.Concat(offer.Times, s.verify().Times) {
			for _, at := range []time.Time{span.From, span.Through} {
				if op := s.lastAt(at).Op; !s.restores(op) {
					t.Fatalf("without %s, %v is offered, and lacks archived records", name, at)
				}
			}
		}
		lacks, err := s.open().Lacks(ctx, s.list().Proved(), 0)
		switch s.must(err); {
		case !s.restores(s.head()) && len(lacks) == 0:
			t.Fatalf("without %s the state is called whole, and cannot be read", name)
		case len(lacks) == 0:
			mended++
		case !strings.Contains(lacks.String(), "commit"):
			t.Fatalf("without %s it lacks %v", name, lacks)
		default:
			lacking++
		}
		s.store.objects[name] = sound[name]
		delete(s.store.objects, catalog.DamageName)
	}
	if lacking < 10 || mended == 0 {
		t.Errorf("%d losses left a lack, and %d none", lacking, mended)
	}
}

// A plain copy takes the log before the volumes, so it has volumes without their pieces. Its own process stores those entries under other tags.
func TestACopyThatWasMadeDuringWritesIsReadThroughItsOwnVolumes(t *testing.T) {
	t.Parallel()
	s := newSecond(t, 1)
	s.advance()
	s.store.objects = maps.Clone(s.w.store.objects)
	s.writer = s.w.newWriter(renamed{s.store}, backup.Settings{Roots: 1})
	s.writer.SetShape(volume.Shape{Block: 1100, Leaf: 100, Object: 1000, Fanout: 3})
	s.copier = s.writer.Copier(0, s.metered, true)
	for range 6 {
		s.advance()
		s.follow(true)
	}
	for name, object := range s.w.store.objects {
		if strings.HasPrefix(name, catalog.VolumePrefix) || strings.HasPrefix(name, catalog.PagesPrefix) {
			s.store.objects[name] = object
		}
	}
	if v := s.checkOffered(); len(v.Faults) > 0 || len(v.Times) == 0 || !s.restores(s.head()) {
		t.Errorf("verify finds %q, and lists %v", v.Faults, v.Times)
	}
}

func TestAStoreThatFailsIsNeverSaidToLackAnything(t *testing.T) {
	t.Parallel()
	s := newSecond(t, 1)
	for range 4 {
		s.advance()
	}
	proved := s.list().Proved()
	delete(s.w.store.objects, proved[0].Head.Name) // so that a volume must be stored
	for failing, failed := 1, true; failed; failing++ {
		calls := 0
		store := &memory{objects: maps.Clone(s.w.store.objects), fate: func() fate {
			if calls++; calls == failing {
				return throttled
			}
			return answered
		}}
		_, lacks, err := (&backup.Archive{Store: store}).Relistings(t.Context(), proved, 0)
		store.mu.Lock()
		failed = calls >= failing
		store.mu.Unlock()
		if len(lacks) > 0 || err != nil && !errors.Is(err, bucket.ErrRefused) || !failed && (err != nil || failing < 10) {
			t.Fatalf("if call %d fails, it lacks %q: %v", failing, lacks, err)
		}
	}
}

// unreadable returns the entries that are in no block which can be read through the group's labels.
func (s *second) unreadable(store bucket.Store) (ops []vsr.Op) {
	source := volume.Direct(func(name string, offset, length int) ([]byte, error) {
		return store.GetRange(s.w.t.Context(), name, offset, length)
	})
	for _, v := range s.list().Proved() {
		read := map[vsr.Op]bool{}
		for entries := range volume.Blocks(source, v.Label, v.First, v.Last) {
			for _, e := range entries {
				read[e.Op] = true
			}
		}
		for op := v.First; op <= v.Last; op++ {
			if !read[op] {
				ops = append(ops, op)
			}
		}
	}
	return ops
}

func TestALackIsJustTheEntriesThatCannotBeRead(t *testing.T) {
	t.Parallel()
	s := newSecond(t, 3)
	s.settings.Keep, s.settings.Recipients = 10*time.Second, []string{s.key.Recipient().String()}
	for range 7 {
		s.advance()
	}
	tried := map[string]int{}
	for i, name := range s.archiveObjects(s.w.store) {
		p, _ := catalog.ParsePiece(name)
		if p.Prefix != catalog.LogPrefix {
			continue
		}
		store := &memory{objects: maps.Clone(s.w.store.objects)}
		from, way := &backup.Archive{Store: store, Keys: []age.Identity{s.key}}, []string{"missing", "changed", "missing with its index"}[i%3]
		if delete(store.objects, name); way == "changed" {
			store.objects[name], from.Damaged = flipLastByte(s.w.store.objects[name]), []string{name}
		}
		want := s.unreadable(store)
		for _, v := range s.list().Proved() {
			if way == "missing with its index" && v.First <= p.First && p.Last <= v.Last {
				delete(store.objects, v.Head.Name)
			}
		}
		_, lacks, err := from.Relistings(t.Context(), s.list().Proved(), 0)
		s.must(err)
		var got []vsr.Op
		for _, l := range lacks {
			if l.After != s.log[l.First-1].Last || l.Commit != s.log[l.Last].Last {
				t.Errorf("entries %d to %d are said to be %v", l.First, l.Last, backup.Lacks{l})
			}
			for op := l.First; op <= l.Last; op++ {
				got = append(got, op)
			}
		}
		if tried[way] += min(1, len(want)); !slices.Equal(got, want) {
			t.Fatalf("%s is %s, so %v cannot be read; it lacks %v", name, way, want, got)
		}
	}
	if len(tried) != 3 || slices.Contains(slices.Collect(maps.Values(tried)), 0) {
		t.Error("it has tried", tried)
	}
}

func TestVerifyHasTheBackupListItsStoreWhenAnObjectIsMissing(t *testing.T) {
	t.Parallel()
	s := followedLate(t)
	names := s.archiveObjects(s.store)
	delete(s.store.objects, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, catalog.CopyPrefix) })])
	before := s.writer.SuspectsLosses()
	s.must((&backup.Archive{Store: s.store}).Report(t.Context(), s.verify()))
	if s.must(s.writer.ReadReport(t.Context())); before || !s.writer.SuspectsLosses() {
		t.Errorf("a listing was due: %v, and is due now: %v", before, s.writer.SuspectsLosses())
	}
}

func TestANewBackupCopiesEveryArchivedEntryThatIsNotLost(t *testing.T) {
	t.Parallel()
	s := newSecond(t, 1)
	for range 8 {
		s.advance()
	}
	proved := s.list().Proved()
	s.lost = archived.Claims{{First: proved[1].First + 2, Last: proved[1].First + 9}, {First: proved[4].Last - 1, Last: proved[4].Last + 1}}
	s.follow(false)
	for tries := 0; ; tries++ {
		failed := runTasks(s.copier, s.copier.DueVolumes, s.copier.DueCopies)
		lacked := archived.Claims{{First: proved[0].First, Last: proved[5].Last}}.Without(s.writer.Catalog().BoundFor(0)...)
		if slices.Equal(lacked, s.lost) && failed != nil {
			break
		} else if tries == 500 {
			t.Fatalf("%v are lost, and it lacks %v: %v", s.lost, lacked, failed)
		}
	}
}

func TestTheArchiveIsFilledThoughItsURLHasAnotherRegion(t *testing.T) {
	t.Parallel()
	s := newSecond(t, 1)
	s.archive += "&region=eu-west-1"
	for range 3 {
		s.advance()
	}
	if len(s.list().Proved()) == 0 {
		t.Error("no volume was offered")
	}
}

// A chilled store has one object in a cold class.
type chilled struct {
	*memory
	cold string
}

func (c chilled) Get(ctx context.Context, name string) ([]byte, error) {
	if name == c.cold {
		return nil, bucket.ErrCold
	}
	return c.memory.Get(ctx, name)
}

func TestAnArchivedObjectInAColdClassIsAFaultThatReachesTheCluster(t *testing.T) {
	t.Parallel()
	s := archivedBeyondKeep(t)
	names := s.archiveObjects(s.w.store)
	cold := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, catalog.LogPrefix) })]
	from := &backup.Archive{Store: chilled{s.w.store, cold}, Keys: []age.Identity{s.key}}
	v, err := from.Verify(t.Context())
	s.must(errors.Join(err, from.Report(t.Context(), v), s.w.writer.ReadReport(t.Context())))
	s.listedWhole()
	if s.must(errors.Join(s.round(), s.round())); len(v.Times) > 0 || !strings.Contains(v.Faults[0], "cold storage class") || s.report.Missing != cold {
		t.Errorf("verify finds %q, and lists %v; the backup misses %q", v.Faults, v.Times, s.report.Missing)
	}
}
