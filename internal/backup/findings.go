package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/archived"
)

// A writer learns of damage in three ways: it scrubs the store, it lists it, and it reads what Archive.Report has left there.
// It notes the damage in the catalog, which ceases to offer the times that need it. Its copiers then copy anew what later times need.

// maxDamage bounds the stretches that one check notes for a chain. Further ones are joined to the last.
const maxDamage = 100

// maxDamagedObjects bounds findings.Archive.
const maxDamagedObjects = 10_000

// findings are the contents of catalog.DamageName.
type findings struct {
	Damage  []catalog.Damage `json:"damage,omitempty"`
	Facts   []string         `json:"facts,omitempty"`   // the names of those objects
	Revoked []string         `json:"revoked,omitempty"` // likewise
	Archive []string         `json:"archive,omitempty"` // the names of damaged objects that volumes may need
	Lost    archived.Claims  `json:"lost,omitempty"`    // archived entries that have no sound volume
	Dates   []catalog.Dates  `json:"dates,omitempty"`   // of the chains whose times were not confirmed
}

// Report leaves in the store what Verify has found, for the backup's writer. If that is nothing, it deletes any earlier report.
func (a *Archive) Report(ctx context.Context, v Verdict) error {
	if len(v.found.Damage)+len(v.found.Facts)+len(v.found.Revoked)+len(v.found.Archive)+len(v.found.Lost)+len(v.found.Dates) == 0 {
		if _, err := a.Store.Get(ctx, catalog.DamageName); errors.Is(err, bucket.ErrMissing) {
			return nil
		}
		return a.Store.Delete(ctx, catalog.DamageName)
	}
	text, _ := json.Marshal(findings{bounded(v.found.Damage), v.found.Facts, v.found.Revoked, v.found.Archive[:min(len(v.found.Archive), maxDamagedObjects)], v.found.Lost[:min(len(v.found.Lost), maxDamagedObjects)], v.found.Dates})
	sealed, err := bucket.Seal(catalog.DamageName, text)
	if err != nil {
		return err
	}
	return a.Store.Put(ctx, catalog.DamageName, sealed)
}

// bounded takes damage that is in order, with each chain's bases before its entries, and applies maxDamage.
func bounded(found []catalog.Damage) (few []catalog.Damage) {
	stretches := map[int]int{}
	for _, d := range slices.Compact(slices.Clone(found)) {
		if !d.Base {
			stretches[d.Chain]++
		}
		if stretches[d.Chain] > maxDamage {
			few[len(few)-1].Last = d.Last
		} else {
			few = append(few, d)
		}
	}
	return few
}

// ReadReport takes in what Archive.Report has left.
func (w *Writer) ReadReport(ctx context.Context) error {
	t, err := w.open(ctx)
	if err != nil {
		return err
	}
	found, err := readFindings(ctx, w.store)
	if err != nil {
		return err
	}
	w.losses.noteReport(&found)
	return t.noteFindings(ctx, catalog.ByReading, found)
}

func readFindings(ctx context.Context, store bucket.Store) (found findings, _ error) {
	text, err := (&Archive{Store: store}).get(ctx, catalog.DamageName)
	if err == nil {
		err = json.Unmarshal(text, &found)
	} else if IsDamage(err) {
		err = nil
	}
	return found, err
}

// FindMissing lists the store, to see that it has every object that the catalog lists.
func (w *Writer) FindMissing(ctx context.Context) error {
	t, err := w.open(ctx)
	if err != nil {
		return err
	}
	all, stored := w.Catalog(), map[string]bool{}
	sound := withoutObjects{w.store, all.Unsound}
	for _, prefix := range []string{catalog.FactsPrefix, catalog.RevokedPrefix, catalog.StatePrefix} {
		for name, err := range sound.List(ctx, prefix, "") {
			if stored[name] = true; err != nil {
				return err
			}
		}
	}
	found := findings{Revoked: slices.DeleteFunc(revokedNames(all), func(name string) bool { return stored[name] })}
	for group, g := range all.Groups {
		if name := catalog.FactsName(group, g.Facts); !stored[name] {
			found.Facts = append(found.Facts, name)
		}
	}
	for i := range all.Chains {
		missing, err := missingFrom(ctx, sound, &all.Chains[i], stored)
		if err != nil {
			return err
		}
		found.Damage = append(found.Damage, bounded(missing)...)
	}
	return t.noteFindings(ctx, catalog.ByListing, found)
}

func missingFrom(ctx context.Context, store bucket.Store, chain *catalog.Chain, parts map[string]bool) (missing []catalog.Damage, _ error) {
	for _, b := range chain.Bases {
		for part := range b.Parts {
			if !parts[catalog.PartName(chain.Number, b, part)] {
				missing = append(missing, catalog.Damage{Chain: chain.Number, Last: b.Op, Base: true, By: catalog.ByListing})
				break
			}
		}
	}
	var sound time.Time
	for r, err := range runsOf(ctx, store, chain.Number, chain.First, chain.Head) {
		switch {
		case err != nil:
			return nil, err
		case r.piece == nil:
			missing = append(missing, catalog.Damage{Chain: chain.Number, First: r.from, Last: r.through, Sound: sound, By: catalog.ByListing})
		case r.piece.Latest.UnixMilli() > 0:
			sound = r.piece.Latest.Add(-time.Millisecond)
		}
	}
	return missing, nil
}

func (t *term) noteFindings(ctx context.Context, by catalog.Check, found findings) error {
	t.look(func(all *catalog.Catalog) {
		if all.SetDamage(by, found.Damage) {
			t.changes++
		}
		for _, dates := range found.Dates {
			if all.Confirm(dates) {
				t.changes++
			}
		}
		for group := range all.Groups {
			if g := &all.Groups[group]; slices.Contains(found.Facts, catalog.FactsName(group, g.Facts)) && g.Spoilt != g.Facts {
				g.Spoilt = g.Facts
				t.changes++
			}
			if g := &all.Groups[group]; slices.Contains(found.Revoked, catalog.RevokedName(group, g.Revoked)) && g.SpoiltRevoked != g.Revoked {
				g.SpoiltRevoked = g.Revoked
				t.changes++
			}
		}
	})
	return t.save(ctx)
}

// passUsedNumbers raises a catalog's counters above the objects that a store has. It has later ones if its catalog was put back to an older one.
func passUsedNumbers(ctx context.Context, store bucket.Store, c *catalog.Catalog) error {
	firstUnused, _ := catalog.PiecesFrom(c.NextChain, 0)
	for _, list := range [][2]string{{catalog.FactsPrefix, ""}, {catalog.RevokedPrefix, ""}, {catalog.LogPrefix, firstUnused}} {
		for name, err := range store.List(ctx, list[0], list[1]) {
			if err != nil {
				return fmt.Errorf("opening %v: %w", store, err)
			}
			c.Pass(name)
		}
	}
	return nil
}
