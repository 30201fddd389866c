package backup

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// From format 7 on a copier stores its pieces in blocks, and binds them into volumes. Those let a replay
// find one topic. If the store is the group's archive, it also offers them to the group, and fills any gap between them.
// Whichever store is the archive, it sees to it that its own has volumes of all the archived entries.

var errVolumeIsFull = errors.New("the volume is full")

// putEntries stores a piece in blocks. Its name must be a new one.
func (t *term) putEntries(ctx context.Context, p catalog.Piece, entries []vsr.Entry) (*volume.Piece, error) {
	size := 0
	for i := range entries {
		size += entries[i].Size()
	}
	w, err := bucket.BeginBlocks(p.Name(), size, t.w.recipients...)
	if err != nil {
		return nil, err
	}
	packed := volume.Pack(w, entries, broker.NewBareDecoder(), t.w.shape.Block)
	return packed, t.putSealed(ctx, w.Name, bucket.SealBlocks(w), size)
}

// A volumeShelf implements volume.Shelf.
type volumeShelf struct {
	ctx          context.Context
	term         *term
	group, chain int
	tag          uint64
	stored       int64 // objects
}

func (s *volumeShelf) Begin(of volume.Span, head bool) (*blocks.Writer, error) {
	p := catalog.Piece{Prefix: catalog.PagesPrefix, Chain: s.chain, Group: s.group, First: of.First, Last: of.Last, Tag: s.tag}.Numbered(s.stored)
	if s.stored++; head {
		p.Prefix = catalog.VolumePrefix
	}
	return bucket.BeginBlocks(p.Name(), 0, s.term.w.recipients...)
}

func (s *volumeShelf) Put(w *blocks.Writer) error {
	return s.term.putSealed(s.ctx, w.Name, bucket.SealBlocks(w), len(w.Bytes()))
}

// noteClaims puts in the catalog what the group's archive needs, in whatever store, and returns what the group wants of this process.
func (c *Copier) noteClaims(t *term, pulse *admin.Pulse) archived.Needs {
	var claims, proved archived.Claims
	var own archived.Needs
	for store, needs := range pulse.Archives {
		if claims, proved = claims.With(needs.Claims...), proved.With(needs.Proved...); !archived.SameStore(store, c.w.store.String()) {
			continue
		}
		if own.Proved = own.Proved.With(needs.Proved...); needs.Since != 0 {
			own.Since, own.Origin, own.Gap = needs.Since, needs.Origin, needs.Gap
		}
	}
	t.look(func(all *catalog.Catalog) {
		if c.impostor = own.Origin != "" && own.Origin != all.Origin; c.impostor {
			own = archived.Needs{}
		}
		if all.Unbind(c.group, c.w.losses.entries().Within(pulse.GivenUp...)) {
			c.w.losses.suspect()
			t.changes++
		}
		if g := &all.Groups[c.group]; !slices.Equal(g.GivenUp, pulse.GivenUp) {
			g.GivenUp = pulse.GivenUp
			t.changes++
		}
		unknown := all.Bind(c.group, own.Proved...)
		if unknown { // as after the store was set back
			c.w.losses.suspect()
		}
		claimed, noted := all.Groups[c.group].Claim(vsr.Op(pulse.Op), claims), all.NoteArchived(proved)
		inherited := all.Inherit(c.group)
		if forgone := all.Newest(c.group).Head == vsr.Op(pulse.Op) && all.ForgoReleased(c.group, proved); unknown || claimed || noted || inherited || forgone {
			t.changes++
		}
	})
	elsewhere := proved.Without(own.Proved...)
	if first := c.binding.from(cmp.Or(c.w.Catalog().Newest(c.group), new(catalog.Chain))); first > 0 {
		elsewhere = elsewhere.Without(archived.Claim{Group: c.group, First: first})
	}
	c.elsewhere.Store(&elsewhere)
	return own
}

// uncopied returns the entries that the group reads from other stores, and of which this one has no volume, nor is about to.
func (c *Copier) uncopied(t *term) (lacked archived.Claims) {
	if elsewhere := c.elsewhere.Load(); elsewhere != nil {
		t.look(func(all *catalog.Catalog) {
			lacked = elsewhere.Without(all.BoundFor(c.group).Without(c.w.losses.entries()...)...)
		})
	}
	return lacked
}

