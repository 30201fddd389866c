package backup

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// Each of a Scrub's two passes ends after so many bytes or so much time, since reading a store can be slow and cost money.
const (
	scrubBytes = 64 << 20
	scrubTime  = 5 * time.Second
)

// Scrub reads the next objects that the newest restore needs, and the next of all others. It lists those with wrong checksums or in a cold class in the catalog.
// FindMissing and ListArchive take them for missing. It passes over any that the store does not hand out.
func (w *Writer) Scrub(ctx context.Context) error {
	t, err := w.open(ctx)
	if err != nil {
		return err
	}
	all, seen := w.Catalog(), map[string]bool{}
	newest, scrubbed, err := w.scrub(ctx, w.needed(ctx, all), seen)
	if err != nil {
		return err
	}
	others, swept, err := w.scrub(ctx, w.everyObject(ctx, all.Swept), seen)
	if err != nil {
		return err
	}
	checking, cancel := context.WithTimeout(ctx, scrubTime)
	defer cancel()
	unsound := slices.DeleteFunc(slices.Clone(all.Unsound), func(name string) bool {
		if slices.Contains(newest, name) || slices.Contains(others, name) || all.Keeper().IsGarbage(name) {
			return true
		}
		_, err := w.checkObject(checking, name)
		return err == nil
	})
	// The older objects may all be in a cold class, and must not push out what is known of the newest.
	unsound = slices.Concat(others[:min(len(others), max(0, maxDamage-len(unsound)-len(newest)))], unsound, newest)
	unsound = unsound[max(0, len(unsound)-maxDamage):]
	if news := !slices.Equal(slices.Sorted(slices.Values(unsound)), slices.Sorted(slices.Values(all.Unsound))); news || scrubbed != all.Scrubbed || swept != all.Swept {
		t.change(func(c *catalog.Catalog) { c.Scrubbed, c.Swept, c.Unsound = scrubbed, swept, unsound })
		if news {
			defer w.losses.suspect() // once the catalog has them
		}
	}
	return t.save(ctx)
}

// scrub reads some of the objects that it has not seen. It returns the unsound ones, and the last that it read if it has not come to the end.
func (w *Writer) scrub(ctx context.Context, names iter.Seq2[string, error], seen map[string]bool) (unsound []string, stoppedAt string, _ error) {
	reading, cancel := context.WithTimeout(ctx, scrubTime)
	defer cancel()
	read := 0
	for name, err := range names {
		if err != nil {
			return nil, "", err
		} else if seen[name] {
			continue
		}
		size, err := w.checkObject(reading, name)
		if seen[name] = true; isUnsound(err) {
			unsound = append(unsound, name)
		}
		if read += size; read >= scrubBytes || reading.Err() != nil {
			return unsound, name, nil
		}
	}
	return unsound, "", nil
}

func (w *Writer) checkObject(ctx context.Context, name string) (size int, _ error) {
	stored, err := w.store.Get(ctx, name)
	if err == nil {
		_, err = bucket.Unseal(name, stored)
	}
	if errors.Is(err, bucket.ErrLocked) {
		err = nil
	}
	return len(stored), err
}

// everyObject gives in order those with entries, pages or checkpoints, after one.
func (w *Writer) everyObject(ctx context.Context, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, prefix := range slices.Sorted(slices.Values(append([]string{catalog.StatePrefix}, catalog.PiecePrefixes...))) {
			for name, err := range w.store.List(ctx, prefix, after) {
				if !yield(name, err) || err != nil {
					return
				}
			}
		}
	}
}

// needed gives in order the objects that the newest restore needs, after Catalog.Scrubbed.
func (w *Writer) needed(ctx context.Context, all *catalog.Catalog) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		stops := func(name string) bool { return name > all.Scrubbed && !yield(name, nil) }
		for group, g := range all.Groups {
			if g.Facts > 0 && stops(catalog.FactsName(group, g.Facts)) {
				return
			}
		}
		var parts []string
		for _, chain := range all.Chains {
			if len(chain.Bases) == 0 || chain.Number != all.Newest(chain.Group).Number {
				continue
			}
			base := chain.Bases[len(chain.Bases)-1]
			for part := range base.Parts {
				parts = append(parts, catalog.PartName(chain.Number, base, part))
			}
			prefix, after := catalog.PiecesFrom(chain.Number, base.Needs)
			for name, err := range w.store.List(ctx, prefix, max(after, all.Scrubbed)) {
				if err != nil {
					yield("", err)
					return
				} else if stops(name) {
					return
				}
			}
		}
		_ = slices.ContainsFunc(parts, stops)
	}
}

// withoutObjects is a store whose listings leave some objects out.
type withoutObjects struct {
	bucket.Store
	names []string
}

func (s withoutObjects) List(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for name, err := range s.Store.List(ctx, prefix, after) {
			if !slices.Contains(s.names, name) && !yield(name, err) {
				return
			}
		}
	}
}
