package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Batch is the records of one entry.
type Batch struct {
	Group   int
	View    wire.ViewID
	Entry   vsr.Header
	Records []wire.Record // of which each that has an expiry has Expires set
	// GivenUp is set in a batch that stands for records which are lost for good. They follow the earlier batches', through this commit number.
	GivenUp wire.Commit
	// cutOff is set if the entry's verdicts may have been in later entries that are lost. Those end at this commit number.
	cutOff wire.Commit
}

// Records turns consecutive entries into their records of a prefix, whether or not those have been released since.
// The state is of the same log, and the entries begin no later than just after it. It applies those that are new to it.
func Records(state *broker.Broker, entries iter.Seq2[[]vsr.Entry, error], prefix string) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		j := judge{state: state, decoder: state.NewDecoder(), prefix: []byte(prefix)}
		for piece, err := range entries {
			for i := range piece {
				j.take(&piece[i])
			}
			if err == nil {
				err = state.Err()
			}
			if err != nil {
				yield(Batch{}, err)
				return
			}
			for ; len(j.judged) > 0; j.judged = j.judged[1:] {
				if !yield(j.judged[0], nil) {
					return
				}
			}
		}
	}
}

// A judge pairs each entry's writes with the verdicts that say which became records. A later entry carries those, or else the state still has them.
type judge struct {
	state   *broker.Broker
	decoder *broker.Decoder
	prefix  []byte
	waiting []unjudged
	judged  []Batch
}

type unjudged struct {
	entry  *vsr.Entry
	writes []wire.Record
	cutOff wire.Commit // as in Batch
}

func (j *judge) take(e *vsr.Entry) {
	applied, _ := j.state.Applied()
	if e.Op > applied {
		j.state.Apply(*e, nil)
	}
	if n := len(j.waiting); n > 0 && (standsIn(&e.Header) || j.waiting[n-1].entry.Op+1 < e.Op) {
		for i := n - 1; i >= 0 && j.waiting[i].cutOff == 0; i-- {
			j.waiting[i].cutOff = e.First() - 1
		}
	}
	writes := j.decoder.Decode(nil, e, func(topic []byte) bool { return bytes.HasPrefix(topic, j.prefix) }, j.settle)
	j.waiting = append(j.waiting, unjudged{entry: e, writes: writes})
	for e.Op >= applied && len(j.waiting) > 0 {
		op := j.waiting[0].entry.Op
		verdicts, _, _ := j.decoder.Pending(op)
		j.settle(op, verdicts)
	}
}

// settle takes an entry's verdicts. They come in order, so any earlier entry that still waits has no record.
func (j *judge) settle(op vsr.Op, verdicts []byte) {
	for ; len(j.waiting) > 0 && j.waiting[0].entry.Op <= op; j.waiting = j.waiting[1:] {
		u := j.waiting[0]
		batch := Batch{Entry: u.entry.Header}
		if u.entry.Op == op {
			batch.Records = j.decoder.Judge(u.writes, u.entry, verdicts)
		} else if len(u.writes) > 0 {
			batch.cutOff = u.cutOff
		}
		j.judged = append(j.judged, batch.completed(j.state, u.entry.Last))
	}
}

// completed gives a batch the view of a commit number, and its records their Expires.
func (b Batch) completed(state *broker.Broker, commit wire.Commit) Batch {
	if view := state.Views().At(commit); !view.Earlier {
		b.View = view.ID
	}
	for i := range b.Records {
		if r := &b.Records[i]; r.Expiry != 0 {
			r.Expires = max(1, int64(min(r.Expiry, 1<<62))+(state.Timing().Skipped-state.Lead()).Milliseconds())
		}
	}
	return b
}

// Replay gives the records of a prefix that were logged at since or later and before until, group by group.
// It fails before it gives any if the catalog lacks a part of that time. A zero time stands for the backup's beginning or end.
func (a *Archive) Replay(ctx context.Context, prefix string, since, until time.Time, take func(Batch) error) error {
	for tries, given := 1, false; ; tries++ {
		all, err := a.Catalog(ctx)
		if err != nil {
			return err
		}
		err = a.replay(ctx, all, prefix, since, until, func(b Batch) error { given = true; return take(b) })
		if !errors.Is(err, bucket.ErrMissing) || !a.overtaken(ctx, all) {
			return err
		} else if given || tries == overtakenTries {
			return fmt.Errorf("%w, probably because the backup's --keep has deleted it during this replay", err)
		}
	}
}

