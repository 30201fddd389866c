package replicaserver

import (
	"context"
	"fmt"
	"sync/atomic"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/views"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func (b backend) Status(context.Context) (admin.Status, error) {
	if b.Opening() {
		return b.openingStatus(), nil
	}
	var stats broker.Stats
	var shared broker.Shared
	var forgetful *admin.ForgetfulMQTT
	var viewTable views.Table
	node, err := b.query(func(state *broker.Broker) {
		viewTable = state.Views()
		stats, shared, forgetful = state.Stats(), state.Shared(), forgetfulMQTT(state)
	})
	if err != nil {
		return admin.Status{}, err
	}
	limits, table := stats.Limits, stats.Table
	s := admin.Status{
		Index: b.config.Index, Status: stateOf(&node), View: uint64(node.View), IsPrimary: node.IsPrimary,
		Format: int(stats.Format), FormatAwaits: node.FormatAwaits, OldEdgeLinks: node.OldEdgeLinks, AwaitsGroups: node.AwaitsGroups, LatestFormat: int(wire.LatestFormat),
		Run: admin.FormatRun(node.Run), LastNumber: uint64(node.LastNumber), SetAside: node.SetAside,
		Whole: node.Whole, UncheckedBytes: node.Unchecked, WaitingFor: node.Waiting, Waiting: node.Reason,
		Commit: uint64(stats.Commit), Op: uint64(node.Head), Checkpoint: uint64(node.Checkpoint),
		Synced: new(uint64(node.Synced)), WritingMS: node.Writing.Milliseconds(), Listen: b.config.Listen,
		Yielded: table.Yielded, Lapsed: table.Lapsed,
		Sessions: table.Sessions, SessionBytes: table.TableBytes, Receipts: table.Receipts, ReceiptBytes: table.ReceiptBytes,
		Topics: stats.Topics, Consumers: stats.Consumers, Revocations: stats.Revocations, Edges: node.Edges,
		Limits:    admin.Limits{Sessions: limits.Sessions, LeaseMS: limits.Lease.Milliseconds(), Receipts: limits.Receipts, Topics: limits.Topics},
		Retention: admin.Retention{MaxAgeMS: limits.MaxAge.Milliseconds(), MaxBytes: limits.MaxBytes, MinAgeMS: shared.MinAge().Milliseconds()},
		Log: admin.Log{
			Floor: uint64(stats.Floor), Bytes: node.DiskUsed, Budget: int64(b.config.DiskBudget), Full: stats.Full || node.DiskFull || node.Refusing,
			FullBecause: string(node.Room.Shortage), CheckpointBytes: node.Room.Checkpoints, FreeBytes: node.Room.Free,
			Capacity: node.Room.Space.Capacity, OfFileSystem: node.Room.Space.OfFileSystem,
			KeptRecords: stats.KeptRecords, KeptBytes: stats.KeptBytes, KeptLimit: replica.KeptLimit(int64(b.config.DiskBudget)), KeptFull: node.KeptFull,
		},
		Counters: admin.Counters{
			Writes: table.Counts.Applied, Duplicates: table.Counts.Repeated, Registrations: table.Counts.Registered,
			Refusals: table.Counts.Deferred, Evictions: table.Counts.Evicted, ViewChanges: node.Work.Views,
			Yields: table.Counts.Yielded, Slotless: table.Counts.Passed,
			Entries: node.Work.Entries, BatchesShed: node.Work.Shed, MessagesDropped: b.dropped.Load(),
			ReadErrors: b.store.ReadErrors(), Repairs: node.Repairs, Transfers: node.Transfers, KeptCopied: node.Work.KeptCopied,
			LateEntries: node.Resends, Detours: node.Detours, GaveWay: node.Health.GaveWay,
			Outlines: node.Outlines, WrongCopies: node.WrongCopies, Fences: node.Fences, MemoryPutBack: node.Forgotten,
			YieldedMS: uint64(node.Health.Yielded.Milliseconds()),
		},
	}
	if s.Status != admin.Normal {
		s.Hinderers, s.Damaged, s.Joiners = node.Hinderers.List(), node.Damaged, node.Joiners.List()
	}
	if stats.Full && !node.DiskFull && node.Room.Shortage != budget.CheckpointShortage {
		s.Log.FullBecause = admin.FullElsewhere
	}
	s.Log.Refused, s.Log.Holders = refusals(&node)
	if !node.Room.Beyond {
		s.Log.PinnedByConsumer, s.Log.PinnedByTopic = stats.Pin.Consumer, stats.Pin.Topic
		s.Log.PinnedByFollowed = stats.Pin.Followed
	}
	b.enter(func() { s.RevocationsUnsaved = b.revocations.saved.Load() < uint64(b.node.Revocations().Last()) })
	s.SaveErrors = saveErrors(&b.revocations.failure, &b.names.failure)
	b.describeCopies(&s)
	s.ForgetfulMQTT, s.Capacity = forgetful, b.describeCapacity(&stats)
	s.MovePlans = host(b).movePlans(shared.Directory)
	s.Moves = b.book.Moves() // after the plans, so that a move which ends meanwhile is in one of the two
	s.ShutOut = b.shutOut()
	s.Register = registry.RegisterMark(stats.Register)
	describeHistory(&s, &node, viewTable)
	s.Salvaged, _ = b.salvaged.Encode()
	s.OfEarlierStay = s.OnCopy && b.past.earlier
	b.describeLineups(&s)
	b.describeBackups(&s)
	b.describeArchive(&s)
	b.enter(func() { s.Healing, s.Rebuilds = b.healer.core.Status(), b.healer.core.Counts() })
	s.Margin = &node.Health.Margin
	if short := node.Health.Shortage; short != nil {
		s.Shortage = &admin.Shortage{Of: short.Of, SinceMS: short.Since.Milliseconds(), WaitMS: short.Wait.Milliseconds()}
	}
	for i, own := range node.Health.Verdicts {
		standing := admin.Standing{LagMS: own.Lag.Milliseconds(), Trouble: own.Trouble, Degraded: own.Degraded, NoRoom: own.NoRoom, DiskFull: own.Full, Starved: own.Starved, LatelySlow: own.Ailed}
		standing.Excused, standing.AwayMS = node.Excused.Has(i), node.Peers[i].Away.Milliseconds()
		if own.Degraded && own.CatchUp >= 0 {
			standing.CatchUpMS = new(own.CatchUp.Milliseconds())
		}
		s.Standings = append(s.Standings, standing)
	}
	if clock := b.clocks.status.Load(); clock != nil {
		s.Clock = *clock
	}
	if node.Digest != 0 {
		s.Digest = fmt.Sprintf("%016x", node.Digest)
	}
	return s, nil
}

