package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A backup can have records that are older than its copy of the log which stored them. They were unread, so
// the group has kept them in later entries, or a split's child has not deleted its parent's entries.

// replayOlder gives those that come before each group's first stretch.
func (a *Archive) replayOlder(ctx context.Context, all *catalog.Catalog, stretches []stretch, prefix string, until time.Time, take func(Batch) error) error {
	firsts := slices.CompactFunc(slices.Clone(stretches), func(a, b stretch) bool { return a.chain.Group == b.chain.Group })
	begins := map[int]wire.Commit{} // by group, the number from which its stretches give every record
	known := map[int]int{}          // by group, how many groups there were when its copy began
	for _, s := range firsts {
		group := s.chain.Group
		if s.from <= 1 && s.inherited == 0 {
			continue
		}
		first, err := chainLog{ctx, a, s.chain}.Read(s.from, 1)
		if err != nil {
			return err
		}
		begins[group] = first[0].First()
		split := all.Map.SplitOf(group)
		fromParent := split != nil && known[split.Parent] <= group // the parent's copy is from before the split, and gives all that it inherited
		if fromParent && begins[group] <= s.inherited+1 {
			continue
		}
		give := func(b Batch) error {
			b.Records = slices.DeleteFunc(b.Records, func(r wire.Record) bool {
				return r.Commit >= begins[all.Map.Writer(group, r.Commit)] || fromParent && r.Commit <= s.inherited || !until.IsZero() && r.Time >= until.UnixNano()
			})
			if len(b.Records) == 0 {
				return nil
			}
			b.Group = all.Map.Writer(group, b.Records[0].Commit) // a record keeps the group that stored it
			return take(b)
		}
		if known[group], err = a.replayHeld(ctx, all.Map, s, begins[group]-1, prefix, give); err != nil {
			return err
		}
	}
	return nil
}

// replayHeld gives the records that a group had kept through a commit number when its copy began, and then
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
	err = EachKept(state, state.NewReader(chainLog{ctx, a, s.chain}), 0, keptThrough, prefix, giveOwn)
	if err != nil || keptThrough >= s.inherited {
		return groups, err
	}
	for batch, err := range Records(state, a.Entries(ctx, s.chain, s.from), prefix) {
		if err != nil || batch.Entry.Last > s.inherited {
			return groups, err
		}
		if err := giveOwn(batch); err != nil {
			return groups, err
		}
	}
	return groups, nil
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
