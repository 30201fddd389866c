package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// This file says whether a store has the archived records that a state needs. There are three answers: it has all
// of them, it lacks these spans, or an error, which means that the store did not say. An error is never a lack.
//
// A state lists the volumes of the archive's store. Any other backup has volumes of its own with the same entries, which their hash chain shows.

// A Lack is consecutive entries that a state needs and a store does not have.
type Lack struct {
	volume.Span        // only the ops and the commit numbers are set
	Object      string // describes the first that is missing or damaged
}

// Lacks are in order.
type Lacks []Lack

// String is empty if nothing is lacking.
func (l Lacks) String() string {
	if len(l) == 0 {
		return ""
	}
	first := fmt.Sprintf("the records from commit %d through %d, for want of %s", l[0].After+1, l[0].Commit, l[0].Object)
	if len(l) == 1 {
		return first
	}
	return fmt.Sprintf("%s, and %d more spans through commit %d", first, len(l)-1, l[len(l)-1].Commit)
}

// A coverage is what a store has of one of a state's volumes.
type coverage struct {
	labels []volume.Label // in order, with gaps where it lacks entries
	lacks  Lacks
	// damaged is an object that the listing took for sound. If it is set, the rest means nothing.
	damaged string
}

// A survey compares one listing of a store with a state's volumes.
type survey struct {
	*Archive
	*stock
	catalog *catalog.Catalog
	spent   wire.Commit // no number through this one will be read again
	leftOut []string    // of the listing
	past    Past        // nil unless the labels before a lack are to be logged
}

// A Past has each history that one group's log is known to share entries with, and the commit number through which it does.
type Past map[config.ID]wire.Commit

// Link adds one of two histories that are the same through a commit number, if it has just the other.
func (p Past) Link(a, b config.ID, through wire.Commit) {
	withA, hasA := p[a]
	withB, hasB := p[b]
	if hasA && !hasB {
		p[b] = min(withA, through)
	} else if hasB && !hasA {
		p[a] = min(withB, through)
	}
}

// maxSurveys bounds how often a store is listed again, because its volumes led to more damage.
const maxSurveys = 20

// newSurvey leaves out the objects that any check has found damaged. The volumes must be older than the call, so that the listing has their objects.
func (a *Archive) newSurvey(ctx context.Context, spent wire.Commit, damaged []string) (*survey, error) {
	all, err := a.Catalog(ctx) // a store without one may not be mounted, and so says nothing of its objects
	if err != nil {
		return nil, err
	}
	found, err := readFindings(ctx, a.Store)
	if err != nil {
		return nil, err
	}
	damaged = slices.Concat(found.Archive, all.Unsound, a.Damaged, damaged)
	listed, err := listVolumes(ctx, withoutObjects{a.Store, damaged})
	return &survey{Archive: a, stock: listed, catalog: all, spent: spent, leftOut: damaged}, err
}

// Lacks returns the spans of some proved volumes that the store lacks. It writes nothing.
// Entries that only await their volume are no lack, if the group's present log has them: Relistings stores that volume.
func (a *Archive) Lacks(ctx context.Context, volumes []archived.Volume, spent wire.Commit) (lacks Lacks, _ error) {
	s, found, err := a.survey(ctx, volumes, spent, false, nil)
	for i := range found {
		lacks = append(lacks, slices.DeleteFunc(found[i].lacks, func(l Lack) bool { return s.logHas(&volumes[i], l) })...)
	}
	return lacks, err
}

// survey returns the coverage of each volume. If it mends, it first stores a volume of all that the store has of each lack.
func (a *Archive) survey(ctx context.Context, volumes []archived.Volume, spent wire.Commit, mends bool, past Past) (*survey, []coverage, error) {
	var damaged []string
	for tries := 0; len(volumes) > 0; tries++ {
		if tries == maxSurveys {
			return nil, nil, fmt.Errorf(`%s and many more objects are damaged; run "harrowgate backup verify" first, which notes them all`, damaged[0])
		}
		s, err := a.newSurvey(ctx, spent, damaged)
		if err != nil {
			return nil, nil, err
		}
		s.past = past
		found, err := s.coverAll(ctx, volumes)
		known := len(damaged)
		for i := 0; i < len(found) && err == nil; i++ {
			if mends {
				found[i], err = s.mend(ctx, &volumes[i], found[i])
			}
			if found[i].damaged != "" {
				damaged = append(damaged, found[i].damaged)
			}
		}
		if err != nil {
			return nil, nil, err
		} else if len(damaged) == known {
			return s, found, s.confirmAncestorsLackAll(ctx, volumes, found)
		}
	}
	return nil, nil, nil
}

