package backup_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A second backup follows a group whose archive is another store.
type second struct {
	*metered
	store  *memory
	key    *age.X25519Identity
	writer *backup.Writer
	copier *backup.Copier
	// volumes is for its Settings.
	volumes func(context.Context, int) (archived.List, wire.Commit, error)
}

type renamed struct{ *memory }

func (renamed) String() string { return "second" }

func newSecond(t *testing.T, seed int) *second {
	key, _ := age.GenerateX25519Identity()
	s := &second{metered: newMetered(t, seed), store: &memory{objects: map[string][]byte{}}, key: key}
	s.archive = s.w.store.String()
	return s
}

// advance lets the group write, and archive what it can.
func (s *second) advance() {
	s.write(20 + s.w.rng.IntN(60))
	s.checkpoint = s.head()
	s.must(s.round())
	s.proveAll()
}

func (s *second) must(err error) {
	if s.w.t.Helper(); err != nil {
		s.w.t.Fatal(err)
	}
}

// follow runs the second backup's tasks, in a new process if there is none.
func (s *second) follow(copies bool) {
	if s.writer == nil {
		s.writer = s.w.newWriter(renamed{s.store}, backup.Settings{Roots: 1, Keep: 10 * time.Second, Recipients: []string{s.key.Recipient().String()}, Volumes: s.volumes})
		s.writer.SetPieceBytes(4100)
		s.writer.SetShape(volume.Shape{Block: 1100, Leaf: 100, Object: 1000, Fanout: 3})
		s.copier = s.writer.Copier(0, s.metered, true)
	}
	if s.must(runTasks(s.copier, s.copier.DueBase, s.copier.DueVolumes)); copies {
		s.must(runTasks(s.copier, s.copier.DueCopies))
	}
	s.must(s.writer.Tidy(s.w.t.Context(), s.w.now))
}

func (s *second) open() *backup.Archive {
	return &backup.Archive{Store: renamed{&memory{objects: maps.Clone(s.store.objects)}}, Keys: []age.Identity{s.key}}
}

func (s *second) verify() backup.Verdict {
	v, err := s.open().Verify(s.w.t.Context())
	s.must(err)
	return v
}

// restores reports whether the state after an op can read all that it has archived from the second store alone.
func (s *second) restores(op vsr.Op) bool {
	t, from := s.w.t, s.open()
	list := s.lists[max(0, slices.IndexFunc(append(s.lists, listed{op: op + 1}), func(l listed) bool { return l.op > op })-1)].List
	if len(list.Proved()) == 0 {
		return true
	}
	spent, before := list.Proved()[0].After, list.Proved()
	relistings, lacks, err := from.Relistings(t.Context(), list.Proved(), spent)
	relistings = append(relistings, list.Drops("")...)
	for i := 0; i < len(relistings) && err == nil; i++ {
		list, err = list.Relist(relistings[i], spent)
	}
	if s.must(err); len(lacks) > 0 {
		return false
	} else if !slices.Equal(list.Stores(), []string{"second"}) {
		t.Fatalf("after op %d the state reads %q", op, list.Stores())
	}
	source := volume.Direct(func(name string, offset, length int) ([]byte, error) {
		return from.Store.GetRange(t.Context(), name, offset, length)
	})
	next := list.Proved()[0].First
	if s.log[next-1].Last > spent {
		t.Fatalf("after op %d the volumes begin at entry %d, above commit %d", op, next, spent)
	}
	for _, v := range list.Proved() {
		for next <= v.Last {
			entries, err := volume.ReadFrom(source, &v.Label, next, 5000)
			if volume.IsDamage(err) {
				return false
			}
			s.must(err)
			for _, e := range entries {
				if e.Sum != s.log[next].Sum || next > v.Last {
					t.Fatalf("after op %d, entry %d is read as %d", op, next, e.Op)
				}
				next++
			}
		}
	}
	return next == before[len(before)-1].Last+1
}

// checkOffered requires that some of the times which verify lists can be restored, and returns the verdict.
func (s *second) checkOffered() backup.Verdict {
	v := s.verify()
	for _, span := range v.Times {
		for _, at := range []time.Time{span.From, span.From.Add(span.Through.Sub(span.From) / 2), span.Through} {
			if !s.restores(s.lastAt(at).Op) {
				s.w.t.Fatalf("verify lists %v, and %v lacks archived records", v.Times, at)
			}
		}
	}
	return v
}

