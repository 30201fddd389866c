package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ErrNoBackup says that a store has neither a catalog nor any log.
var ErrNoBackup = errors.New("there is no backup")

// A DamageError names an object that the backup should have, and that is missing or damaged.
type DamageError struct {
	Object string
	Err    error
}

func (e *DamageError) Error() string { return e.Object + " is " + e.Err.Error() }
func (e *DamageError) Unwrap() error { return e.Err }

// IsDamage reports whether an error has a DamageError.
func IsDamage(err error) bool {
	_, is := errors.AsType[*DamageError](err)
	return is
}

// isUnsound reports whether an object is there, and of no use as it is.
func isUnsound(err error) bool {
	return errors.Is(err, bucket.ErrDamaged) || errors.Is(err, bucket.ErrCold)
}

func damaged(object string, why error) error {
	return &DamageError{object, fmt.Errorf("%w: %w", bucket.ErrDamaged, why)}
}

// An Archive reads a backup.
type Archive struct {
	Store bucket.Store
	Keys  []age.Identity
	// Damaged names objects that the caller knows to be so, beside those that the store's own notes name.
	Damaged []string
	// Groups is the cluster's present map, which may be newer than the store's. Remedy needs it.
	Groups *wire.Map

	read     atomic.Int64
	progress progress
}

// progress counts the entries of the readings of a log that run at the same time.
type progress struct {
	mu             sync.Mutex
	running, group int
	given, wanted  vsr.Op
}

func (p *progress) begin(group int, entries vsr.Op) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == 0 {
		p.given, p.wanted = 0, 0
	}
	p.running, p.group, p.wanted = p.running+1, group, p.wanted+entries
}

func (p *progress) add(entries int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.given += vsr.Op(entries)
}

func (p *progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running--
}

// ReadKeys reads a file of age's secret keys.
func ReadKeys(file string) (keys []age.Identity, _ error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(string(text)), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		key, err := age.ParseIdentities(strings.NewReader(line))
		if err != nil { // its text could show a part of the secret
			return nil, fmt.Errorf(`%s: line %d is not a whole secret key, which begins with "AGE-SECRET-KEY-"; give the file that "harrowgate backup keygen" made`, file, i+1)
		}
		keys = append(keys, key...)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf(`%s has no secret key; give the file that "harrowgate backup keygen" made`, file)
	}
	return keys, nil
}

// Progress says how far the latest reading of a log has come.
func (a *Archive) Progress() (group, percent int64) {
	p := &a.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	return int64(p.group), int64(100 * p.given / max(p.wanted, 1))
}

// Catalog returns the newest.
func (a *Archive) Catalog(ctx context.Context) (*catalog.Catalog, error) {
	c, _, err := readCatalog(ctx, a.Store)
	return c, err
}

// overtakenTries is how often a reading begins, if a writer's pruning keeps overtaking it.
const overtakenTries = 3

// overtaken reports whether a writer may have deleted objects that a catalog lists.
func (a *Archive) overtaken(ctx context.Context, read *catalog.Catalog) bool {
	now, err := a.Catalog(ctx)
	return err == nil && now.HasPruned(read)
}

// BytesRead returns how many bytes of contents it has read.
func (a *Archive) BytesRead() int64 { return a.read.Load() }

func (a *Archive) get(ctx context.Context, name string) ([]byte, error) {
	stored, err := a.Store.Get(ctx, name)
	return a.unseal(name, stored, err)
}

// unseal takes the results of a Get, and returns the object's contents.
func (a *Archive) unseal(name string, stored []byte, err error) (contents []byte, _ error) {
	if err == nil {
		contents, err = bucket.Unseal(name, stored, a.Keys...)
	}
	switch {
	case errors.Is(err, bucket.ErrMissing) || isUnsound(err):
		return nil, &DamageError{name, err}
	case err != nil:
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	a.read.Add(int64(len(contents)))
	return contents, nil
}

// Facts returns a group's, or none if the catalog lists none. If a writer has deleted them since, it returns the newer ones.
func (a *Archive) Facts(ctx context.Context, c *catalog.Catalog, group int) (Facts, error) {
	if c.Groups[group].Facts == 0 {
		return Facts{}, nil
	}
	name := catalog.FactsName(group, c.Groups[group].Facts)
	contents, err := a.get(ctx, name)
	if errors.Is(err, bucket.ErrMissing) {
		if now, failure := a.Catalog(ctx); failure != nil {
			return Facts{}, failure
		} else if group < len(now.Groups) && now.Groups[group].Facts > c.Groups[group].Facts {
			return a.Facts(ctx, now, group)
		}
	}
	if err != nil {
		return Facts{}, err
	}
	facts, err := parseFacts(contents)
	if err != nil {
		return Facts{}, damaged(name, err)
	}
	return facts, nil
}

// ahead runs up to inFlight jobs before their results are wanted, and gives those in order.
func ahead[T any](ctx context.Context, jobs iter.Seq[func(context.Context) (T, error)]) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var running []chan result
		give := func() bool {
			r := <-running[0]
			running = running[1:]
			if r.err == nil {
				r.err = ctx.Err()
			}
			return yield(r.value, r.err)
		}
		for job := range jobs {
			done := make(chan result, 1)
			go func() {
				value, err := job(ctx)
				done <- result{value, err}
			}()
			if running = append(running, done); len(running) == inFlight && !give() {
				return
			}
		}
		for more := true; more && len(running) > 0; {
			more = give()
		}
	}
}