func (s *survey) coverAll(ctx context.Context, volumes []archived.Volume) (found []coverage, _ error) {
	if err := s.followAll(ctx, s.Archive, nil, volumes); err != nil { // first, while their labels give their keys
		return nil, err
	}
	for c, err := range ahead(ctx, func(yield func(func(context.Context) (coverage, error)) bool) {
		for i := range volumes {
			if !yield(func(ctx context.Context) (coverage, error) { return s.cover(ctx, &volumes[i]) }) {
				return
			}
		}
	}) {
		if err != nil {
			return nil, err
		}
		found = append(found, c)
	}
	return found, nil
}

// cover takes the very volume if the store has that whole, as when it has been copied or mounted elsewhere.
// Otherwise it goes back from the volume's end, through any of the store's volumes and past each lack.
func (s *survey) cover(ctx context.Context, v *archived.Volume) (c coverage, _ error) {
	if s.missed(v, s.spent) == "" {
		label := v.Label
		if own := s.find(v); own.followed {
			label.Head, label.Lock = own.label.Head, 0
		}
		return coverage{labels: []volume.Label{label}}, nil
	}
	source := &storeSource{ctx: ctx, archive: s.Archive}
	for rest := v.Label; ; {
		labels, err := volume.Cover(rest, s.spent, func(op vsr.Op) iter.Seq2[volume.Label, error] { return s.candidates(ctx, v, op) }, source)
		gap, uncovered := errors.AsType[*volume.UncoveredError](err)
		if c.labels = append(labels, c.labels...); !uncovered {
			return c, err
		} else if source.damaged != "" {
			return coverage{damaged: source.damaged}, nil
		}
		lack := Lack{Span: volume.Span{First: v.First, Last: gap.Last, After: max(v.After, s.spent), Commit: rest.Commit}}
		if len(labels) > 0 {
			lack.Commit = labels[0].After
		}
		before, found, err := s.endBefore(ctx, source, v, lack.Span)
		if source.damaged != "" {
			return coverage{damaged: source.damaged}, err
		} else if found {
			lack.First, lack.After = before.Last+1, max(before.Commit, s.spent)
		}
		lack.Object = s.describeLack(archived.Claim{Group: v.Group, First: lack.First}, s.spent)
		if c.lacks = slices.Insert(c.lacks, 0, lack); !found || s.spent > 0 && before.Commit <= s.spent {
			return c, err
		}
		rest.Last, rest.Commit, rest.Sum, rest.Stamp = before.Last, before.Commit, before.Sum, before.Stamp
	}
}

// candidates implements volume.Finder.
func (s *survey) candidates(ctx context.Context, v *archived.Volume, op vsr.Op) iter.Seq2[volume.Label, error] {
	return func(yield func(volume.Label, error) bool) {
		for _, own := range s.around(v.Group, op) {
			if err := s.follow(ctx, s.Archive, own, nil); err != nil {
				yield(volume.Label{}, err)
				return
			}
			for _, has := range own.has {
				l := own.label
				if l.First = has.First; has.First <= op && op <= has.Last && !yield(l, nil) {
					return
				}
			}
		}
	}
}

// endBefore returns the last entry before a lack's end at which the store has a volume's entries again, as a label that ends there.
// If that is to be logged, it fails where a history that may or may not be this log's has a later one.
func (s *survey) endBefore(ctx context.Context, source volume.Source, v *archived.Volume, lack volume.Span) (best volume.Label, found bool, _ error) {
	var doubtful []*listedVolume
	for _, own := range s.volumes {
		if own.Group != v.Group || own.First >= lack.Last || own.Last < v.First {
			continue
		}
		shared, known, err := s.sharedThrough(own, v)
		if err == nil && shared > v.After {
			best, err = s.laterEnd(ctx, source, own, shared, v, lack, best)
		}
		if err != nil {
			return best, false, err
		} else if !known && s.past != nil {
			doubtful = append(doubtful, own)
		}
	}
	for _, own := range doubtful {
		if l, err := s.laterEnd(ctx, source, own, lack.Commit, v, lack, best); err != nil {
			return best, false, err
		} else if l.Last > best.Last && l.Commit >= best.Commit {
			return best, false, s.unknownHistory(own)
		}
	}
	return best, best.Last != 0, nil
}

