package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// markAfter is how old a quiet log's last entry may be before the primary is asked for another.
	markAfter = 2 * time.Second
	// roundSpan ends a round that has much to copy, so that its progress is saved and reported.
	roundSpan = 5 * time.Second
	// partTries is how often a part of a checkpoint is sent while the store refuses it, since all of that copy is lost with it.
	partTries = 30
)

var (
	errRoundIsOver = errors.New("the round is over")
	errChainEnds   = errors.New("the copy is damaged, or the group's log is no longer the one that was copied")
)

// A Source is one group of a running cluster.
type Source interface {
	// Pulse asks its primary. It also returns the group's history.
	Pulse(context.Context, admin.PulseQuery) (admin.Pulse, [16]byte, error)
	// Tap returns a new one, for the replicas that gave the last Pulse.
	Tap() Tap
}

// A Tap is a *moving.Tap.
type Tap interface {
	State(context.Context) (moving.State, error)
	Entries(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error
	WithArchived(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error
	Checkpoint(ctx context.Context, take func(vsr.Chunk) error) (moving.State, error)
	Close()
}

// A Copier copies one group, in rounds.
type Copier struct {
	w      *Writer
	group  int
	source Source
	// report is told to the primary in each round, if the backup follows.
	report  admin.Backup
	follows bool

	tap     Tap
	tapped  replicaSet
	quiet   bool // the log needs an entry that dates its end
	names   past.Names
	revoked *blocklist.List
	facts   int // the number of the object that has those two, or 0

	recalled    bool     // revoked has what earlier runs stored
	signed      int      // the number of the object that has revoked under a signature, or 0
	signer      string   // the certificate of that signature
	key         groupKey // under which an encrypted backup stores that object
	disbelieved bool     // what earlier runs stored was damaged or locked, or proved nothing

	testified wire.Commit // the Pulse.Skipped that the copy has been compared with
	baseWaits bool        // as of the last round: see catalog.Chain.BaseWaits

	binding     binding
	volumeBytes int64                           // 0 before format 7
	needs       archived.Needs                  // as of the last round that succeeded, so a stored catalog has its claims
	impostor    bool                            // another backup belongs at its URL, as the archive
	elsewhere   atomic.Pointer[archived.Claims] // the entries that the group reads from other stores, but for those of volumes to come
}

type replicaSet struct {
	history [16]byte
	lineup  int
}

// Copier returns one for a group. The cluster expects one that follows to go on.
func (w *Writer) Copier(group int, source Source, follows bool) *Copier {
	revoked, _ := blocklist.Decode("", nil)
	return &Copier{w: w, group: group, source: source, follows: follows, report: admin.Backup{To: w.store.String()}, quiet: true, revoked: revoked}
}

// Close ends its connections.
func (c *Copier) Close() {
	if c.tap != nil {
		c.tap.Close()
		c.tap = nil
	}
}

// Round copies what the group has committed. It reports whether the store can now restore all that the group had when the round began.
func (c *Copier) Round(ctx context.Context) (caughtUp bool, err error) {
	t, unopened := c.w.open(ctx) // first, so that the pulse is newer than all that another writer has stored
	pulse, err := c.askPrimary(ctx)
	if err == nil && unopened == nil && t.outdated() { // this pulse has told of the switch
		t, unopened = c.w.open(ctx)
		pulse, err = c.askPrimary(ctx)
	}
	err = cmp.Or(err, unopened)
	operator := c.w.settings.Operator()
	if err == nil {
		err = c.recallRevoked(ctx, t, operator, pulse.Date)
	}
	if err == nil {
		err = c.testify(ctx, t, &pulse)
	}
	if err == nil {
		err = c.copyFacts(ctx, t, &pulse)
	}
	if err == nil {
		err = c.storeRevoked(ctx, t, operator)
	}
	if c.needs = (archived.Needs{}); err == nil {
		err = c.copyLog(ctx, t, &pulse)
		var needs archived.Needs
		if err == nil { // so the newest chain is of the pulse's log
			needs = c.noteClaims(t, &pulse)
		}
		if err = cmp.Or(t.save(ctx), err); err == nil {
			c.needs = needs
			c.reportCopies(c.uncopied(t), &pulse)
		}
	}
	saved := c.w.Catalog()
	c.binding.bind(cmp.Or(saved.Newest(c.group), new(catalog.Chain)), c.volumeBytes, cmp.Or(pulse.Date, c.binding.opened))
	if gap := saved.SinceStart().Gap(c.group); !gap.From.IsZero() {
		c.report.GapFrom, c.report.GapTo = gap.From, cmp.Or(gap.Through, pulse.Date, c.report.GapTo)
	}
	c.report.Missing = c.w.losses.of(c.group)
	if c.report.Trouble = ""; err != nil {
		c.report.Trouble = err.Error()
		c.Close() // the replicas may have moved
		return false, err
	}
	chain := cmp.Or(saved.Newest(c.group), new(catalog.Chain)) // another task may have found the store set back
	c.report.Copied = chain.Commit
	caughtUp = chain.Restorable() && chain.Head >= vsr.Op(pulse.Op)
	if c.impostor {
		c.report.Trouble = `it is not the backup that was made the archive at this URL; put that one back, or else run "harrowgate retention --archive" again`
	} else if _, err := saved.SetBack(c.group); err != nil {
		c.report.Trouble = err.Error()
	} else if _, err := saved.Plans(time.Time{}); caughtUp && err == nil {
		c.report.CaughtUp = pulse.Date
	}
	c.baseWaits = chain.BaseWaits()
	c.quiet = !chain.Restorable() || c.baseWaits || chain.End().Before(saved.LastStart()) || pulse.Date.Sub(chain.Through) >= markAfter
	return caughtUp, nil
}

// askPrimary goes on until it has all the revocations, which come in pages.
func (c *Copier) askPrimary(ctx context.Context) (admin.Pulse, error) {
	for mark := c.quiet; ; mark = false {
		summary := c.revoked.Summary()
		query := admin.PulseQuery{Mark: mark, Names: c.names.Changed(), Revoked: summary[:]}
		if c.follows {
			query.Report = &c.report
		}
		labels := c.binding.offers()
		if c.needs.Since != 0 && len(labels) > 0 {
			query.Offer = &admin.Offer{Store: c.report.To, Since: c.needs.Since}
			for i := range labels {
				query.Offer.Labels = append(query.Offer.Labels, labels[i].Append(nil))
			}
		}
		pulse, history, err := c.source.Pulse(ctx, query)
		if pulse.Offered {
			c.binding.offered(labels)
		}
		if err == nil && len(pulse.Names) > 0 {
			c.facts = 0
			c.names, err = past.ParseNames(pulse.Names)
		}
		if err != nil {
			return admin.Pulse{}, err
		}
		if set := (replicaSet{history, pulse.Lineup}); c.tap == nil || set != c.tapped {
			c.Close()
			c.tap, c.tapped = c.source.Tap(), set
		}
		if pulse.Format.Has(rule.NumberedCatalogs) {
			c.w.switched.Store(true)
		}
		if c.volumeBytes = 0; pulse.Format.Has(rule.Volumes) {
			c.volumeBytes = cmp.Or(pulse.VolumeBytes, archived.MaxVolumeBytes)
		}
		if key := keyOf(pulse.Secret); key != c.key {
			c.key, c.signed = key, 0
		}
		news := len(c.revoked.Add(parseRevocations(pulse.Revoked))) > 0
		if news {
			c.facts, c.signed = 0, 0
		}
		if !news || !pulse.MoreRevoked {
			return pulse, nil
		}
	}
}

// testify tells the group where its copy ends, if the log has since skipped numbers, as it does at a cold start. A group that was
// put back to old disks then stops, before its old names and revocations replace the store's.
func (c *Copier) testify(ctx context.Context, t *term, pulse *admin.Pulse) error {
	var copied wire.Commit
	t.look(func(all *catalog.Catalog) {
		for _, chain := range all.Chains {
			if chain.Group == c.group && chain.History == c.tapped.history {
				copied = cmp.Or(chain.Commit, copied) // the newest: an operator may have given up an older one
			}
		}
	})
	if copied == 0 || pulse.Skipped == 0 || pulse.Skipped == c.testified {
		return nil
	}
	summary := c.revoked.Summary()
	query := admin.PulseQuery{Names: c.names.Changed(), Revoked: summary[:], Copied: copied}
	answer, _, err := c.source.Pulse(ctx, query)
	if err != nil {
		return fmt.Errorf("the group has not confirmed that it has commit %d, which the backup has: %w", copied, err)
	}
	if len(answer.Has) == len(summary) { // an operator may have confirmed old disks, which lack revocations
		for query.Lapsed = range slices.Chunk(c.revoked.Beyond((*blocklist.Summary)(answer.Has)), admin.MaxRevoke) {
			if _, _, err := c.source.Pulse(ctx, query); err != nil {
				return fmt.Errorf("the group has not taken back the revocations that it may have lost: %w", err)
			}
		}
	}
	c.testified = pulse.Skipped
	return nil
}

func (c *Copier) copyFacts(ctx context.Context, t *term, pulse *admin.Pulse) error {
	var known, listed bool
	t.look(func(all *catalog.Catalog) { // the next entry's save stores this too
		all.Learn(pulse.Given, pulse.Map)
		if c.group == 0 {
			all.Authorities = pulse.Authorities
		}
		known = c.group < len(all.Groups)
		listed = known && c.facts != 0 && all.Groups[c.group].Facts == c.facts && all.Groups[c.group].Spoilt != c.facts
	})
	if !known {
		return errors.New("the group does not know of the split that made it")
	} else if listed {
		return nil
	}
	var number int
	t.change(func(all *catalog.Catalog) { number = all.Groups[c.group].ReserveFacts() })
	if err := t.save(ctx); err != nil {
		return err
	}
	if err := t.put(ctx, catalog.FactsName(c.group, number), Facts{c.names, c.revoked.All()}.bytes()); err != nil {
		return err
	}
	c.facts = number
	t.change(func(all *catalog.Catalog) { all.Groups[c.group].Facts = number })
	return nil
}

// copyLog extends the group's chain, or begins another if it cannot.
func (c *Copier) copyLog(ctx context.Context, t *term, pulse *admin.Pulse) error {
	err := c.extend(ctx, t, pulse)
	if !errors.Is(err, errChainEnds) && !errors.Is(err, moving.ErrLeftBehind) {
		return err
	}
	state, err := c.tap.State(ctx)
	if err != nil {
		return err
	}
	t.change(func(all *catalog.Catalog) {
		all.Begin(c.group, c.tapped.history, sightingOf(&state), state.Checkpoint)
	})
	if err := t.save(ctx); err != nil { // or a crash could give its number to another chain
		return err
	}
	return c.extend(ctx, t, pulse)
}

// An upload is a piece on its way to the store.
type upload struct {
	catalog.Piece
	steps  []catalog.Step
	stored bool
	packed *volume.Piece // from format 7 on
}

// extend copies no entry beyond the pulse, whose leads might not date it.
func (c *Copier) extend(ctx context.Context, t *term, pulse *admin.Pulse) error {
	var chain catalog.Chain
	t.look(func(all *catalog.Catalog) { chain = *cmp.Or(all.Newest(c.group), &chain) })
	if chain.Spoilt() || !chain.LeadsTo(c.tapped.history, vsr.Op(pulse.Op), pulse.Commit) {
		return errChainEnds
	}
	c.binding.goOnFrom(&chain)
	storing, running := errgroup.WithContext(ctx)
	size, atOnce := c.w.pace.batch()
	storing.SetLimit(atOnce)
	var uploads []*upload
	batch, inBlocks := batcher{size: int(min(int64(size), cmp.Or(c.volumeBytes, int64(size))))}, c.volumeBytes > 0
	next, began := new(upload), time.Now()
	send := func() {
		u, data := next, batch.bytes
		if len(data) == 0 {
			return
		}
		u.Chain, u.Group, u.First, u.Last = chain.Number, c.group, u.steps[0].Op, u.steps[len(u.steps)-1].Op
		uploads, next = append(uploads, u), new(upload)
		entries := batch.take()
		storing.Go(func() (err error) {
			if inBlocks {
				u.Tag = catalog.NewTag(rand.Uint64(), false)
				u.packed, err = t.putEntries(ctx, u.Piece, entries)
			} else {
				err = t.put(ctx, u.Name(), data)
			}
			u.stored = err == nil
			return err
		})
	}
	err := c.tap.Entries(running, chain.Head+1, vsr.Op(pulse.Op), func(entries []vsr.Entry) error {
		for i := range entries {
			e := &entries[i]
			if e.Op != chain.Head+1 || e.Parent != chain.HeadSum && !chain.Empty() {
				return errChainEnds
			}
			if date, dated := pulse.Leads.Date(&e.Header); dated && date.After(next.Latest) {
				next.Latest = date
			}
			chain.Head, chain.HeadSum, next.steps = e.Op, e.Sum, append(next.steps, catalog.StepOf(e))
			if batch.add(e) {
				send()
			}
			if len(batch.bytes) == 0 && time.Since(began) > roundSpan {
				return errRoundIsOver
			}
		}
		if time.Since(began) > roundSpan {
			return errRoundIsOver
		}
		return running.Err()
	})
	if errors.Is(err, errRoundIsOver) {
		err = nil
	}
	send()
	err = cmp.Or(storing.Wait(), err)
	for ; len(uploads) > 0 && uploads[0].stored; uploads = uploads[1:] {
		t.change(func(all *catalog.Catalog) { all.Extend(c.group, pulse.Leads, uploads[0].steps) })
		if inBlocks {
			c.binding.pending = append(c.binding.pending, uploads[0].packed)
		}
	}
	t.look(func(all *catalog.Catalog) { chain = *all.Newest(c.group) })
	if err == nil && chain.Head == vsr.Op(pulse.Op) && pulse.Date.Sub(chain.Through) >= 2*markAfter {
		t.change(func(all *catalog.Catalog) { all.NoteQuiet(c.group, pulse.Date) })
	}
	return err
}

// DueBase returns the task that copies a checkpoint, or nil if none is due. It follows a Round that succeeded.
// The task may run beside later rounds, and must end before DueBase is called again.
func (c *Copier) DueBase(ctx context.Context) func() error {
	state, err := c.tap.State(ctx)
	chain := c.w.Catalog().Newest(c.group)
	if err != nil || chain == nil || !chain.WantsBase(state.Checkpoint, c.w.settings.Keep) {
		return nil
	}
	tap := c.source.Tap()
	return func() error {
		defer tap.Close()
		return c.w.copyBase(ctx, chain.Number, tap)
	}
}

func (w *Writer) copyBase(ctx context.Context, chain int, tap Tap) error {
	t, err := w.open(ctx)
	if err != nil {
		return err
	}
	storing, running := errgroup.WithContext(ctx)
	size, atOnce := w.pace.batch()
	storing.SetLimit(max(1, atOnce/2)) // the log comes first
	base := catalog.Base{ID: rand.Uint32()}
	var contents []byte
	state, err := tap.Checkpoint(running, func(chunk vsr.Chunk) error {
		base.Op, base.Size, contents = chunk.Op, chunk.Size, append(contents, chunk.Data...)
		if len(contents) >= size || chunk.Offset+int64(len(chunk.Data)) >= chunk.Size {
			name, data := catalog.PartName(chain, base, base.Parts), contents
			base.Parts, contents = base.Parts+1, nil
			storing.Go(func() error {
				err := t.put(running, name, data)
				for tries := 1; tries < partTries && errors.Is(err, bucket.ErrRefused); tries++ {
					err = t.put(running, name, data)
				}
				return err
			})
		}
		return running.Err()
	})
	if err = cmp.Or(storing.Wait(), err); err != nil {
		// Tidy would wait for a later base, and the store may be too full for one.
		for part := 0; part < base.Parts && w.store.Delete(ctx, catalog.PartName(chain, base, part)) == nil; {
			part++
		}
		return err
	}
	t.change(func(all *catalog.Catalog) {
		if ch := all.Chain(chain); ch != nil && ch == all.Newest(ch.Group) {
			ch.AddBase(base, sightingOf(&state), all.Groups[ch.Group].Archive)
		}
	})
	return t.save(ctx)
}

func sightingOf(s *moving.State) catalog.Sighting {
	return catalog.Sighting{Applied: s.Applied, Keep: s.Keep, Archived: s.Archived}
}