// Checkpoint verifies a base's, passes its state to load if that is not nil, and returns its entry.
func (a *Archive) Checkpoint(ctx context.Context, chain *catalog.Chain, b catalog.Base, load func(io.Reader) error) (vsr.Header, error) {
	var file []byte
	for part, err := range ahead(ctx, func(yield func(func(context.Context) ([]byte, error)) bool) {
		for part := range b.Parts {
			if !yield(func(ctx context.Context) ([]byte, error) { return a.get(ctx, catalog.PartName(chain.Number, b, part)) }) {
				return
			}
		}
	}) {
		if err != nil {
			return vsr.Header{}, err
		}
		if file == nil {
			file = make([]byte, 0, max(0, min(b.Size, int64(b.Parts)*int64(len(part)))))
		}
		file = append(file, part...)
	}
	at, err := store.DecodeCheckpoint(file, chain.History, b.Op, load)
	if errors.Is(err, vsr.ErrMissing) {
		err = damaged(catalog.PartName(chain.Number, b, 0), err)
	}
	return at, err
}

type entriesJob = func(context.Context) ([]vsr.Entry, error)

// Entries gives a chain's entries from one op through its head, in order, a piece at a time.
// It gives a DamageError in place of those that it cannot read, and can go on after that.
func (a *Archive) Entries(ctx context.Context, chain *catalog.Chain, from vsr.Op) iter.Seq2[[]vsr.Entry, error] {
	return a.EntriesThrough(ctx, chain, from, chain.Head)
}

// EntriesThrough is Entries, but ends at an op that is not after the head.
func (a *Archive) EntriesThrough(ctx context.Context, chain *catalog.Chain, from, through vsr.Op) iter.Seq2[[]vsr.Entry, error] {
	return a.entriesUnder(ctx, catalog.LogPrefix, chain, from, through)
}

// entriesUnder is EntriesThrough for the objects under catalog.LogPrefix or catalog.CopyPrefix.
func (a *Archive) entriesUnder(ctx context.Context, kind string, chain *catalog.Chain, from, through vsr.Op) iter.Seq2[[]vsr.Entry, error] {
	return func(yield func([]vsr.Entry, error) bool) {
		a.progress.begin(chain.Group, through+1-min(from, through+1))
		defer a.progress.end()
		var last vsr.Header
		for entries, err := range ahead(ctx, a.piecesUnder(ctx, kind, chain, from, through)) {
			if err == nil {
				if err = checkLink(chain, &last, entries); err != nil {
					entries = nil
				}
				a.progress.add(len(entries))
			}
			if !yield(entries, err) {
				return
			}
		}
	}
}

// pieces gives a job for each piece that Entries needs, and for each stretch that has none.
func (a *Archive) pieces(ctx context.Context, chain *catalog.Chain, next, end vsr.Op) iter.Seq[entriesJob] {
	return a.piecesUnder(ctx, catalog.LogPrefix, chain, next, end)
}

func (a *Archive) piecesUnder(ctx context.Context, kind string, chain *catalog.Chain, next, end vsr.Op) iter.Seq[entriesJob] {
	return func(yield func(entriesJob) bool) {
		for r, err := range runsUnder(ctx, a.Store, kind, chain.Number, next, end) {
			if err == nil && r.piece == nil {
				err = &DamageError{describeEntries(chain, r.from, r.through), bucket.ErrMissing}
			}
			if !yield(func(ctx context.Context) ([]vsr.Entry, error) {
				if err != nil {
					return nil, err
				}
				return a.piece(ctx, *r.piece, r.from, r.through)
			}) {
				return
			}
		}
	}
}

func describeEntries(chain *catalog.Chain, from, through vsr.Op) string {
	_, name := catalog.PiecesFrom(chain.Number, through)
	return fmt.Sprintf("%s-* (entries %d to %d of group %d)", name, from, through, chain.Group)
}

// piece returns some of its entries, of which there is at least one.
func (a *Archive) piece(ctx context.Context, p catalog.Piece, from, through vsr.Op) (entries []vsr.Entry, _ error) {
	contents, err := a.get(ctx, p.Name())
	if err != nil {
		return nil, err
	}
	for op := p.First; op <= through; op++ {
		e, err := vsr.DecodeEntry(contents)
		if err == nil && (e.Op != op || len(entries) > 0 && e.Parent != entries[len(entries)-1].Sum) {
			err = fmt.Errorf("entry %d is out of place", e.Op)
		}
		if err != nil {
			return nil, damaged(p.Name(), err)
		}
		entries, contents = append(entries, e), contents[e.Size():]
	}
	return entries[from-p.First:], nil
}

// Seek returns an op of a chain before which no record of one rise is of a time or later.
func (a *Archive) Seek(ctx context.Context, chain *catalog.Chain, rise catalog.Window, since time.Time) (vsr.Op, error) {
	next := max(chain.First, rise.First)
	for _, b := range chain.Bases {
		if !b.From.IsZero() && b.From.Before(since) && (rise.Last == 0 || max(b.Ready, b.DatedBy) <= rise.Last) {
			next = max(next, b.Op+1)
		}
	}
	prefix, after := catalog.PiecesFrom(chain.Number, next)
	for name, err := range a.Store.List(ctx, prefix, after) {
		p, ok := catalog.ParsePiece(name)
		if err != nil || ok && (!p.Latest.Before(since) || p.Last > cmp.Or(rise.Last, chain.Head)) {
			return next, err
		} else if ok && p.Latest.UnixMilli() > 0 {
			next = p.Last + 1
		}
	}
	return next, nil
}
