package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A backup can have records that are older than its copy of the log which stored them. They were unread, so
// the group has kept them in later entries or in its archive, or a split's child has not deleted its parent's entries.

// beginnings say where each group's part of a whole replay begins.
type beginnings struct {
	m      *wire.Map
	firsts map[int]stretch
	logged map[int]wire.Commit // from this number on, a group's stretches give every record
	// late are the groups whose copies begin after the splits that made them. What such a group deleted before
	// then is missing from its gateways' records, so none of their earlier ones is given, unless it is still unread.
	late []int
}

func (a *Archive) findBeginnings(ctx context.Context, m *wire.Map, stretches []stretch) (*beginnings, error) {
	b := &beginnings{m: m, firsts: map[int]stretch{}, logged: map[int]wire.Commit{}}
	for _, s := range stretches {
		group := s.chain.Group
		if _, later := b.firsts[group]; later {
			continue
		}
		if b.firsts[group] = s; s.from <= 1 {
			continue
		}
		first, err := chainLog{ctx, a, s.chain}.Read(s.from, 1)
		if err != nil {
			return nil, err
		}
		if b.logged[group] = first[0].First(); s.inherited != 0 && b.logged[group] > s.inherited+1 {
			b.late = append(b.late, group)
		}
	}
	return b, nil
}

// keeper returns the group with whose copy a record's gateway begins: the last late one that it moved to after a group wrote the record, or else that group.
func (b *beginnings) keeper(writer int, r *wire.Record) int {
	if len(b.late) == 0 {
		return writer
	}
	for owner := b.m.Count() - 1; owner > writer; owner-- {
		if b.m.Writer(owner, r.Commit) != writer || !(wire.Ownership{Map: b.m, Group: owner}).Serves(r.Commit, r.Credential, r.Topic) {
			continue
		}
		for ; owner != writer; owner = b.m.SplitOf(owner).Parent {
			if slices.Contains(b.late, owner) {
				return owner
			}
		}
	}
	return writer
}

// unbroken wraps take for a group's stretches, so that it gets no record after which some of the same gateway are missing.
func (b *beginnings) unbroken(take func(Batch) error) func(Batch) error {
	return func(batch Batch) error {
		batch.Records = slices.DeleteFunc(batch.Records, func(r wire.Record) bool { return b.keeper(batch.Group, &r) != batch.Group })
		if len(batch.Records) == 0 && batch.GivenUp == 0 {
			return nil
		}
		return take(batch)
	}
}

// replayOlder gives the unread records of one group that its stretches do not. Each is in the copy of that group, or of one that has split from it.
func (a *Archive) replayOlder(ctx context.Context, from *beginnings, writer int, prefix string, until time.Time, take func(Batch) error) error {
	m, inherited := from.m, from.firsts[writer].inherited
	keepers := slices.DeleteFunc(slices.Clone(from.late), func(late int) bool { return late == writer || m.Writer(late, inherited+1) != writer })
	if from.logged[writer] > inherited+1 {
		keepers = append(keepers, writer)
	}
	for _, keeper := range keepers {
		var ended bool // a record of until or later has come
		give := func(b Batch) error {
			if b.GivenUp != 0 && !ended && m.Writer(b.Group, b.GivenUp) == writer {
				return take(Batch{Group: writer, GivenUp: b.GivenUp})
			}
			ended = ended || !until.IsZero() && len(b.Records) > 0 && b.Records[0].Time >= until.UnixNano()
			b.Records = slices.DeleteFunc(b.Records, func(r wire.Record) bool {
				return m.Writer(b.Group, r.Commit) != writer || from.keeper(writer, &r) != keeper ||
					keeper == writer && r.Commit >= from.logged[writer] || !until.IsZero() && r.Time >= until.UnixNano()
			})
			if len(b.Records) == 0 {
				return nil
			}
			b.Group = writer // a record keeps the group that stored it
			return take(b)
		}
		for holders := []int{keeper}; len(holders) > 0; holders = holders[1:] {
			holder := holders[0]
			ended = false
			known, err := a.replayHeld(ctx, m, from.firsts[holder], max(from.logged[holder], 1)-1, prefix, func(b Batch) error { b.Group = holder; return give(b) })
			if err != nil {
				return err
			}
			for child := range known { // a copy from before a split has itself given all that the child inherited
				if _, copied := from.firsts[child]; copied && m.SplitOf(child) != nil && m.SplitOf(child).Parent == holder && !slices.Contains(from.late, child) {
					holders = append(holders, child)
				}
			}
		}
	}
	return nil
}