func TestASecondBackupRestoresEveryArchivedRecordOfTheTimesThatItVerifies(t *testing.T) {
	unfinished := 0
	for seed := range max(2, *seeds/3) {
		s := newSecond(t, seed)
		for round, begins := 0, seed%2*15; round < 36; round++ {
			switch s.advance(); s.w.rng.IntN(8) {
			case 0:
				s.writer = nil
			case 1: // the reader comes back for a while
				s.floor += vsr.Op(s.w.rng.IntN(int(s.head()-s.floor))) / 3
				s.setList(s.list().Release(s.log[s.floor-1].Last))
			}
			if round >= begins {
				s.follow(round > begins+3 && s.w.rng.IntN(3) == 0)
				if v := s.checkOffered(); strings.Contains(v.Unfinished, "needs the archive's store") {
					unfinished++
				} else if len(v.Faults) > 0 {
					t.Fatalf("seed %d, round %d: %q", seed, round, v.Faults)
				}
			}
		}
		s.follow(true)
		s.follow(true)
		if v := s.checkOffered(); v.Unfinished != "" || len(v.Faults) > 0 || len(v.Times) == 0 {
			t.Fatalf("seed %d: in the end it has %v: %s %q", seed, v.Times, v.Unfinished, v.Faults)
		}
	}
	if unfinished == 0 {
		t.Error("no backup ever lacked archived records")
	}
}

func TestVerifyListsNoTimeWhoseArchivedRecordsAreLostAndTheBackupCopiesThemAgain(t *testing.T) {
	s := newSecond(t, 1)
	for round := range 25 {
		if s.advance(); round > 8 {
			s.follow(true)
		}
	}
	sound, proved := maps.Clone(s.store.objects), s.list().Proved()
	tried := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(sound)) {
		p, ok := catalog.ParsePiece(name)
		if !ok || p.Last >= proved[len(proved)-1].First || tried[p.Prefix] == 2 {
			continue
		}
		s.store.objects, s.writer = maps.Clone(sound), nil
		if tried[p.Prefix]++; tried[p.Prefix] == 1 {
			delete(s.store.objects, name)
		} else {
			s.store.objects[name] = sound[name][:len(sound[name])-1]
		}
		v := s.checkOffered()
		if len(v.Faults) == 0 {
			t.Fatalf("without %s verify finds no fault", name)
		}
		s.must((&backup.Archive{Store: s.store}).Report(t.Context(), v))
		s.follow(false)
		s.must(s.writer.ReadReport(t.Context()))
		_, whole, err := s.writer.ListArchive(t.Context())
		if s.follow(true); whole || err != nil || !s.restores(s.head()) {
			t.Fatalf("without %s the archive is called whole: %v, or is not copied again: %v", name, whole, err)
		}
	}
	if len(tried) != len(catalog.PiecePrefixes) {
		t.Errorf("only %v were lost", tried)
	}
}

func TestAStoreThatIsSetBackIsListedAtOnce(t *testing.T) {
	s := newSecond(t, 1)
	var earlier map[string][]byte
	for round := range 16 {
		if s.advance(); round == 6 {
			earlier = maps.Clone(s.w.store.objects)
		}
	}
	if s.w.writer.SuspectsLosses() {
		t.Fatal("a sound store is listed out of turn")
	}
	s.w.store.objects = earlier
	_ = s.round()
	s.must(s.round())
	if _, whole, err := s.w.writer.ListArchive(t.Context()); !s.w.writer.SuspectsLosses() || whole || err != nil {
		t.Errorf("a listing is due: %v, and finds the archive whole: %v, %v", s.w.writer.SuspectsLosses(), whole, err)
	}
}

// The groups that have split from a restored one rely on its hold.
func TestASalvageKeepsWhatItsGroupsHoldHadBefore(t *testing.T) {
	s := newSecond(t, 1)
	s.settings.Keep = 10 * time.Second
	for range 10 {
		s.advance()
	}
	proved := s.list().Proved()
	for _, v := range proved[:2] {
		s.hold(s.w.store, &v)
	}
	s.readOn()
	if s.must(s.read(&proved[0])); s.read(&proved[3]) == nil {
		t.Error("nothing has been pruned")
	}
}

func (s *second) hold(store bucket.Store, v *archived.Volume) {
	_, err := backup.PutHold(s.w.t.Context(), store, 0, catalog.Hold{Cluster: "other", Claims: archived.Claims{{First: v.First, Last: v.Last}}})
	s.must(err)
}

// readOn has the reader keep up, until the backup has pruned all that it may.
func (s *second) readOn() {
	for range 10 {
		s.advance()
		s.floor = s.head()
		s.setList(s.list().Release(s.log[s.floor-1].Last))
	}
}

