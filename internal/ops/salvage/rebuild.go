package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ErrStartOver says that a Rebuild cannot go on from what its folder has, and needs an empty one.
var ErrStartOver = errors.New("the backup does not go on from this copy")

// ErrServed says that a folder holds a history of its own, which no backup of its parent may replace.
var ErrServed = errors.New("this replica has served since its promotion; delete " + config.StandbyFile + " from its folder, and restart it")

// A Rebuild makes a successor's data folder from a backup of one group. It stores and applies the
// log, so the seam can follow at any moment. Until then the folder is not whole, and can start no cluster.
type Rebuild struct {
	// Through is the time of the last entry that it has added, or of the backup's last if it has that.
	Through time.Time
	// Ease is how many times a checkpoint's size of log may follow it. A replica that starts on the folder applies that again.
	Ease int64

	disk    *store.Store
	segment int64
	found   vsr.Recovered // kept up to date. Meta.Keep is 0 until the log has all that the state retains.
	state   *broker.Broker

	// Until it is Ready it keeps to one base of one chain, whose Needs it raises as it goes.
	chain int
	base  catalog.Base
	first vsr.Op // the oldest entry that it needs

	filling atomic.Bool // it lacks some of the log from before the base, so it writes no checkpoint
	broken  atomic.Bool // its disk has failed, so its state may be ahead of that

	sinceCheckpoint int64
	saving          *checkpointing
	scrub           scrub
}

// OpenRebuild goes on with the one in a folder, or begins one if that is empty.
// It takes off any seam that the folder has, unless a replica has served with that.
func OpenRebuild(folder vfs.FS, id store.Identity, budget config.Size) (*Rebuild, error) {
	r := &Rebuild{Ease: 1, segment: store.SegmentSizeFor(int64(budget)), state: broker.New()}
	var err error
	if r.disk, r.found, err = store.Open(folder, id, store.Options{SegmentSize: r.segment, CacheSize: -1}); err != nil {
		return nil, err
	}
	r.found.Meta.Replicas = id.Replicas
	useless := r.found.Head.Op > 0 && (r.found.Damaged || !r.Ready())
	if useless && r.found.Meta.View == 0 { // one that is in a view may have served, which replay finds out
		err = ErrStartOver
	} else if r.found.Checkpoint.Op > 0 {
		err = r.disk.ReadCheckpoint(r.load)
	}
	if err == nil {
		r.noteDate(&r.found.Checkpoint)
		err = r.replay(id)
	}
	if err == nil && useless {
		err = ErrStartOver
	}
	if err != nil {
		return nil, errors.Join(err, r.disk.Close())
	}
	return r, nil
}

// replay applies the entries that follow the folder's checkpoint, and cuts off the successor's seam.
func (r *Rebuild) replay(id store.Identity) error {
	var seam vsr.Header
	head := r.found.Checkpoint
	err := scan(r.disk, head.Op+1, r.found.Head.Op, func(entries []vsr.Entry) (ended error) {
		for i := range entries {
			if history, begins := broker.BeginsHistory(&entries[i]); begins && history == id.Cluster {
				seam, entries, ended = entries[i].Header, entries[:i], errLogEnds
				break
			}
		}
		err := r.apply(entries)
		for i := range entries {
			head = entries[i].Header
			r.noteDate(&head)
		}
		return cmp.Or(err, ended)
	})
	lineage := r.state.Lineage()
	inCheckpoint := lineage.History.ID == id.Cluster
	switch {
	case err != nil && !errors.Is(err, errLogEnds):
		return err
	case seam.Op > 0 && r.found.Head.View != seam.View, inCheckpoint && (r.found.Head != r.found.Checkpoint || !lineage.Unfinished):
		return ErrServed
	case inCheckpoint: // as a bridge leaves it
		return ErrStartOver
	case seam.Op == 0 && !r.found.Meta.Whole:
		return nil
	}
	r.found.Head, r.found.Meta = head, vsr.Meta{Keep: min(r.found.Meta.Keep, head.Op), Replicas: id.Replicas}
	if err := r.disk.SaveMeta(r.found.Meta); err != nil {
		return err
	}
	return r.disk.Truncate(head)
}

