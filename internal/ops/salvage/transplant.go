package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const chunkBytes = 4 << 20

// Transplant copies the checkpoint and the retained log, byte for byte, and adds the seam.
// It first applies the log, to learn what is retained. If some of that is missing, it builds a [bridge] or a [patch].
func Transplant(source *store.Store, found vsr.Recovered, target *store.Store, seam Seam) (_ Report, err error) {
	state, base := broker.New(), found.Checkpoint.Op
	var saved bytes.Buffer
	if base > 0 {
		err = source.ReadCheckpoint(func(r io.Reader) (err error) {
			if _, err = saved.ReadFrom(r); err == nil {
				state, _, err = replica.LoadSnapshot(bytes.NewReader(saved.Bytes()))
			}
			return err
		})
	}
	if err == nil {
		seam.shared, found.Head, err = applyLog(source, found, state, seam)
	}
	if err != nil {
		return Report{}, err
	}
	hole, above, err := lastHole(source, found.Checkpoint, state.Skips())
	if err == nil && needsPatch(state, hole, above) {
		seam.patch = &patch{state: state, seam: &seam}
		if seam.patch.survivor, err = newRemnant(source, nil, hole, above, state.Skips()); err == nil {
			found.Head, err = seam.patch.write(target, found.Head)
		}
		// The volumes that await their proof have the entries as they were.
		source, found.Checkpoint, found.Damaged, seam.relist = target, found.Head, true, state.Archiving().Drops("")
	} else if err == nil {
		if base > 0 {
			err = target.StartAt(found.Checkpoint, &saved)
		}
		if err == nil {
			err = scan(source, base+1, found.Head.Op, target.Append)
		}
	}
	if err != nil {
		return Report{}, err
	}
	return graft(source, found, target, state, seam)
}

// graft adds the seam to a target that has the source's checkpoint and all later entries, which the state has applied.
// The two stores may be one.
func graft(source *store.Store, found vsr.Recovered, target *store.Store, state *broker.Broker, seam Seam) (Report, error) {
	base, shared := found.Checkpoint.Op, seam.shared
	if later := state.Splits().Map; later.Version() > seam.Map.Version() {
		return Report{}, LaterMapError{later}
	}
	// A log that ends at a split's last shared number may be either side's, since a child's first entry has no number.
	if own, last := state.Splits(), found.Head.Last; own.Map != nil && own.Group != seam.Map.Writer(seam.Group, last) && own.Group != seam.Map.Writer(seam.Group, last+1) {
		return Report{}, otherGroupError(own.Group, seam.Group)
	}
	if state.Lineups().Current.Number > seam.Lineup {
		return Report{}, laterLineupError(state.Lineups().Current.Number)
	}
	if seam.Lineup > 0 {
		found.Meta.Replicas = seam.Replicas // the survivor may be of an earlier lineup
	}

	stats, keep, local := state.Stats(), base+1, state.LocalFloor()
	hole, above, err := lastHole(source, found.Checkpoint, state.Skips())
	if err != nil {
		return Report{}, err
	}
	if local == 0 || local < found.Checkpoint.Last {
		if keep = hole + 1; local > 0 { // until then a replica needs even the entries that have no numbers
			keep = max(keep, source.Locate(local+1))
		}
	}
	if source != target {
		if err := scan(source, keep, base, target.Fill); err != nil {
			return Report{}, err
		}
	}
	rolledBack := slices.DeleteFunc(slices.Clone(state.Skips()), func(s wire.Skip) bool { return s.To <= state.Lineage().History.Began })
	seam.lacking = broker.LackingNames(seam.Group, namesOf(state), seam.names(shared, rolledBack))
	known, err := state.Shared().Directory.With(seam.Facts...)
	if err != nil {
		return Report{}, err
	}
	seam.Facts = append(slices.Clip(seam.Facts), seam.retirements(known)...)
	if seam.Group == 0 { // which alone decides facts
		seam.Facts = append(slices.Clip(seam.Facts), known.NextEra(len(seam.Earlier)))
	}
	// A replica need not keep an entry that only skips numbers. Until its floor has moved, it needs every entry.
	crosses := hole > 0 && (above.last > state.Spent() || local == 0)
	if needsPatch(state, hole, above) { // a standby's replica, which has yet to mend its copy from the backup
		return Report{}, ErrHoleAboveArchive
	}
	if lineups := state.Lineups(); (crosses || seam.patch != nil) && lineups.Branched() {
		seam.settles = lineups.Next.Number
	} else if lineups.Next.Splits && !lineups.Branched() && state.Splits().Map.Version() == seam.Map.Version() {
		seam.callsOff = max(seam.callsOff, lineups.Next.Number)
	}
	if lineups, splits := state.Lineups(), state.Splits(); seam.Group != 0 && splits.Newborn(&lineups) == seam.Group && lineups.Branch.Op == found.Head.Op {
		seam.enters = lineups.Next.Number
	}
	seam.lockArchive(state)
	seam.doubts = state.DoubtPermits()
	due, later := seam.due(found.Head, state.Lead())
	added := seam.entries(found.Head, replica.SkipInSalvage(found.Head, seam.Seen, seam.clock(found.Head, state.Lead()), state.Timing().Skipped, seam.Random), state.Timing(), due)
	head := added[len(added)-1].Header
	var bridge *bridge
	if crosses {
		log, err := newRemnant(source, target, hole, above, state.Skips())
		if err != nil {
			return Report{}, err
		}
		bridge = newBridge(log, state, head)
	}
	wills := willsOf(state)
	err = checkRevoked(state, added, due)
	if own := state.Splits(); own.Map != nil && own.Group != seam.Group { // its checkpoint is from after the fork
		err = otherGroupError(own.Group, seam.Group)
	}
	if err == nil {
		err = target.Append(added)
	}
	if err != nil {
		return Report{}, err
	}
	skips := state.Skips()
	var holes *Holes
	if bridge != nil {
		holes, err = bridge.cross()
		head = bridge.head
	} else if seam.patch != nil {
		holes, err = seam.patch.finish(target, head)
	}
	if err != nil {
		return Report{}, err
	}
	limits, born := state.Stats().Limits, seam.Map.SplitOf(seam.Group)
	var switched wire.Format
	if head.Format > found.Head.Format {
		switched = wire.Format(head.Format)
	}
	return Report{
		SwitchedTo: switched, SplitCalledOff: seam.callsOff != 0, BeforeSplit: born != nil && found.Head.Last < born.At,
		EarlierThrough: seam.earlierThrough(skips, uint64(shared)), Began: uint64(skips[len(skips)-1].To),
		Floor: uint64(stats.Floor), Through: uint64(shared), Last: uint64(found.Head.Last), Shared: state.Views().Place(shared),
		Resumes: uint64(head.Last), Holes: holes, Damaged: found.Damaged || !found.Meta.Whole || holes != nil,
		Retention: admin.Retention{MaxAgeMS: limits.MaxAge.Milliseconds(), MaxBytes: limits.MaxBytes, MinAgeMS: state.Shared().MinAge().Milliseconds(), Archive: state.Archiving().Store},
		Archive:   SharedArchives(state.Archiving().List), LockedOut: seam.lockedOut(state.Archiving().List),
		Topics: stats.Topics, Consumers: stats.Consumers, Sessions: stats.Table.Sessions, wills: wills, callsOff: seam.callsOff, logged: known.Facts(),
		Revocations: len(seam.Revocations) - len(later), Postponed: later, inForce: state.Revocations().Settled(), Head: head, rolledBack: rolledBack,
	}, target.SaveMeta(vsr.Meta{View: head.View, Keep: keep, Whole: true, Replicas: found.Meta.Replicas})
}