func (a *Archive) replay(ctx context.Context, all *catalog.Catalog, prefix string, since, until time.Time, take func(Batch) error) error {
	if !since.IsZero() || !until.IsZero() {
		if err := a.FindFalls(ctx, all); err != nil {
			return err
		}
	}
	if since.IsZero() {
		all = all.SinceStart()
	}
	var stretches []stretch
	for group := range all.Groups {
		if wanted := (catalog.Spans{{From: since, Through: until.Add(-1).Truncate(time.Millisecond)}}); !until.IsZero() && all.Unborn(group).Covers(wanted) {
			continue
		}
		s, err := a.findStretches(ctx, all, group, since, until)
		if err != nil {
			return err
		}
		if split := all.Map.SplitOf(group); split != nil && until.IsZero() && all.Newest(split.Parent).Commit < split.At {
			return fmt.Errorf("the backup lacks some of that time; its copy of group %d ends before the split that made group %d, so run the backup again, or give --until", split.Parent, group)
		}
		stretches = append(stretches, s...)
	}
	from := new(beginnings)
	if since.IsZero() {
		var err error
		if from, err = a.findBeginnings(ctx, all.Map, stretches); err != nil {
			return err
		}
	}
	for _, s := range stretches { // a parent's come before its child's
		if first := from.firsts[s.chain.Group]; s.chain == first.chain {
			if err := a.replayOlder(ctx, from, s.chain.Group, prefix, until, take); err != nil {
				return err
			}
		}
		if err := a.replayStretch(ctx, s, prefix, since, until, from.unbroken(take)); err != nil {
			return err
		}
	}
	return nil
}

// A stretch is the part of a replay that one chain gives.
type stretch struct {
	chain         *catalog.Chain
	from, through vsr.Op
	inherited     wire.Commit // the records through this number are its parent's
	// givenUp is the group's. If it has any of these entries, no state can be made by applying those, so the last copy of the log gives one.
	givenUp  archived.Claims
	lastCopy *catalog.Chain
}

func (a *Archive) findStretches(ctx context.Context, all *catalog.Catalog, group int, since, until time.Time) ([]stretch, error) {
	logs := all.Logs(group)
	for i, chains := range logs { // the oldest is best, as for a restore
		last := chains[len(chains)-1]
		if !last.Restorable() || !until.IsZero() && !last.Reached().Has(until) || until.IsZero() && i < len(logs)-1 || since.IsZero() && i > 0 {
			continue
		}
		wanted := catalog.Span{From: since, Through: cmp.Or(until, last.Through)}
		if i > 0 {
			if err := a.redate(ctx, all, last, wanted.From, wanted.Through); err != nil {
				return nil, err
			}
		}
		if (i > 0 || !since.IsZero()) && len(all.Lacked(last).Within(catalog.Spans{wanted})) > 0 {
			continue
		}
		if s, found, err := a.findStart(ctx, all, chains[0], since, until); err != nil || found {
			s.givenUp, s.lastCopy = all.Groups[group].GivenUp, last
			return s.goingOnIn(chains[1:]), err
		}
	}
	has := all.Offer(func(c *catalog.Catalog) catalog.Spans { return c.GroupTimes(group) })
	return nil, fmt.Errorf("the backup lacks some of that time; of group %d it has %v", group, has)
}

// findStart returns the rest of a chain from a time on, and reports whether the chain begins early enough for that.
func (a *Archive) findStart(ctx context.Context, all *catalog.Catalog, chain *catalog.Chain, since, until time.Time) (s stretch, found bool, err error) {
	s = stretch{chain: chain, through: chain.Head}
	if split := all.Map.SplitOf(chain.Group); split != nil {
		s.inherited = split.At
	}
	// The backup's beginning is that of each chain. But if it began before a split, it must have all that the child then wrote.
	hasSplit := s.inherited != 0 && !all.Groups[chain.Group].Predates && all.HasTimeBefore(chain.Group)
	first, _, whole := chain.RisesWith(catalog.Span{From: since, Through: until})
	if !whole {
		return s, false, nil
	} else if since.IsZero() {
		first = catalog.Window{}
	}
	if s.from, err = a.Seek(ctx, chain, first, since); err != nil || s.from > chain.First || chain.First == 1 || since.IsZero() && !hasSplit {
		return s, true, err
	}
	found, err = a.beginsBefore(ctx, s, since)
	return s, found, err
}

