package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The store may have the only copy of the archive, and reading all of that takes too long. So it is listed, and each volume's table is compared with the listing.
// Where the key of a volume is not at hand the names must do: its head's says which entries it has, and how many objects of pages.

// losses are what a writer knows to be missing from the volumes that it has stored.
type losses struct {
	suspected atomic.Bool // the store should be listed

	mu      sync.Mutex
	damaged []string        // objects, by the last report of Verify
	noted   archived.Claims // entries that it found lost
	lost    archived.Claims
	first   map[int]string // describes each group's first missing object
}

func (l *losses) suspect() { l.suspected.Store(true) }

func (l *losses) noteReport(found *findings) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(found.Archive, l.damaged) || !slices.Equal(found.Lost, l.noted) {
		l.damaged, l.noted = found.Archive, found.Lost
		l.suspect()
	}
}

func (l *losses) of(group int) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.first[group]
}

func (l *losses) entries() archived.Claims {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost
}

func (l *losses) mended(entries archived.Claim) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lost = l.lost.Without(entries)
}

// ListArchive looks for the objects of the volumes that have archived entries. It reports whether there are any, and whether they are whole.
func (w *Writer) ListArchive(ctx context.Context) (listed, whole bool, _ error) {
	l, all := &w.losses, w.Catalog()
	read := w.askVolumes(ctx, all) // first, so that the listing has their objects
	found, lost, err := w.archive(all).findLost(ctx, all, read...)
	if err != nil {
		return true, false, err
	}
	gaps, err := w.mereGaps(ctx, all, lost, read, found)
	if err != nil {
		return true, false, err
	}
	first, whole := map[int]string{}, len(lost) == 0
	for _, entries := range slices.Backward(lost.Without(gaps...)) {
		first[entries.Group] = found.describeLack(entries, 0)
	}
	for group := 0; group < len(read) && found != nil; group++ {
		missed, err := w.missedBy(ctx, group, read[group], found)
		if err != nil {
			return true, false, err
		} else if missed != "" {
			first[group] = missed
		}
		whole = whole && missed == "" && read[group].err == nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lost, l.first = lost, first
	return found != nil, whole, nil
}

// mereGaps returns the lost entries that a chain has, and that no hold or other store's reader needs. Unless missedBy names them, they cost
// only earlier times of that chain, which is reported as its gap. Nothing could be given up to end a warning of their own.
func (w *Writer) mereGaps(ctx context.Context, all *catalog.Catalog, lost archived.Claims, read []reading, found *stock) (gaps archived.Claims, _ error) {
	if len(lost) == 0 || len(read) == 0 || slices.ContainsFunc(read, func(r reading) bool { return r.err != nil }) {
		return nil, nil
	}
	holds, err := readHolds(ctx, w.store, all.Holds)
	if IsDamage(err) {
		return nil, nil
	}
	for _, ch := range all.Chains {
		gaps = gaps.With(lost.Within(archived.Claim{Group: ch.Group, First: ch.First}).Before(ch.Head + 1)...)
	}
	for _, hold := range holds {
		gaps = gaps.Without(hold.Claims...)
	}
	for group := range read {
		gaps = gaps.Without(w.archive(all).lostCopies(all, group, read[group], found)...)
	}
	return gaps, err
}

// archive returns the writer's store for reading, with the damage that it knows of.
func (w *Writer) archive(all *catalog.Catalog) *Archive {
	w.losses.mu.Lock()
	defer w.losses.mu.Unlock()
	return &Archive{Store: w.store, Damaged: slices.Concat(w.losses.damaged, all.Unsound)}
}

// findLost lists the store, unless its catalog needs no volume. It returns the entries that have lost theirs.
// The readings give it the keys of some volumes.
func (a *Archive) findLost(ctx context.Context, before *catalog.Catalog, read ...reading) (*stock, archived.Claims, error) {
	owedBy := func(all *catalog.Catalog) (archived.Claims, error) {
		holds, err := readHolds(ctx, a.Store, all.Holds)
		if IsDamage(err) { // which pruning and verify report
			err = nil
		}
		return all.Owed(slices.Collect(maps.Values(holds))...), err
	}
	owed, err := owedBy(before)
	if err != nil || len(owed) == 0 {
		return nil, nil, err
	}
	var known []archived.Volume
	for _, r := range read {
		known = append(known, r.volumes...)
	}
	found, err := a.stockOf(ctx, owed, known)
	if err != nil {
		return nil, nil, err
	}
	after, _, err := readCatalog(ctx, a.Store)
	if err != nil {
		return nil, nil, err
	}
	still, err := owedBy(after) // the rest may have been pruned meanwhile
	owed = owed.Within(still...)
	lost := owed.Without(found.sound()...)
	for group := range min(len(read), len(before.Groups)) {
		lost = lost.With(a.lostCopies(before, group, read[group], found).Within(owed...)...)
	}
	return found, lost, err
}

// lostCopies returns the entries that a group reads from other stores, and of which this one has lost its own volumes.
// After a salvage the volumes of two histories have the same ops, so it counts only those of the group's present one.
func (a *Archive) lostCopies(all *catalog.Catalog, group int, read reading, found *stock) archived.Claims {
	var elsewhere, sound archived.Claims
	for _, v := range read.volumes {
		if !archived.SameStore(v.Store, a.Store.String()) {
			elsewhere = append(elsewhere, archived.Claim{Group: v.Group, First: v.First, Last: v.Last})
		}
	}
	for _, own := range found.volumes {
		if history, known := all.HistoryOf(own.Chain); !known || all.Newest(group) != nil && history == all.Newest(group).History {
			sound = append(sound, own.has...)
		}
	}
	return elsewhere.With().Within(all.BoundFor(group)...).Without(sound.With()...)
}

// stockOf lists the store, and follows the volumes of some entries.
func (a *Archive) stockOf(ctx context.Context, entries archived.Claims, known []archived.Volume) (*stock, error) {
	found, err := listVolumes(ctx, withoutObjects{a.Store, a.Damaged})
	if err != nil {
		return nil, err
	}
	return found, found.followAll(ctx, a, entries, known)
}

// LacksEntries is Lacks for a caller that has no labels. It describes the first object that is lacking, or returns nothing.
func (a *Archive) LacksEntries(ctx context.Context, entries archived.Claims) (object string, _ error) {
	s, err := a.newSurvey(ctx, 0, nil)
	if err == nil {
		err = s.followAll(ctx, a, entries, nil)
	}
	if err != nil {
		return "", err
	} else if lacked := entries.Without(s.sound()...); len(lacked) > 0 {
		return s.describeLack(lacked[0], 0), nil
	}
	return "", nil
}

// A stock is the volumes that a store has.
type stock struct {
	listed  bucket.Store // whose listings leave out what is known to be damaged
	volumes []*listedVolume
	entries map[series]archived.Claims
	hashes  []uint64 // of the names of all objects with entries, in order
}

// A series is the objects with entries that one volume may lead to.
type series struct {
	chain, group int
	tag          uint64 // of copies, and 0 for the log
}

func seriesOf(p catalog.Piece) series {
	if !p.Copied() {
		p.Tag = 0
	}
	return series{p.Chain, p.Group, p.Tag}
}

func (s series) prefix() string {
	if s.tag != 0 {
		return catalog.CopyPrefix
	}
	return catalog.LogPrefix
}

// A listedVolume is a head that a store has.
type listedVolume struct {
	catalog.Piece
	has  archived.Claims // its entries that can be read; only by the names until it is followed
	page string          // the first of its head and its objects of pages that is missing or damaged

	following sync.Mutex
	followed  bool
	label     volume.Label // but for its Sum
	flaws     []flaw
}

func (v *listedVolume) entries() archived.Claim {
	return archived.Claim{Group: v.Group, First: v.First, Last: v.Last}
}

// listVolumes lists the heads first, since those are stored last.
func listVolumes(ctx context.Context, store bucket.Store) (*stock, error) {
	s, pages := &stock{listed: store, entries: map[series]archived.Claims{}}, map[catalog.Piece]bool{}
	for _, prefix := range catalog.PiecePrefixes {
		for name, err := range store.List(ctx, prefix, "") {
			p, ok := catalog.ParsePiece(name)
			own := archived.Claim{Group: p.Group, First: p.First, Last: p.Last}
			switch {
			case err != nil:
				return nil, err
			case !ok || p.Tag == 0:
			case prefix == catalog.VolumePrefix:
				s.volumes = append(s.volumes, &listedVolume{Piece: p, has: archived.Claims{own}})
			case prefix == catalog.PagesPrefix:
				pages[p] = true
			default:
				s.entries[seriesOf(p)], s.hashes = joined(s.entries[seriesOf(p)], own), append(s.hashes, xxh3.HashString(name))
			}
		}
	}
	slices.Sort(s.hashes)
	for _, v := range s.volumes {
		v.has = v.has.Within(s.entries[seriesOf(v.Piece)]...)
		for number := range v.Latest.UnixMilli() {
			if page := (catalog.Piece{Prefix: catalog.PagesPrefix, Chain: v.Chain, First: v.First, Last: v.Last, Group: v.Group, Tag: v.Tag}).Numbered(number); !pages[page] {
				v.has, v.page = nil, page.Name()
			}
		}
	}
	return s, nil
}

// joined adds entries that end no earlier than the others.
func joined(all archived.Claims, next archived.Claim) archived.Claims {
	for ; len(all) > 0 && all[len(all)-1].Last+1 >= next.First; all = all[:len(all)-1] {
		next.First = min(next.First, all[len(all)-1].First)
	}
	return append(all, next)
}

// sound returns the entries that can be read from some volume.
func (s *stock) sound() (all archived.Claims) {
	if s == nil {
		return nil
	}
	for i := range s.volumes {
		all = append(all, s.volumes[i].has...)
	}
	return all.With()
}

// around returns the volumes of a group that have an op, if they are whole.
func (s *stock) around(group int, op vsr.Op) (volumes []*listedVolume) {
	for _, v := range s.volumes {
		if v.Group == group && v.First <= op && op <= v.Last {
			volumes = append(volumes, v)
		}
	}
	return volumes
}

// describeLack names the object that is missing for the first of some entries that have numbers above spent.
func (s *stock) describeLack(lacked archived.Claim, spent wire.Commit) string {
	volumes := s.around(lacked.Group, lacked.First)
	if len(volumes) == 0 {
		return fmt.Sprintf("the object under %s whose volume has entry %d of group %d", catalog.VolumePrefix, lacked.First, lacked.Group)
	}
	for _, own := range volumes {
		if page, flaws := own.findings(); page != "" {
			return page
		} else if at := slices.IndexFunc(flaws, func(f flaw) bool { return f.Last >= lacked.First && (spent == 0 || f.Commit > spent) }); at >= 0 {
			return flaws[at].object
		}
	}
	_, after := catalog.ObjectsFrom(seriesOf(volumes[0].Piece).prefix(), volumes[0].Chain, lacked.First)
	return fmt.Sprintf("the object with entry %d, whose name is %s-* or soon after that", lacked.First, after)
}

// findings may be called while another goroutine follows the volume.
func (v *listedVolume) findings() (page string, _ []flaw) {
	v.following.Lock()
	defer v.following.Unlock()
	return v.page, v.flaws
}