// reportCopies tells the group what this store lacks and has of the archive, so that nobody gives up an entry of which it has a copy.
func (c *Copier) reportCopies(lacked archived.Claims, pulse *admin.Pulse) {
	c.report.Uncopied, c.report.Copies = lacked.Entries(), nil
	if !pulse.Format.Has(rule.ArchiveHoles) {
		return
	}
	var proved archived.Claims
	for _, needs := range pulse.Archives {
		proved = proved.With(needs.Proved...)
	}
	c.report.Copies = proved.Without(lacked...)
}

// DueCopies returns the task that copies the archived entries which this store lacks. It is like DueBase.
func (c *Copier) DueCopies(ctx context.Context) func() error {
	chain, bytes := c.w.Catalog().Newest(c.group), c.volumeBytes
	if c.report.Uncopied == 0 || chain == nil {
		return nil
	}
	tap := c.source.Tap()
	return func() error {
		defer tap.Close()
		return c.copyLacked(ctx, tap, chain.Number, bytes)
	}
}

// copyLacked stores volumes of those until it can copy no more. The archive may have lost some, and nothing says where that ends.
// So after a stretch has failed at its first entry, it is tried from one at random. Later calls then close in on the loss from behind.
func (c *Copier) copyLacked(ctx context.Context, tap Tap, chain int, bytes int64) (failure error) {
	failed := map[archived.Claim]int{} // how often, by the group and first entry of each stretch
	for {
		t, err := c.w.open(ctx)
		if err != nil {
			return err
		}
		start := func(stretch archived.Claim) archived.Claim {
			return archived.Claim{Group: stretch.Group, First: stretch.First}
		}
		lacked := slices.DeleteFunc(c.uncopied(t), func(stretch archived.Claim) bool { return failed[start(stretch)] >= maxProbes })
		if len(lacked) == 0 || ctx.Err() != nil {
			return failure
		}
		next := slices.MinFunc(lacked, func(a, b archived.Claim) int { return failed[start(a)] - failed[start(b)] })
		from := start(next)
		if _, busy := c.w.mending.LoadOrStore(next.Group, true); busy { // both sides of a split have the parent's volumes
			failed[from] = maxProbes
			continue
		}
		if failed[from] > 0 {
			next.First += rand.N(next.Last - next.First + 1)
		}
		label, err := t.copyVolume(ctx, tap.WithArchived, chain, next, bytes)
		c.w.mending.Delete(next.Group)
		switch failure = cmp.Or(failure, err); {
		case t.ended() != nil: // it is this store that fails
			return err
		case label.First != 0:
		case err == nil: // the records have been read meanwhile
			failed[from] = maxProbes
		default:
			failed[from]++
		}
	}
}

// maxProbes bounds the failed tries at one stretch, in one call of copyLacked.
const maxProbes = 3

// DueVolumes returns the task that stores closed volumes, or one that the group's archive lacks. It is like DueBase.
func (c *Copier) DueVolumes(ctx context.Context) func() error {
	if _, due := c.binding.nextClosed(); due {
		return func() error { return c.storeClosed(ctx) }
	}
	gap, chain := c.needs.Gap, c.w.Catalog().Newest(c.group)
	if gap == nil || chain == nil || len(c.binding.offers()) > 0 {
		return nil
	}
	next, first, bytes := c.binding.from(chain), gap.First, c.volumeBytes
	if first == 0 {
		state, err := c.tap.State(ctx)
		if first = max(state.Keep, 1); err != nil {
			return nil
		}
	}
	if c.needs.Gap = nil; first >= next {
		return nil
	}
	tap := c.source.Tap()
	return func() error {
		defer tap.Close()
		t, err := c.w.open(ctx)
		if err != nil {
			return err
		}
		label, err := t.copyVolume(ctx, tap.Entries, chain.Number, archived.Claim{Group: c.group, First: first, Last: min(next-1, cmp.Or(gap.Last, next))}, bytes)
		if label.First != 0 {
			c.binding.stored(chainVolume{}, label)
		}
		return err
	}
}

// StoreLastVolume closes the open volume, and stores all that wait. No task of DueVolumes may be running.
func (c *Copier) StoreLastVolume(ctx context.Context) error {
	c.binding.close()
	return c.storeClosed(ctx)
}

func (c *Copier) storeClosed(ctx context.Context) error {
	for v, due := c.binding.nextClosed(); due; v, due = c.binding.nextClosed() {
		if err := c.store(ctx, v); err != nil {
			return err
		}
	}
	return nil
}