// applyLog applies the entries after the checkpoint. It returns the last of them, and the last commit number that both histories share.
//
// The survivor does not know whether its last entries were committed. They may have been acknowledged, so they are
// kept. A later primary may also have given their numbers to other records, so the histories share only those before.
// A split among them is kept only if the new cluster's map confirms it, since it would give gateways to a group that may never have begun.
func applyLog(source *store.Store, found vsr.Recovered, state *broker.Broker, seam Seam) (shared wire.Commit, last vsr.Header, err error) {
	shared, last = found.Checkpoint.Last, found.Checkpoint
	err = scan(source, found.Checkpoint.Op+1, found.Head.Op, func(entries []vsr.Entry) error {
		for _, e := range entries {
			followsFork := e.View.Lineup() < state.Lineups().Current.Number // so nobody has applied it
			if followsFork || e.Last == found.Head.Last && seam.leavesAtFork(state, &e) || e.Op > found.Head.Commit && state.WouldSplit(&e) && !seam.confirms(state, e.Last) {
				return errLogEnds
			}
			if state.Apply(e, nil); e.Op <= found.Head.Commit {
				shared = e.Last
			}
			last = e.Header
		}
		return nil
	})
	if errors.Is(err, errLogEnds) {
		err = nil
	}
	return shared, last, err
}

func otherGroupError(is, wanted int) error {
	return fmt.Errorf("the data is of group %d, and not of group %d", is, wanted)
}

// leavesAtFork reports whether an entry without commit numbers follows a split's fork, on the other side than the seam's group.
func (s Seam) leavesAtFork(state *broker.Broker, e *vsr.Entry) bool {
	lineups, splits := state.Lineups(), state.Splits()
	if _, at := state.Applied(); !lineups.Branched() || lineups.Branch.Op+1 != e.Op || e.Last != at {
		return false
	}
	ofChild := e.View.Lineup() == lineups.Next.Number
	return ofChild != (s.Map.Writer(s.Group, e.Last+1) == splits.Newborn(&lineups))
}

// errLogEnds stops a scan.
var errLogEnds = errors.New("no later entry is wanted")

// A LaterMapError says that the data, or a names.bin, has a committed split, which the cluster's folder and its running nodes do not know of.
type LaterMapError struct{ Map *wire.Map }

func (e LaterMapError) Error() string {
	return fmt.Sprintf("the data is of a cluster that has been split into %d groups", e.Map.Count())
}

// A laterLineupError says that the data is of a later lineup than the cluster's folder knows of. A log never returns
// to an earlier one, and that one may have another size, so the successor takes the number after it.
type laterLineupError vsr.Lineup

func (e laterLineupError) Error() string { return fmt.Sprintf("the data is of lineup %d", uint16(e)) }

// checkRevoked applies the seam, and fails unless it has put each of these revocations in force.
func checkRevoked(state *broker.Broker, seam []vsr.Entry, revocations []registry.Revocation) error {
	for _, e := range seam {
		state.Apply(e, nil)
	}
	for _, r := range revocations {
		if state.RevokedBefore(wire.KeyOf(r.Name), time.Time{}) < r.IssuedBefore {
			return errors.Join(fmt.Errorf("the new cluster would not take the revocation of %q", r.Name), state.Err())
		}
	}
	return nil
}

// scan passes the entries from first through last to use, a chunk at a time.
func scan(source *store.Store, first, last vsr.Op, use func([]vsr.Entry) error) error {
	for first <= last {
		entries, err := source.Read(first, chunkBytes)
		if err != nil {
			return err
		}
		entries = entries[:min(len(entries), int(last-first+1))]
		if err := use(entries); err != nil {
			return err
		}
		first += vsr.Op(len(entries))
	}
	return nil
}