// goingOnIn adds later copies of a stretch's log. Each takes over as early as it can, since the one before it is damaged.
func (s stretch) goingOnIn(later []*catalog.Chain) (all []stretch) {
	for _, next := range later {
		if s.through = next.First - 1; s.from <= s.through {
			all = append(all, s)
		}
		s.chain, s.from, s.through = next, max(s.from, next.First), next.Head
	}
	return append(all, s)
}

// beginsBefore reports whether a chain's first entries show that the group wrote no record before them at a time or later.
func (a *Archive) beginsBefore(ctx context.Context, s stretch, since time.Time) (bool, error) {
	for entries, err := range a.Entries(ctx, s.chain, s.chain.First) {
		for i := range entries {
			if date, dated := s.chain.Leads.Date(&entries[i].Header); dated {
				return date.Before(since) || entries[i].First() <= s.inherited+1, nil
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

func (a *Archive) replayStretch(ctx context.Context, s stretch, prefix string, since, until time.Time, take func(Batch) error) error {
	givenUp, stated := s.givenUp.Within(archived.Claim{Group: s.chain.Group, First: s.from, Last: s.through}), s.chain
	if len(givenUp) > 0 {
		stated = s.lastCopy
	}
	var base catalog.Base
	for _, b := range stated.Bases { // the newest spares the most applying
		if !b.From.IsZero() {
			base = b
		}
	}
	state, err := a.stateAt(ctx, stated, base)
	if err != nil {
		return err
	}
	_, lastRise, _ := s.chain.RisesWith(catalog.Span{From: since, Through: until})
	begun := since.IsZero() // once it has, no record is too old, since the date can fall
	var undated bool        // records of format 1 have come, and no time since
	entries := a.Entries(ctx, s.chain, min(s.from, base.Op+1))
	gaps, err := a.watchGaps(ctx, s, state, len(givenUp) > 0, take)
	if err != nil {
		return err
	}
	// The state must apply all that follows it. And where the date falls, any entry may be the one that begins or ends the time.
	if len(givenUp) > 0 {
		entries = a.entriesPast(ctx, s.chain, min(s.from, base.Op+1), givenUp.Before(base.Op+1))
	} else if prefix != "" && !gaps.possible && s.from <= base.Op && (len(s.chain.Rises) <= 1 || since.IsZero() && until.IsZero()) {
		entries = a.entriesOf(ctx, s.chain, s.from, base.Op, prefix, state)
	}
	for batch, err := range Records(state, entries, prefix) {
		date, dated := s.chain.Leads.Date(&batch.Entry)
		if err == nil {
			err = gaps.pass(&batch.Entry, dated, begun || !date.Before(since))
		}
		ended := dated && !until.IsZero() && !date.Before(until)
		if err == nil && undated && dated && (ended || !begun && !date.Before(since)) {
			return fmt.Errorf("the records from before %s have no times, since release 0.1.0 stored them; give a later --since, or none and a later --until", date.Format(catalog.TimeLayout))
		} else if err != nil || batch.Entry.Op > s.through || ended && batch.Entry.Op >= lastRise.First {
			return err
		}
		undated = !dated && (undated || len(batch.Records) > 0)
		begun, batch.Group = !ended && (begun || dated && !date.Before(since)), s.chain.Group
		if begun && len(batch.Records) > 0 && batch.Entry.Last > s.inherited {
			err = take(batch)
		} else if begun {
			err = gaps.tell(batch.cutOff)
		}
		if err != nil || batch.Entry.Op >= s.through {
			return err
		}
	}
	return nil
}

func (a *Archive) stateAt(ctx context.Context, chain *catalog.Chain, base catalog.Base) (state *broker.Broker, err error) {
	if base.Op == 0 {
		return broker.New(), nil
	}
	_, err = a.Checkpoint(ctx, chain, base, func(r io.Reader) (err error) { state, _, err = replica.LoadSnapshot(r); return err })
	return state, err
}