func (r *Rebuild) noteDate(h *vsr.Header) {
	if date, dated := r.state.Leads().Date(h); dated {
		r.Through = date
	}
}

func (r *Rebuild) load(state io.Reader) (err error) {
	r.state, _, err = replica.LoadSnapshot(state)
	return err
}

func (r *Rebuild) apply(entries []vsr.Entry) error {
	var decoding sync.WaitGroup
	defer decoding.Wait()
	decoding.Go(func() {
		for i := range entries {
			r.state.DecodeAhead(&entries[i])
		}
	})
	for _, e := range entries {
		r.state.Apply(e, nil)
		r.sinceCheckpoint += int64(len(e.Bytes))
	}
	return r.state.Err()
}

// Ready reports whether the seam could follow.
func (r *Rebuild) Ready() bool { return r.found.Meta.Keep > 0 && !r.Broken() }

// Head returns the last entry.
func (r *Rebuild) Head() vsr.Header { return r.found.Head }

// Forks returns the map of groups that the log has, which is nil before the first split, and the highest lineup that it has planned.
func (r *Rebuild) Forks() (*wire.Map, int) { return r.state.Splits().Map, int(r.state.Lineups().Given) }

// Archiving returns what the state has in the archive.
func (r *Rebuild) Archiving() broker.Archiving { return r.state.Archiving() }

// Told returns how much of the register the log has.
func (r *Rebuild) Told() registry.RegisterMark {
	return registry.RegisterMark(r.state.Stats().Register)
}

// Advance adds the entries of a plan that the folder lacks, but none after an op.
func (r *Rebuild) Advance(ctx context.Context, from *backup.Archive, plan catalog.Plan, last vsr.Op) error {
	chain, head, loaded := plan.Chain, r.found.Head, func() error { return nil }
	switch {
	case head.Op == 0:
		var loading errgroup.Group
		base, err := r.begin(ctx, from, plan, &loading)
		if r.chain, r.base, r.first, loaded = chain.Number, base, base.Needs, loading.Wait; err != nil {
			return errors.Join(err, loaded())
		}
	case !r.Ready() && (r.chain != chain.Number || r.lacks() < chain.First):
		return ErrStartOver
	case !r.Ready():
	case head.Op+1 < chain.First || head.Op >= chain.Head && head.Sum != chain.HeadSum && head.Last < chain.Commit:
		return ErrStartOver
	default:
		if r.base = (catalog.Base{Needs: 1}); head.Sum == chain.HeadSum {
			r.Through = chain.Through
		}
	}
	// Copying the log from before the base waits for the disk, and loading the base and applying the later log for a core.
	both, running := errgroup.WithContext(ctx)
	var copied time.Time
	if r.base.Needs <= r.base.Op {
		r.filling.Store(true)
		both.Go(func() (err error) {
			copied, err = r.fill(running, from, chain)
			r.filling.Store(err != nil)
			return err
		})
	}
	both.Go(func() error {
		if err := loaded(); err != nil {
			return r.fail(err)
		}
		return r.extend(running, from, plan, last)
	})
	err := both.Wait()
	if r.Through.IsZero() {
		r.Through = copied
	}
	if err == nil && !plan.Until.IsZero() && r.found.Head.Clock == 0 { // a catalog of release 0.5.0 offers such times
		err = errors.New(`the log has no times that early, since release 0.1.0 wrote it; "harrowgate backup verify" shows those that can be restored`)
	}
	if err != nil {
		return err
	}
	if r.Ready() {
		return r.checkpoint()
	}
	r.found.Meta.Keep = r.first
	return r.disk.SaveMeta(r.found.Meta)
}

// Read returns some entries from an op on, for another replica's Extend.
func (r *Rebuild) Read(first vsr.Op) ([]vsr.Entry, error) { return r.disk.Read(first, chunkBytes) }

