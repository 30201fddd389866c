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

// One Scrub ends after so many bytes or so much time, since reading a store can be slow and cost money.
const (
	scrubBytes = 64 << 20
	scrubTime  = 5 * time.Second
)

// Scrub reads the next objects that the newest restore needs, and lists those with wrong checksums or in a cold class in the catalog.
// FindMissing takes them for missing. It passes over any that the store does not hand out.
func (w *Writer) Scrub(ctx context.Context) error {
	t, err := w.open(ctx)
	if err != nil {
		return err
	}
	reading, cancel := context.WithTimeout(ctx, scrubTime)
	defer cancel()
	all, read := w.Catalog(), 0
	check := func(name string) (sound, damaged bool) {
		stored, err := w.store.Get(reading, name)
		if read += len(stored); err == nil {
			_, err = bucket.Unseal(name, stored)
		}
		return err == nil || errors.Is(err, bucket.ErrLocked), isUnsound(err)
	}
	var found []string
	var stoppedAt string
	for name, err := range w.needed(ctx, all) {
		if err != nil {
			return err
		}
		if _, damaged := check(name); damaged {
			found = append(found, name)
		}
		if read >= scrubBytes || reading.Err() != nil {
			stoppedAt = name
			break
		}
	}
	unsound := slices.DeleteFunc(slices.Clone(all.Unsound), func(name string) bool {
		if slices.Contains(found, name) || all.Keeper().IsGarbage(name) {
			return true
		}
		putBack, _ := check(name)
		return putBack
	})
	unsound = append(unsound, found...)
	if unsound = unsound[max(0, len(unsound)-maxDamage):]; stoppedAt != all.Scrubbed || !slices.Equal(unsound, all.Unsound) {
		t.change(func(c *catalog.Catalog) { c.Scrubbed, c.Unsound = stoppedAt, unsound })
	}
	return t.save(ctx)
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