func (c *Copier) store(ctx context.Context, v chainVolume) error {
	t, err := c.w.open(ctx)
	if err != nil {
		return err
	}
	label, err := t.putVolume(ctx, v, c.group)
	if err == nil {
		c.binding.stored(v, label)
	}
	return err
}

// putVolume stores the pages of one whose entries are stored, under a group's name.
func (t *term) putVolume(ctx context.Context, v chainVolume, group int) (volume.Label, error) {
	label, err := v.Bind(t.w.shape, &volumeShelf{ctx: ctx, term: t, group: group, chain: v.chain, tag: cmp.Or(v.copies, catalog.NewTag(rand.Uint64(), false))})
	if err != nil {
		return volume.Label{}, err
	}
	entries := archived.Claim{Group: group, First: label.First, Last: label.Last}
	t.w.losses.mended(entries)
	t.look(func(all *catalog.Catalog) {
		if ch := all.Chain(v.chain); ch != nil && ch.History == all.Newest(ch.Group).History && all.Bind(ch.Group, entries) {
			t.changes++
		}
	})
	return label, nil
}

// An entrySource is like Tap.Entries.
type entrySource func(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error

// copyVolume stores one volume of up to so many bytes, from the first of some entries that the chain has passed. Those may have been stored
// before format 7, or by a process whose keys have gone with it, or have failed their proof. So it stores them again, and trusts no older object.
// It may return both a label and an error. The label is zero if nothing was stored.
func (t *term) copyVolume(ctx context.Context, source entrySource, chain int, wanted archived.Claim, bytes int64) (volume.Label, error) {
	v, last := chainVolume{chain, catalog.NewTag(rand.Uint64(), true), new(volume.Binder)}, wanted.Last
	size, atOnce := t.w.pace.batch()
	batches := batcher{size: int(min(int64(size), bytes))}
	var batched [][]vsr.Entry
	flush := func() error { // a volume takes pieces in order, and may be full after any
		pieces := make([]*volume.Piece, len(batched))
		var storing errgroup.Group
		for i, entries := range batched {
			storing.Go(func() (err error) {
				name := catalog.Piece{Prefix: catalog.CopyPrefix, Chain: chain, Group: wanted.Group, First: entries[0].Op, Last: entries[len(entries)-1].Op, Tag: v.copies}
				pieces[i], err = t.putEntries(ctx, name, entries)
				return err
			})
		}
		batched = nil
		if err := storing.Wait(); err != nil {
			return err
		}
		for _, p := range pieces {
			if !v.Takes(p) {
				return errChainEnds
			}
			v.Add(p)
		}
		if v.Full(bytes) {
			return errVolumeIsFull
		}
		return nil
	}
	err := source(ctx, wanted.First, last, func(entries []vsr.Entry) error {
		for i := range entries {
			if batches.add(&entries[i]) || entries[i].Op == last {
				batched = append(batched, batches.take())
			}
			if len(batched) >= max(1, min(atOnce/2, int((bytes-v.Bytes)/int64(batches.size)))) || entries[i].Op == last {
				if err := flush(); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if len(batches.entries) > 0 { // the source has ended early
		batched = append(batched, batches.take())
	}
	if len(batched) > 0 && !errors.Is(err, moving.ErrLeftBehind) {
		err = cmp.Or(err, flush())
	}
	if errors.Is(err, moving.ErrLeftBehind) { // the records have been read meanwhile
		return volume.Label{}, nil
	} else if errors.Is(err, errVolumeIsFull) {
		err = nil
	}
	if v.First == 0 {
		return volume.Label{}, err
	}
	label, failure := t.putVolume(ctx, v, wanted.Group) // what it has is a volume, so a store that often fails still gains
	return label, cmp.Or(failure, err)
}

// A batcher copies entries until they make a piece.
type batcher struct {
	size    int
	bytes   []byte
	entries []vsr.Entry
}

// add reports whether the piece is full.
func (b *batcher) add(e *vsr.Entry) bool {
	b.bytes, b.entries = append(b.bytes, e.Bytes...), append(b.entries, vsr.Entry{Header: e.Header})
	return len(b.bytes) >= b.size
}

// take returns the entries, and begins another piece.
func (b *batcher) take() []vsr.Entry {
	entries, rest := b.entries, b.bytes
	for i := range entries {
		size := entries[i].Size()
		entries[i].Bytes, rest = rest[:size:size], rest[size:]
	}
	b.entries, b.bytes = nil, nil
	return entries
}