// replayHeld gives the records that a group had kept or archived through a commit number when its copy began, and then
// those that it serves from its parent's entries. It returns how many groups there were then, or 0 before any split.
func (a *Archive) replayHeld(ctx context.Context, m *wire.Map, s stretch, keptThrough wire.Commit, prefix string, give func(Batch) error) (groups int, _ error) {
	base := s.chain.Bases[0]
	state, err := a.stateAt(ctx, s.chain, base)
	if err != nil {
		return 0, err
	}
	for _, err := range Records(state, a.EntriesThrough(ctx, s.chain, base.Op+1, base.Ready), prefix) {
		if err != nil {
			return 0, err
		}
	}
	own := state.Splits().Ownership
	if m.SplitOf(s.chain.Group) != nil && own.Group != s.chain.Group { // the base is from before the split that made the group
		atBirth := *m
		atBirth.Splits = m.Splits[:s.chain.Group-m.Roots+1]
		own = wire.Ownership{Map: &atBirth, Group: s.chain.Group}
	}
	if own.Map.Version() > 0 {
		groups = own.Map.Count()
	}
	giveOwn := func(b Batch) error {
		b.Records = slices.DeleteFunc(b.Records, func(r wire.Record) bool { return !own.Serves(r.Commit, r.Credential, r.Topic) })
		return give(b)
	}
	log, floor := archivedLog{chainLog: chainLog{ctx, a, s.chain}, from: s.from}, keptThrough
	var losses []archived.Loss                                   // that were given up after this state
	if archive := state.Archiving(); len(archive.Proved()) > 0 { // the archive has all that lies above the floor
		first, err := log.Read(s.from, 1)
		if floor = min(floor, state.Floor()); err == nil {
			log.volumes, losses, err = a.ownVolumes(ctx, archive.Proved(), archive.Spent, &first[0], s.givenUp)
		}
		if err != nil {
			return 0, err
		}
	}
	if err := state.MakeHoles(losses); err != nil {
		return 0, err
	}
	teller, last := holeTeller{state.Holes(), giveOwn}, max(keptThrough, s.inherited)
	if err = EachKept(state, state.NewReader(log), 0, floor, prefix, teller.take); err == nil && floor < last {
		for batch, failure := range Records(state, log.entriesAfter(floor), prefix) {
			if err = failure; err == nil && batch.Entry.Last > floor && batch.Entry.Last <= last {
				err = teller.take(batch)
			}
			if err != nil || batch.Entry.Last > last {
				break
			}
		}
	}
	if err != nil {
		return groups, err
	}
	return groups, teller.tellBefore(last)
}

// EachKept gives the records of a prefix, after one commit number and through another, that were copied to later
// entries because they were unread. Each is a batch of its own. It passes over those in a hole of the reader's log.
func EachKept(state *broker.Broker, reader *logread.Reader, after, through wire.Commit, prefix string, take func(Batch) error) error {
	for _, parcel := range state.Keeping().Parcels {
		if parcel.Last <= after || parcel.First > through {
			continue
		}
		remains, err := reader.ParcelRemains([]logread.Parcel{parcel})
		for records := remains.Records; err == nil && len(records) > 0; {
			var r wire.Record
			records, err = r.NextStamped(records)
			if err == nil && after < r.Commit && r.Commit <= through && bytes.HasPrefix(r.Topic, []byte(prefix)) {
				err = take(Batch{Records: []wire.Record{r}}.completed(state, r.Commit))
			}
		}
		if err != nil && !errors.Is(err, vsr.ErrMissing) {
			return err
		}
	}
	return nil
}

// A chainLog is a logread.Log for reading parcels, which are found by their ops.
type chainLog struct {
	ctx     context.Context
	archive *Archive
	chain   *catalog.Chain
}

func (l chainLog) Read(op vsr.Op, _ int) ([]vsr.Entry, error) {
	for entries, err := range l.archive.EntriesThrough(l.ctx, l.chain, op, op) {
		return entries, err
	}
	return nil, errors.New("the backup ends before an entry that its checkpoint needs")
}

func (chainLog) Locate(wire.Commit) vsr.Op { return 0 }
