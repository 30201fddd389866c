package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/rule"
)

var errSwitched = errors.New("the cluster has turned to format 7, so the catalog is changing its form")

// open returns the present term, or begins one if that has ended.
func (w *Writer) open(ctx context.Context) (_ *term, err error) {
	w.opening.Lock()
	defer w.opening.Unlock()
	if old := w.term; old != nil {
		if old.outdated() {
			_ = old.end(catalog.Name, errSwitched)
		}
		if old.ended() == nil {
			return old, nil
		}
		old.saving.Lock() // its last save may be under way
		defer old.saving.Unlock()
	}
	w.term, err = w.begin(ctx)
	return w.term, err
}

// outdated reports that the cluster has turned to format 7, and the catalog has yet to change its form.
func (t *term) outdated() bool {
	_, single := t.shelf.(*singleShelf)
	return single && t.w.switched.Load()
}

// begin stores a catalog, after which no late request of an earlier term can replace that.
func (w *Writer) begin(ctx context.Context) (*term, error) {
	if err := w.attach(ctx); err != nil {
		return nil, err
	}
	found, stored, err := w.readOwn(ctx)
	if err != nil {
		return nil, err
	}
	numbered := found.Version == catalog.Numbered || w.switched.Load()
	if !numbered {
		format, err := w.settings.Format(ctx)
		if err != nil {
			return nil, fmt.Errorf("asking the cluster for its format: %w", err)
		}
		numbered = format.Has(rule.NumberedCatalogs)
	}
	single := &singleShelf{w.store, stored}
	t := &term{w: w, current: found, changes: 1, shelf: single}
	if numbered && found.Version == catalog.Single && stored != nil {
		err = single.close(ctx, found)
	}
	if numbered && err == nil {
		t.shelf, t.current, err = w.takeOver(ctx)
	}
	if err != nil {
		return nil, err
	}
	c := t.current
	c.Origin, c.Writer, c.Serial = cmp.Or(c.Origin, w.id), w.id, max(c.Serial, w.Catalog().Serial)
	if err = t.save(ctx); err == nil && numbered {
		err = putSignpost(ctx, w.store, c)
	}
	if err == nil {
		err = passUsedNumbers(ctx, w.store, c)
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

// attach ties the writer to the directory that a folder's path leads to now. Once it has stored
// anything, it takes another only if its backup is there, as it is after the file system was mounted again.
func (w *Writer) attach(ctx context.Context) error {
	if last := w.Catalog(); last.Serial > 0 {
		if text, _ := (&Archive{Store: w.store}).get(ctx, catalog.Name); catalog.LabelOf(text).Origin != last.Origin {
			return nil // reading the catalog shows what is wrong
		}
	}
	return w.store.Attach(ctx)
}

// readOwn returns the catalog from which this writer may go on, and its object. That is nil for a new backup.
func (w *Writer) readOwn(ctx context.Context) (*catalog.Catalog, []byte, error) {
	last := w.Catalog()
	found, stored, err := readCatalog(ctx, w.store)
	switch {
	case errors.Is(err, ErrNoBackup) && last.Serial == 0:
		return last.Clone(), nil, w.checkNew(ctx)
	case errors.Is(err, ErrNoBackup):
		err = fmt.Errorf("%w any more; it goes on when the store is back, or begins anew if you restart it", err)
	case err != nil:
	case found.Cluster != last.Cluster:
		err = misfitError{fmt.Errorf("%v has a backup of cluster %s, and this is cluster %s; give each cluster a URL of its own, also one that was restored", w.store, found.Cluster, last.Cluster)}
	case !slices.Equal(found.Recipients, last.Recipients):
		err = misfitError{fmt.Errorf("the backup in %v is encrypted to %q, and that cannot change; give the same keys, or a new URL", w.store, found.Recipients)}
	case found.Supersedes(last):
		err = ErrTakenOver
	}
	return found, stored, err
}

// checkNew fails if a backup that began now would stand in for the archive, as it would beneath a mount point.
func (w *Writer) checkNew(ctx context.Context) error {
	if w.settings.IsArchive == nil {
		return nil
	}
	is, err := w.settings.IsArchive(ctx, w.store.String())
	if is {
		err = fmt.Errorf("there is no backup in %v, which is the cluster's archive; this goes on when that is mounted or back. If it is lost for good, back up to another URL", w.store)
	}
	return err
}

// takeOver claims a term above all others, and then reads the catalog that it is to go on from.
func (w *Writer) takeOver(ctx context.Context) (shelf, *catalog.Catalog, error) {
	listed, err := allEditions(ctx, w.store)
	if err != nil {
		return nil, nil, err
	}
	_ = deleteSurplus(ctx, w.store, listed) // so that failing terms do not fill the store; Tidy reports a failure
	first := append(listed, catalog.Edition{})[0]
	if first.Term > 0 && first.IsClaim() && first.Writer != w.id && w.Catalog().Serial > 0 {
		// Another process is taking over, or has died doing so. Only its catalog ends this one, so let it store that.
		if err := pause(ctx, w.courtesy); err != nil {
			return nil, nil, err
		}
		if _, _, err := w.readOwn(ctx); err != nil {
			return nil, nil, err
		}
	}
	w.claimed = max(w.claimed, first.Term) + 1
	s, err := claim(ctx, w.store, catalog.Edition{Term: w.claimed, Writer: w.id})
	if errors.Is(err, bucket.ErrChanged) {
		err = errors.New("another backup process has made a later claim")
	}
	if err != nil {
		return nil, nil, fmt.Errorf("claiming %v: %w", w.store, err)
	}
	found, _, err := w.readOwn(ctx)
	if err != nil {
		return nil, nil, err
	}
	found.Version = catalog.Numbered
	return s, found, nil
}