// laterEnd is endBefore for one of the store's volumes, through a commit number. It returns the best label so far, unless it finds a later one.
func (s *survey) laterEnd(ctx context.Context, source volume.Source, own *listedVolume, through wire.Commit, v *archived.Volume, lack volume.Span, best volume.Label) (volume.Label, error) {
	if err := s.follow(ctx, s.Archive, own, nil); err != nil {
		return best, err
	}
	for _, has := range slices.Backward(own.has.Within(archived.Claim{Group: v.Group, First: v.First}).Before(lack.Last)) {
		if has.Last <= best.Last {
			break
		}
		l, err := endingBy(source, own.label, has, through)
		if err != nil && !volume.IsDamage(err) {
			return best, err
		} else if err == nil && l.Last > best.Last && v.After <= l.Commit && l.Commit <= lack.Commit {
			best = l
		}
	}
	return best, nil
}

// confirmAncestorsLackAll checks every lack, if it is to be logged.
func (s *survey) confirmAncestorsLackAll(ctx context.Context, volumes []archived.Volume, found []coverage) error {
	for i := 0; i < len(found) && s.past != nil; i++ {
		for _, l := range found[i].lacks {
			if err := s.confirmAncestorsLack(ctx, volumes[i].Group, l.Span); err != nil {
				return err
			}
		}
	}
	return nil
}

// confirmAncestorsLack fails if a volume of a group that this one descends from has some of a lack's records from before the split.
// A new group archives the log that it inherits under its own number, and a survey looks only at the volumes with that.
func (s *survey) confirmAncestorsLack(ctx context.Context, group int, lack volume.Span) error {
	source, open := &storeSource{ctx: ctx, archive: s.Archive}, lack
	open.Last++ // laterEnd looks before this one
	for split := s.Groups.SplitOf(group); split != nil && split.At > lack.After; split = s.Groups.SplitOf(split.Parent) {
		inherited := archived.Volume{Group: split.Parent}
		inherited.First, inherited.After = lack.First, lack.After+1
		for _, own := range s.volumes {
			if own.Group != split.Parent || own.First > lack.Last || own.Last < lack.First {
				continue
			}
			if l, err := s.laterEnd(ctx, source, own, min(split.At, lack.Commit), &inherited, open, volume.Label{}); err != nil {
				return err
			} else if l.Last != 0 {
				return fmt.Errorf("the backup in %v has records from before the split in %s, which is group %d's and cannot stand for this group's; use another backup", s.Store, own.Name(), own.Group)
			}
		}
	}
	return nil
}

// endingBy returns a label that ends at the last of some entries, or at the first that reaches a commit number. It is zero if they begin beyond that.
// Two histories may differ even in the entries without numbers that follow their last shared one.
func endingBy(source volume.Source, of volume.Label, entries archived.Claim, commit wire.Commit) (volume.Label, error) {
	l, err := volume.EndingAt(source, of, entries.Last)
	if err != nil || l.Commit < commit {
		return l, err
	}
	reaches := entries.First + vsr.Op(sort.Search(int(entries.Last-entries.First), func(i int) bool {
		at, failure := volume.EndingAt(source, of, entries.First+vsr.Op(i))
		err = cmp.Or(err, failure)
		return at.Commit >= commit
	}))
	if err == nil {
		l, err = volume.EndingAt(source, of, reaches)
	}
	if err != nil || l.Commit == commit && (reaches > entries.First || reaches == of.First && of.After < commit) {
		return l, err
	} else if reaches == entries.First {
		return volume.Label{}, nil
	}
	return volume.EndingAt(source, of, reaches-1)
}

