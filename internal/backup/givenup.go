package backup

import (
	"cmp"
	"context"
	"iter"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A replay tells its reader of each span that an operator has given up, in a batch of its own, and can go on after it.

// A holeTeller puts those batches among the ones of a state's older records.
type holeTeller struct {
	holes logread.Holes
	give  func(Batch) error
}

// tellBefore tells of the holes that begin before a commit number.
func (h *holeTeller) tellBefore(commit wire.Commit) error {
	for ; len(h.holes) > 0 && h.holes[0].After < commit; h.holes = h.holes[1:] {
		if err := h.give(Batch{GivenUp: h.holes[0].Through}); err != nil {
			return err
		}
	}
	return nil
}

func (h *holeTeller) take(b Batch) error {
	if len(b.Records) == 0 {
		return nil
	} else if err := h.tellBefore(b.Records[0].Commit); err != nil {
		return err
	}
	return h.give(b)
}

// StandIn makes the entry that a salvage puts in the place of a lost one. Its body is one byte, and no command.
// That tells it from a primary's idle entries, since no other has a body and takes no commit number.
func StandIn(h vsr.Header) vsr.Entry {
	h.Kind, h.Numbers = vsr.KindBatch, 0
	return vsr.Seal(h, make([]byte, vsr.HeaderSize+1))
}

func standsIn(h *vsr.Header) bool { return h.Kind == vsr.KindBatch && h.Numbers == 0 && h.Length > 0 }

// A gapTeller puts such batches among a stretch's. It goes by the entries, since a later state may have forgotten a hole.
type gapTeller struct {
	possible bool // the stretch may have a gap, so that every entry must be seen
	group    int
	give     func(Batch) error

	previous   vsr.Header
	lost, told wire.Commit // where the last gap ends, and the last that it has told of or that is too old
}

// watchGaps returns one for a stretch, of which the state is.
func (a *Archive) watchGaps(ctx context.Context, s stretch, state *broker.Broker, givenUp bool, give func(Batch) error) (*gapTeller, error) {
	g, skips := &gapTeller{possible: givenUp, group: s.chain.Group, give: give, previous: vsr.Header{Op: s.from - 1}}, state.Skips()
	if len(skips) == 0 {
		return g, nil
	}
	for entries, err := range a.Entries(ctx, s.chain, max(s.from-1, s.chain.First)) {
		if err != nil && !IsDamage(err) {
			return nil, err
		}
		g.possible = g.possible || err != nil || entries[0].Last <= skips[len(skips)-1].From
		if err == nil && entries[0].Op < s.from {
			if g.previous = entries[0].Header; standsIn(&g.previous) { // the time may begin within the gap
				g.lost = g.previous.Last
			}
		}
		break
	}
	return g, nil
}

// pass takes the stretch's next entry. The first dated one after a gap shows whether the gap may reach into the replay's time.
func (g *gapTeller) pass(h *vsr.Header, dated, inTime bool) error {
	if h.Op > g.previous.Op+1 || standsIn(h) && h.Last > g.previous.Last {
		g.lost = h.First() - 1
	}
	if g.previous = *h; !dated {
		return nil
	} else if !inTime {
		g.told = max(g.told, g.lost)
	}
	return g.tell(g.lost)
}

// tell tells once of the gap that ends at a commit number.
func (g *gapTeller) tell(end wire.Commit) error {
	if !g.possible || end <= g.told {
		return nil
	}
	g.told = end
	return g.give(Batch{Group: g.group, GivenUp: end})
}

// entriesPast is Entries, but leaves out those that are given up and that the chain has lost. It gives no entry after an error.
func (a *Archive) entriesPast(ctx context.Context, chain *catalog.Chain, next vsr.Op, givenUp archived.Claims) iter.Seq2[[]vsr.Entry, error] {
	return func(yield func([]vsr.Entry, error) bool) {
		var damage error
		for entries, err := range a.Entries(ctx, chain, next) {
			if IsDamage(err) {
				damage = cmp.Or(damage, err)
				continue
			}
			if err == nil && damage != nil {
				lost := archived.Claims{{Group: chain.Group, First: next, Last: entries[0].Op - 1}}
				intact, found := a.fromVolumes(ctx, chain, lost.Without(givenUp...))
				if entries, err = append(intact, entries...), damage; found && len(lost.Within(givenUp...)) > 0 {
					err, damage = nil, nil
				}
			}
			if err != nil {
				yield(nil, err)
				return
			} else if next = entries[len(entries)-1].Op + 1; !yield(entries, nil) {
				return
			}
		}
		if damage != nil {
			yield(nil, damage)
		}
	}
}

// fromVolumes reads the sound blocks of a chain's damaged pieces, and reports whether those have all of some entries.
func (a *Archive) fromVolumes(ctx context.Context, chain *catalog.Chain, wanted archived.Claims) (all []vsr.Entry, found bool) {
	source := &storeSource{ctx: ctx, archive: a}
	for _, rest := range wanted {
		folder, after := catalog.ObjectsFrom(catalog.VolumePrefix, chain.Number, rest.First)
		for name, err := range a.Store.List(ctx, folder, after) {
			head, _ := catalog.ParsePiece(name)
			if err != nil || rest.First > rest.Last {
				break
			} else if head.First > rest.First || head.Last < rest.First {
				continue
			}
			label, err := a.wholeLabel(source, name, nil)
			for err == nil && rest.First <= min(rest.Last, head.Last) {
				var entries []vsr.Entry
				if entries, err = volume.ReadFrom(source, &label, rest.First, maxRange); err == nil {
					entries = entries[:min(len(entries), int(rest.Last-rest.First+1))]
					all, rest.First = append(all, entries...), rest.First+vsr.Op(len(entries))
				}
			}
		}
		if rest.First <= rest.Last {
			return nil, false
		}
	}
	return all, true
}