// Extend adds those of another replica's entries that a Ready folder lacks.
func (r *Rebuild) Extend(entries []vsr.Entry) error {
	for len(entries) > 0 && entries[0].Op <= r.found.Head.Op {
		entries = entries[1:]
	}
	if err := r.add(entries); errors.Is(err, ErrStartOver) {
		return errors.New("the entries do not follow its log")
	} else if err != nil {
		return r.fail(err)
	}
	for i := range entries {
		r.noteDate(&entries[i].Header)
	}
	return nil
}

// lacks returns the oldest entry that it has yet to add.
func (r *Rebuild) lacks() vsr.Op {
	if r.base.Needs <= r.base.Op {
		return r.base.Needs
	}
	return r.found.Head.Op + 1
}

// fill stores the entries that the base covers and retains, and returns the time of the last.
func (r *Rebuild) fill(ctx context.Context, from *backup.Archive, chain *catalog.Chain) (last time.Time, _ error) {
	for entries, err := range from.EntriesThrough(ctx, chain, r.base.Needs, r.base.Op) {
		if err == nil {
			err = r.fail(r.disk.Fill(entries))
		}
		if err != nil {
			return last, err
		}
		r.base.Needs += vsr.Op(len(entries))
		for i := range entries {
			if date, dated := chain.Leads.Date(&entries[i].Header); dated {
				last = date
			}
		}
	}
	return last, nil
}

// extend adds the entries of a plan that follow the head, but none after an op.
func (r *Rebuild) extend(ctx context.Context, from *backup.Archive, plan catalog.Plan, last vsr.Op) error {
	if r.found.Head.Op >= min(plan.Chain.Head, last) {
		return nil
	}
	for entries, err := range from.Entries(ctx, plan.Chain, r.found.Head.Op+1) {
		if err != nil {
			return err
		}
		wanted := r.wanted(entries, plan, last)
		if err := r.add(entries[:wanted]); err != nil || wanted < len(entries) {
			return r.fail(err)
		}
	}
	return nil
}

// fail returns its argument. Unless that is nil, the rebuild is Broken.
func (r *Rebuild) fail(err error) error {
	if err != nil {
		r.broken.Store(true)
	}
	return err
}

// Broken reports that its disk has failed, so it must be closed and opened again.
func (r *Rebuild) Broken() bool { return r.broken.Load() }

// begin starts at the first of a plan's bases that is not damaged. It leaves the state loading.
func (r *Rebuild) begin(ctx context.Context, from *backup.Archive, plan catalog.Plan, loading *errgroup.Group) (_ catalog.Base, failure error) {
	for _, base := range plan.Bases {
		if base.Op == 0 {
			return base, nil
		}
		var saved bytes.Buffer
		at, err := from.Checkpoint(ctx, plan.Chain, base, func(state io.Reader) error {
			saved.Grow(int(base.Size))
			_, err := saved.ReadFrom(state)
			return err
		})
		if backup.IsDamage(err) || err == nil && plan.Split != 0 && at.Last >= plan.Split {
			failure = errors.Join(failure, err)
			continue
		} else if err != nil {
			return base, err
		}
		loading.Go(func() error { return r.load(bytes.NewReader(saved.Bytes())) })
		r.found.Checkpoint, r.found.Head = at, at
		return base, r.fail(r.disk.StartAt(at, bytes.NewReader(saved.Bytes())))
	}
	return catalog.Base{}, errors.Join(errors.New("the backup has no checkpoint to begin from"), failure)
}

// wanted returns how many of some entries belong to a plan. No time ends it before the op that its base needs.
func (r *Rebuild) wanted(entries []vsr.Entry, plan catalog.Plan, last vsr.Op) int {
	for i := range entries {
		e := &entries[i]
		date, dated := plan.Chain.Leads.Date(&e.Header)
		late := dated && e.Op > r.base.Ready && !plan.Until.IsZero() && e.Op >= plan.Rise.First && date.After(plan.Until)
		if e.Op > min(last, cmp.Or(plan.Rise.Last, last)) || plan.Split != 0 && e.Last >= plan.Split || late {
			return i
		} else if dated {
			r.Through = date
		}
	}
	return len(entries)
}