// sharedThrough returns the commit number through which a store's volume is of a label's log, if that is known without the hash chain, which a lack breaks.
func (s *survey) sharedThrough(own *listedVolume, v *archived.Volume) (_ wire.Commit, known bool, _ error) {
	head, _ := catalog.ParsePiece(v.Head.Name)
	isHere := archived.SameStore(v.Store, s.Store.String())
	if own.Name() == v.Head.Name || isHere && own.Chain == head.Chain {
		return math.MaxUint64, true, nil
	}
	history, listed := s.catalog.HistoryOf(own.Chain) // a chain's volumes may outlast it
	if shared, isPast := s.past[history]; listed && isPast {
		return shared, true, nil
	}
	newest := s.catalog.Newest(own.Group)
	switch written, _ := s.catalog.HistoryOf(head.Chain); {
	case !listed || newest == nil || history != newest.History:
		return 0, false, nil
	case s.past == nil || isHere && written == history:
		return math.MaxUint64, true, nil
	}
	return 0, false, s.unknownHistory(own)
}

func (s *survey) unknownHistory(own *listedVolume) error {
	return fmt.Errorf("the backup in %v has %s from a history that is not known to be this cluster's or its parent's, so nothing shows which entries beside a loss are this log's; use another backup", s.Store, own.Name())
}

// isPresent reports whether a chain, which may be nil, is of its group's present history.
func (s *survey) isPresent(ch *catalog.Chain) bool {
	return ch != nil && ch.History == s.catalog.Newest(ch.Group).History
}

// logHas reports whether the pieces of a present chain have all of a lack.
func (s *survey) logHas(v *archived.Volume, l Lack) bool {
	return slices.ContainsFunc(s.chainsWith(v), func(ch *catalog.Chain) bool {
		listed := s.entries[series{chain: ch.Number, group: ch.Group}]
		return s.isPresent(ch) && ch.First <= l.First && l.Last <= ch.Head && len(archived.Claims{{Group: ch.Group, First: l.First, Last: l.Last}}.Without(listed...)) == 0
	})
}

// chainsWith returns the catalog's chains whose groups have a volume's part of the log, the newest first.
func (s *survey) chainsWith(v *archived.Volume) (chains []*catalog.Chain) {
	for i := range slices.Backward(s.catalog.Chains) {
		if ch := &s.catalog.Chains[i]; s.catalog.Map.Writer(ch.Group, v.Commit) == s.catalog.Map.Writer(v.Group, v.Commit) {
			chains = append(chains, ch)
		}
	}
	return chains
}

// ownVolumes returns those from which a replay reads a state's archived entries, as far as the one before a chain's first. They are this store's, where it has them.
// It also returns what the store lacks of the entries that have since been given up.
func (a *Archive) ownVolumes(ctx context.Context, proved []archived.Volume, spent wire.Commit, first *vsr.Entry, givenUp archived.Claims) (own []archived.Volume, losses []archived.Loss, _ error) {
	proved = slices.Clone(proved[:min(len(proved), archived.Search(proved, first.Op-1)+1)])
	if n := len(proved) - 1; n >= 0 && proved[n].First >= first.Op {
		proved = proved[:n]
	} else if n >= 0 && proved[n].Last >= first.Op {
		proved[n].Last, proved[n].Commit, proved[n].Sum = first.Op-1, first.First()-1, first.Parent
	}
	if len(givenUp) == 0 && !slices.ContainsFunc(proved, func(v archived.Volume) bool { return v.Store != a.Store.String() }) {
		return proved, nil, nil
	}
	_, found, err := a.survey(ctx, proved, spent, false, nil)
	for i, c := range found {
		if slices.ContainsFunc(c.lacks, func(l Lack) bool {
			return len(archived.Claims{{Group: proved[i].Group, First: l.First, Last: l.Last}}.Without(givenUp...)) > 0
		}) {
			own = append(own, proved[i])
			continue
		}
		for _, l := range c.lacks {
			losses = append(losses, archived.Loss{First: l.First, Last: l.Last, After: l.After, Through: l.Commit})
		}
		for _, l := range c.labels {
			own = append(own, archived.Volume{Label: l, Store: a.Store.String(), Group: proved[i].Group})
		}
	}
	return own, losses, err
}
