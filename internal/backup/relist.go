package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A store may have entries and no sound volume of them. A backup process that was restarted has left such a gap, if it
// had no time to fill it. So has the loss of a head or a page. This file stores those volumes, so that a state can use the store.

// Relistings returns what has a group read some proved volumes from this backup, and what the backup lacks.
// A volume of which it lacks any part stays where it is.
func (a *Archive) Relistings(ctx context.Context, volumes []archived.Volume, spent wire.Commit) (all []archived.Relisting, lacks Lacks, _ error) {
	_, found, err := a.survey(ctx, volumes, spent, true, nil)
	for i, c := range found {
		relisting, changes := a.relisting(&volumes[i], c)
		if lacks = append(lacks, c.lacks...); len(c.lacks) == 0 && changes {
			all = append(all, relisting)
		}
	}
	return all, lacks, err
}

func (a *Archive) relisting(v *archived.Volume, c coverage) (_ archived.Relisting, changes bool) {
	here := a.Store.String()
	return archived.Relisting{Head: v.Head.Name, Last: v.Last, Store: here, Labels: c.labels}, v.Store != here || !slices.Equal(c.labels, []volume.Label{v.Label})
}

// A supply is consecutive entries that a store may have outside any sound volume.
type supply struct {
	kind        string // the prefix of their objects, or the name of a volume that has flaws
	chain       int
	first, last vsr.Op
	read        entrySource
}

// mend tries each supply once, since Cover refuses the entries of another log.
func (s *survey) mend(ctx context.Context, v *archived.Volume, c coverage) (_ coverage, err error) {
	tried := map[string]archived.Claims{}
	for again := len(c.lacks) > 0; again && err == nil; {
		again = false
		for _, from := range s.supplies(v) {
			key, wanted := fmt.Sprint(from.kind, from.chain), archived.Claims(nil)
			for _, l := range c.lacks {
				wanted = append(wanted, archived.Claim{Group: v.Group, First: l.First, Last: l.Last})
			}
			wanted = wanted.Within(archived.Claim{Group: v.Group, First: from.first, Last: from.last}).Without(tried[key]...)
			if again = len(wanted) > 0; !again {
				continue
			}
			tried[key] = tried[key].With(wanted...)
			for i := 0; i < len(wanted) && err == nil; i++ {
				err = s.bind(ctx, from, wanted[i])
			}
			if err == nil {
				c, err = s.cover(ctx, v)
			}
			break
		}
	}
	return c, err
}

// supplies returns those that may have a volume's entries: the catalog's chains, the objects that only a claim keeps, and last the objects that
// are taken for lost. Those are asked for block by block, since a changed byte spoils only one, and a listing may be wrong.
func (s *survey) supplies(v *archived.Volume) (found []supply) {
	sound := &Archive{Store: s.listed, Keys: s.Keys}
	add := func(kind string, chain *catalog.Chain, last vsr.Op) {
		found = append(found, supply{kind, chain.Number, chain.First, last, func(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
			return takeRun(sound.entriesUnder(ctx, kind, chain, from, through), take)
		}})
	}
	for _, ch := range s.chainsWith(v) {
		if !ch.Empty() {
			add(catalog.LogPrefix, ch, ch.Head)
		}
	}
	for _, on := range slices.SortedFunc(maps.Keys(s.entries), func(a, b series) int { return cmp.Or(b.chain-a.chain, cmp.Compare(a.tag, b.tag)) }) {
		for _, has := range s.entries[on] {
			if on.group == v.Group && has.First <= v.Last && v.First <= has.Last {
				add(on.prefix(), &catalog.Chain{Number: on.chain, Group: on.group, First: has.First}, has.Last)
			}
		}
	}
	indexed := map[string]bool{}
	for _, own := range s.volumes {
		for _, f := range own.flaws {
			indexed[f.object] = true
			if own.Group == v.Group && f.First <= v.Last && v.First <= f.Last {
				found = append(found, supply{own.Name(), own.Chain, f.First, f.Last, func(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
					return takeRun(volume.Blocks(&storeSource{ctx: ctx, archive: s.Archive}, own.label, from, through), take)
				}})
			}
		}
	}
	for _, name := range s.leftOut {
		p, _ := catalog.ParsePiece(name)
		if (p.Prefix == catalog.LogPrefix || p.Prefix == catalog.CopyPrefix) && !indexed[name] && p.Group == v.Group && p.First <= v.Last && v.First <= p.Last {
			found = append(found, supply{name, p.Chain, p.First, p.Last, func(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
				return takeRun(s.remains(ctx, name, from, through), take)
			}})
		}
	}
	return found
}

// remains gives some entries of a damaged object that no index leads to, block by block. Their own checksums vouch for them.
func (s *survey) remains(ctx context.Context, name string, from, through vsr.Op) iter.Seq2[[]vsr.Entry, error] {
	return func(yield func([]vsr.Entry, error) bool) {
		var each iter.Seq2[[]byte, error]
		stored, err := s.Store.Get(ctx, name)
		if err == nil {
			each, err = bucket.Remains(stored, s.Keys...)
		}
		if err != nil {
			yield(nil, fmt.Errorf("reading %s: %w", name, err))
			return
		}
		for contents, err := range each {
			var entries []vsr.Entry
			for contents = bytes.Clone(contents); err == nil && len(contents) > 0; {
				var e vsr.Entry
				if e, err = vsr.DecodeEntry(contents); err != nil {
					err = fmt.Errorf("%w: %w", bucket.ErrDamaged, err)
				} else if contents = contents[e.Size():]; from <= e.Op && e.Op <= through {
					entries = append(entries, e)
				}
			}
			if (err != nil || len(entries) > 0) && !yield(entries, err) {
				return
			}
		}
	}
}

// takeRun passes over damage as far as the first entries that can be read, and ends at the next damage.
func takeRun(read func(yield func([]vsr.Entry, error) bool), take func([]vsr.Entry) error) error {
	begun := false
	for entries, err := range read {
		switch {
		case volume.IsDamage(err) && begun:
			return nil
		case volume.IsDamage(err):
		case err != nil:
			return err
		default:
			if begun, err = true, take(entries); err != nil {
				return err
			}
		}
	}
	return nil
}

// bind stores volumes of those of some entries that a supply has, and adds them to the stock.
func (s *survey) bind(ctx context.Context, from supply, wanted archived.Claim) error {
	w, err := NewWriter(s.Store, Settings{Recipients: s.catalog.Recipients})
	if err != nil {
		return err
	}
	for t := (&term{w: w, current: s.catalog.Clone()}); wanted.First <= wanted.Last; { // which stores no catalog
		label, err := t.copyVolume(ctx, from.read, from.chain, wanted, archived.MaxVolumeBytes)
		if err != nil {
			return fmt.Errorf("making an index of entries %d to %d, which takes the right to write to the store: %w", wanted.First, wanted.Last, err)
		} else if label.First == 0 {
			break
		}
		own := &listedVolume{label: label, followed: true}
		own.Piece, _ = catalog.ParsePiece(label.Head.Name)
		own.has, s.volumes, wanted.First = archived.Claims{own.entries()}, append(s.volumes, own), label.Last+1
	}
	return nil
}