// A saveFailure is the outcome of the last attempt to save a file.
type saveFailure struct{ last atomic.Pointer[error] }

func (f *saveFailure) note(err error) { f.last.Store(&err) }

func saveErrors(files ...*saveFailure) (texts []string) {
	for _, f := range files {
		if err := f.last.Load(); err != nil && *err != nil {
			texts = append(texts, (*err).Error())
		}
	}
	return texts
}

func refusals(node *replica.Status) (refused string, holders []admin.LogHolder) {
	for _, h := range node.Holders {
		holders = append(holders, admin.LogHolder(h))
	}
	switch {
	case node.PriorityRefused:
		refused = admin.RefusedAll
	case node.OthersRefused:
		refused = admin.RefusedOrdinary
	case node.Refusing:
		refused = admin.RefusedHolders
	}
	return refused, holders
}

func stateOf(node *replica.Status) string {
	switch {
	case node.State == vsr.StateNormal && len(node.Waiting) == 0 && (node.Serving || node.PutBack.Seen != 0):
		return admin.Normal
	case node.State == vsr.StateViewChange:
		return admin.ViewChange
	case len(node.Waiting) > 0:
		return admin.ColdStart
	default:
		return admin.Recovering
	}
}

func forgetfulMQTT(state *broker.Broker) *admin.ForgetfulMQTT {
	const named = 5
	count, fullest := state.ForgetfulClients(named)
	if count == 0 {
		return nil
	}
	found := &admin.ForgetfulMQTT{Count: count}
	for _, c := range fullest {
		found.Fullest = append(found.Fullest, admin.MQTTClient(c))
	}
	return found
}