// Each command sees the store as it was before the other wrote.
func TestTwoHoldsThatAreStoredAtOnceBothCount(t *testing.T) {
	s := newSecond(t, 1)
	s.settings.Keep = 10 * time.Second
	for range 10 {
		s.advance()
	}
	proved, other := s.list().Proved(), &memory{objects: map[string][]byte{}}
	s.hold(other, &proved[3])
	s.hold(s.w.store, &proved[0])
	maps.Copy(s.w.store.objects, other.objects)
	s.readOn()
	s.must(errors.Join(s.read(&proved[0]), s.read(&proved[3])))
}

// A narrowed store replaces a wide hold just after it has been listed.
type narrowed struct {
	*memory
	narrow func()
}

func (n narrowed) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.HasPrefix(name, catalog.HoldPrefix) {
		n.narrow()
	}
	return n.memory.Get(ctx, name)
}

func TestAHoldThatIsReplacedDuringAListingIsNotMissed(t *testing.T) {
	s := newSecond(t, 1)
	s.advance()
	wide, err := backup.PutHold(t.Context(), s.w.store, 0, catalog.Hold{Cluster: "other", Claims: archived.Claims{{First: 1}}})
	s.must(err)
	v, err := (&backup.Archive{Store: narrowed{s.w.store, sync.OnceFunc(func() {
		s.hold(s.w.store, &archived.Volume{Label: volume.Label{Span: volume.Span{First: 1, Last: 2}}})
		s.must(s.w.store.Delete(t.Context(), wide))
	})}}).Verify(t.Context())
	if err != nil || len(v.Holds) != 1 {
		t.Errorf("it finds the holds %q: %v", v.Holds, err)
	}
}

func TestNeitherAListingThatLeavesAHoldOutNorAStrayObjectChangesWhatIsPruned(t *testing.T) {
	s := newSecond(t, 1)
	s.settings.Keep = 10 * time.Second
	for range 10 {
		s.advance()
	}
	proved := s.list().Proved()
	s.w.store.objects[catalog.HoldPrefix], s.w.store.objects[catalog.HoldPrefix+".DS_Store"] = []byte{}, []byte("?")
	s.hold(s.w.store, &proved[0])
	s.advance()
	s.w.store.unlisted, s.w.writer = catalog.HoldPrefix, nil
	s.readOn()
	if s.must(s.read(&proved[0])); s.read(&proved[3]) == nil {
		t.Error("nothing has been pruned")
	}
}

func TestAnotherBackupAtTheArchivesURLOffersNoVolume(t *testing.T) {
	s := newSecond(t, 1)
	for _, own := range []bool{false, true} {
		if s.origin = "another"; own {
			s.origin = s.w.writer.Catalog().Origin
		}
		for range 5 {
			s.advance()
		}
		if offered := len(s.list().All()) > 0; offered != own || own == strings.Contains(s.report.Trouble, "not the backup") {
			t.Errorf("it is the archive: %v, and has offered volumes: %v, and reports %q", own, offered, s.report.Trouble)
		}
	}
}

func TestASecondBackupTakesNoVolumeOfAnotherHistoryForOneThatItHasLost(t *testing.T) {
	s := newSecond(t, 1)
	s.volumes = func(context.Context, int) (archived.List, wire.Commit, error) { return s.list(), 0, nil }
	for range 12 {
		s.advance()
		s.follow(true)
	}
	old := s.writer.Catalog().Newest(0).Number
	s.history = s.branch(s.head()) // whose entries have the same ops
	for range 12 {
		s.advance()
		s.follow(true)
	}
	if _, whole, err := s.writer.ListArchive(t.Context()); !whole || err != nil || s.writer.Catalog().Chain(old) != nil {
		t.Fatalf("the store is whole: %v, and has the chains %+v: %v", whole, s.writer.Catalog().Chains, err)
	}
	lost := s.list().Proved()[1].First
	maps.DeleteFunc(s.store.objects, func(name string, _ []byte) bool {
		p, _ := catalog.ParsePiece(name)
		return p.Prefix == catalog.VolumePrefix && p.Chain != old && p.First <= lost && lost <= p.Last
	})
	if _, whole, err := s.writer.ListArchive(t.Context()); whole || err != nil {
		t.Fatalf("it is called whole without the volume of entry %d: %v", lost, err)
	}
	s.follow(true)
	if _, whole, err := s.writer.ListArchive(t.Context()); !whole || err != nil {
		t.Errorf("it has not copied that volume again: %v", err)
	}
}
