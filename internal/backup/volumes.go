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
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// From format 7 on a copier stores its pieces in blocks, and binds them into volumes. Those let a replay
// find one topic. If the store is the group's archive, it also offers them to the group, and fills any gap between them.

var errVolumeIsFull = errors.New("the volume is full")

// beginBlocks returns the writer of an object under a new tag.
func (t *term) beginBlocks(p catalog.Piece, size int) (*blocks.Writer, error) {
	p.Tag = rand.Uint64() | 1
	return bucket.BeginBlocks(p.Name(), size, t.w.recipients...)
}

// putEntries stores a piece in blocks.
func (t *term) putEntries(ctx context.Context, p catalog.Piece, entries []vsr.Entry) (*volume.Piece, error) {
	size := 0
	for i := range entries {
		size += entries[i].Size()
	}
	w, err := t.beginBlocks(p, size)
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
	stored       int64 // objects
}

func (s *volumeShelf) Begin(of volume.Span, head bool) (*blocks.Writer, error) {
	p := catalog.Piece{Prefix: catalog.PagesPrefix, Chain: s.chain, Group: s.group, First: of.First, Last: of.Last}.Numbered(s.stored)
	if s.stored++; head {
		p.Prefix = catalog.VolumePrefix
	}
	return s.term.beginBlocks(p, 0)
}

func (s *volumeShelf) Put(w *blocks.Writer) error {
	return s.term.putSealed(s.ctx, w.Name, bucket.SealBlocks(w), len(w.Bytes()))
}

// noteClaims puts in the catalog what the group's archive needs, and returns what the group wants of this process.
//
// A store can have several URLs, and a process that knew it by another would delete the archive. So the catalog keeps those in use.
func (c *Copier) noteClaims(t *term, pulse *admin.Pulse) archived.Needs {
	own := c.w.store.String()
	t.look(func(all *catalog.Catalog) {
		if _, used := pulse.Archives[own]; used && !slices.Contains(all.URLs, own) {
			all.URLs, t.changes = append(slices.Clip(all.URLs), own), t.changes+1
		}
		var claims []archived.Claim
		for _, url := range all.URLs {
			claims = append(claims, pulse.Archives[url].Claims...)
		}
		if all.Groups[c.group].Claim(vsr.Op(pulse.Op), claims) {
			t.changes++
		}
	})
	return pulse.Archives[own]
}

// DueVolumes returns the task that stores closed volumes, or one that the group's archive lacks. It is like DueBase.
func (c *Copier) DueVolumes(ctx context.Context) func() error {
	if _, due := c.binding.nextClosed(); due {
		return func() error { return c.storeClosed(ctx) }
	}
	gap, chain := c.needs.Gap, c.w.Catalog().Newest(c.group)
	if gap == nil || chain == nil {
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
		return c.copyAgain(ctx, tap, chain.Number, first, min(next-1, cmp.Or(gap.Last, next)), bytes)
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
	label, err := v.Bind(c.w.shape, &volumeShelf{ctx: ctx, term: t, group: c.group, chain: v.chain})
	if err == nil {
		c.binding.stored(v, label)
	}
	return err
}

// copyAgain stores one volume of up to so many bytes, from entries that the chain has passed. Those may have been stored before format 7,
// or by a process whose keys have gone with it, or have failed their proof. So it trusts nothing in the store, and copies from a replica.
func (c *Copier) copyAgain(ctx context.Context, tap Tap, chain int, first, last vsr.Op, bytes int64) error {
	t, err := c.w.open(ctx)
	if err != nil {
		return err
	}
	v := chainVolume{chain, new(volume.Binder)}
	size, atOnce := c.w.pace.batch()
	batches := batcher{size: int(min(int64(size), bytes))}
	var batched [][]vsr.Entry
	flush := func() error { // a volume takes pieces in order, and may be full after any
		pieces := make([]*volume.Piece, len(batched))
		var storing errgroup.Group
		for i, entries := range batched {
			storing.Go(func() (err error) {
				name := catalog.Piece{Prefix: catalog.CopyPrefix, Chain: chain, Group: c.group, First: entries[0].Op, Last: entries[len(entries)-1].Op}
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
	err = tap.Entries(ctx, first, last, func(entries []vsr.Entry) error {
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
	if errors.Is(err, moving.ErrLeftBehind) { // the records have been read meanwhile
		return nil
	} else if errors.Is(err, errVolumeIsFull) {
		err = nil
	}
	if v.First != 0 { // what it has is a volume, so a store that often fails still gains
		err = cmp.Or(c.store(ctx, v), err)
	}
	return err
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