// add stores entries, and applies them meanwhile.
func (r *Rebuild) add(entries []vsr.Entry) error {
	if len(entries) == 0 {
		return nil
	} else if entries[0].Parent != r.found.Head.Sum {
		return ErrStartOver
	}
	stored := make(chan error)
	go func() { stored <- r.disk.Append(entries) }()
	if err := errors.Join(r.apply(entries), <-stored); err != nil {
		return err
	}
	r.found.Head = entries[len(entries)-1].Header
	return r.checkpoint()
}

// A checkpointing writes a state to the disk, beside the entries that follow it.
type checkpointing struct {
	at     vsr.Header
	spent  wire.Commit
	state  io.WriterTo
	ctx    context.Context
	cancel func()
	done   chan error
}

// errCalledOff is a vsr.ErrMissing, since any other error would stop the store.
var errCalledOff = fmt.Errorf("the checkpoint was called off, so it is %w", vsr.ErrMissing)

func (c *checkpointing) WriteTo(w io.Writer) (int64, error) {
	return c.state.WriteTo(untilDone{c.ctx, w})
}

type untilDone struct {
	ctx context.Context
	io.Writer
}

func (w untilDone) Write(b []byte) (int, error) {
	if w.ctx.Err() != nil {
		return 0, errCalledOff
	}
	return w.Writer.Write(b)
}

// checkpoint begins one if it is due. Once one is done, it deletes the log that its state has released.
func (r *Rebuild) checkpoint() error {
	c := r.saving
	if c == nil {
		if !r.filling.Load() && r.found.Head.Numbers > 0 && r.sinceCheckpoint >= r.Ease*max(r.segment, r.disk.Checkpoints()/3) {
			c = &checkpointing{at: r.found.Head, spent: r.state.Spent(), state: replica.Snapshot(r.state), done: make(chan error, 1)}
			c.ctx, c.cancel = context.WithCancel(context.Background())
			r.saving, r.sinceCheckpoint = c, 0
			go func() { c.done <- r.disk.WriteCheckpoint(c.at, c) }()
		}
		return nil
	}
	if len(c.done) == 0 {
		return nil
	}
	if err := r.endCheckpoint(); err != nil || c.spent == 0 {
		return err
	}
	keep := min(r.disk.Locate(c.spent+1), c.at.Op)
	if r.first = max(r.first, keep); r.Ready() && keep > r.found.Meta.Keep {
		r.found.Meta.Keep = keep
		if err := r.disk.SaveMeta(r.found.Meta); err != nil {
			return err
		}
	}
	return r.disk.Trim(keep)
}

// endCheckpoint calls off any that is being written.
func (r *Rebuild) endCheckpoint() error {
	c := r.saving
	if c == nil {
		return nil
	}
	c.cancel()
	r.saving = nil
	err := <-c.done
	if err == nil {
		r.found.Checkpoint = c.at
	} else if errors.Is(err, errCalledOff) {
		return nil
	}
	return err
}

// Graft adds the seam, and makes the folder whole. It also returns the revocations that are then in force.
// Folders with the same head get the same entries from the same seam.
func (r *Rebuild) Graft(seam Seam) (Report, []wire.Revocation, error) {
	if err := r.endCheckpoint(); err != nil {
		return Report{}, nil, err
	}
	found := r.found
	found.Damaged, found.Meta.Whole, seam.shared = false, true, found.Head.Last // a backup has only committed entries
	report, err := graft(r.disk, found, r.disk, r.state, seam)
	return report, report.inForce, err
}

// Close frees the folder.
func (r *Rebuild) Close() error { return errors.Join(r.endCheckpoint(), r.disk.Close()) }
