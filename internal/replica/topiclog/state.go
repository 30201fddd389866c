// Package topiclog is the part of the state machine that makes the log a store of messages: the topics, who has read
// them, and which records may therefore be deleted.
//
//   - A topic counts its records, and knows the commit numbers of its first retained one and its last (topics.go).
//   - A named position says how far a consumer or a gateway has read a prefix (positions.go, consumers.go). It may have
//     an MQTT filter (scopes.go), be divided into shares (shares.go), or belong to a Kafka consumer group (kafka.go).
//   - A hold keeps a prefix for a gateway that may follow it and has no position yet (follows.go).
//   - The sweep visits a few topics with each entry. It releases the records that every reader has passed, or that
//     a limit gives up, and raises the floor below which the log may be deleted (retention.go, release.go, kept.go).
//   - The ledger records what has been released, so that a reader can be told whether it lacks a record (ledger.go, losses.go).
//
// A State belongs to the goroutine that applies, except where a method says otherwise.
package topiclog

import (
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/lineage"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/offsets"
)

// A Host is what a State needs of the rest of the state machine.
type Host interface {
	// DiskFull reports whether the log has said that the disk budget is used up.
	DiskFull() bool
	// MinAge returns how old a record must be before it is released for having been read.
	MinAge() time.Duration
	// Archives reports whether the group has an archive that takes more of its log.
	Archives() bool
	// LocalFloor returns the commit number at or below which a replica's disk need have no entry.
	LocalFloor() wire.Commit
	// Ownership returns the group's place in the map of groups.
	Ownership() wire.Ownership
	// KeepsLogForSplit reports whether a split's child may yet need to copy the log.
	KeepsLogForSplit() bool
	// Credentials returns about how many credentials write to the group.
	Credentials() int
	// TopicsExplainedAtSplit returns how many topics the size of the fleet explained before the group last split.
	TopicsExplainedAtSplit() int
	// SenderMayBeRevoked reports whether the running command's credential was revoked later than its edge knew of.
	SenderMayBeRevoked() bool
	// EndsHold reports whether a gateway's certificate of some date is revoked, and no successor of it can be unknown.
	EndsHold(gateway string, issued uint64) bool
	// LacksSubscription reports whether a position is that of an MQTT subscription which the running command's credential lacks.
	LacksSubscription(position string) bool
	// GatewayAdvanced is told before a gateway's position advances. See wire.Position for unhanded.
	GatewayAdvanced(gateway string, over Scope, from, to wire.Commit, unhanded wire.Unhanded)
	// Discarded is told that an operator has given up a prefix's records through a commit number.
	Discarded(prefix string, through wire.Commit)
}

// State is the topics, their readers and their retention.
type State struct {
	entry    *apply.Entry
	limits   *limits.Table
	lineage  *lineage.Table
	host     Host
	scouting scouting

	mu sync.Mutex // guards consumers.holders, which other goroutines read

	topics    topics
	consumers consumers
	follows   follows
	changes   changes
	kafka     offsets.Table
	retention retention
	release   release
	discards  logread.Discards
	deletions []deletion
	asked     [][]flat.Ref // see VisitSoon; empty between entries
}

// New returns an empty State. It reads the limits and the lineage, and tells the lineage of deleted names.
// It closes latch before it adds or removes a topic, so another goroutine may use its Prefetcher inside that latch.
func New(entry *apply.Entry, l *limits.Table, past *lineage.Table, host Host, latch *flat.Latch) *State {
	st := &State{entry: entry, limits: l, lineage: past, host: host, scouting: scouting{latch: latch}}
	st.topics.scouting = &st.scouting
	return st
}

// Succeed gives a State that was loaded from a checkpoint the host and the latch of the one that it replaces.
func (st *State) Succeed(old *State) {
	st.host, st.scouting = old.host, old.scouting
	st.scouting.willRenumber()
}

// EnterFormat carries the state over to the entry's format from the one before.
func (st *State) EnterFormat() {
	switch st.entry.Format {
	case wire.Format2:
		st.beginReleasing()
	case wire.Format4:
		st.follows.beginAll(st.entry.Commit)
	case wire.Format5:
		if st.follows.told == Unsure {
			st.follows.told = RegisterMark{}
			st.lineage.AdoptOldRestore()
		}
		st.replaceWaivers()
		st.adoptFilters()
	case wire.Format6:
		st.withdrawUndatedAcceptances()
	default:
	}
}

// View returns the fields of a reader's view that say which records remain. Any goroutine may read the result.
func (st *State) View() logread.View {
	floor := &st.retention.floor
	v := logread.View{Floor: floor.commit, Released: floor.lastRecord, Gone: st.highestReleased(), Parcels: st.release.kept.parcels, Discards: st.discards}
	if l := st.release.ledger; l != nil {
		v.Ledger = l
	}
	return v
}

// Counts says how full the tables are.
type Counts struct {
	Topics, Positions, Holds int
	ExcessTopics             int // beyond what the size of the fleet explains
}

// Counts returns them in a few nanoseconds.
func (st *State) Counts() Counts {
	return Counts{Topics: st.topics.len(), Positions: st.consumers.len(), Holds: st.follows.len(), ExcessTopics: max(0, st.excessTopics())}
}

// Stats describes the state to an operator.
type Stats struct {
	FewMakeManyTopics      bool // and may soon be refused more, though the limit is far
	Register               RegisterMark
	RetainedAge            time.Duration // of the floor
	Pin                    Pin
	KeptRecords, KeptBytes int64 // in parcels
	TopicBytes             int64 // memory
}

// Stats returns them in about a microsecond.
func (st *State) Stats() Stats {
	return Stats{
		FewMakeManyTopics: st.fewMakeManyTopics(), Register: st.follows.told, RetainedAge: st.entry.Time - st.retention.floor.time, Pin: st.pin(),
		KeptRecords: st.release.kept.records, KeptBytes: st.release.kept.bytes, TopicBytes: st.topics.bytes() + st.release.ledger.bytes(),
	}
}
