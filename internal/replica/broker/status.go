package broker

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// Admission is what the primary needs after every entry to admit work.
type Admission struct {
	Format     wire.Format
	Configured bool // limits have been committed
	Limits     Limits
	Room       session.Room // grant Available - Reserved as credits, and Reserved as priority credits
	Sessions   int
	Protected  int // receipts, which hold off their own credentials for a time
	Pressure   bool
	Full       bool // as last committed by AppendFull
}

// Admission returns the state that governs admission, in a few nanoseconds.
func (b *Broker) Admission() Admission {
	return Admission{
		Format: b.entry.Format, Configured: b.limits.Configured(), Limits: b.limits.Current(), Room: b.table.Room(), Sessions: b.table.Len(),
		Protected: b.table.Protected(), Pressure: b.table.Pressure(), Full: b.table.Frozen(),
	}
}

// Stats describes the state to an operator. All but the memory figures and the
// table's count of lapsed sessions are the same on every replica.
type Stats struct {
	Format wire.Format
	Op     vsr.Op
	Commit wire.Commit
	Time   time.Duration
	Digest uint64
	Limits Limits
	Full   bool
	Table  session.Stats // Table.Counts.Applied is the number of records ever written

	Tables            capacity.Gauges
	FewMakeManyTopics bool // and may soon be refused more, though the limit is far
	Topics            int
	Consumers         int
	Revocations       int
	MQTTSessions      int
	Register          RegisterMark

	Floor                  wire.Commit
	RetainedBytes          int64         // of entries above the floor
	RetainedAge            time.Duration // of the floor
	Pin                    Pin
	KeptRecords, KeptBytes int64 // in parcels

	PendingBytes int    // verdicts that the log does not carry yet
	Mismatches   uint64 // verdicts commands that differed from this replica's verdicts
	Malformed    uint64 // logged commands that could not be decoded

	TopicBytes int64 // memory
}

// Stats returns the state's figures, in about a microsecond.
func (b *Broker) Stats() Stats {
	table, topics, counts := b.table.Stats(), b.topicLog.Stats(), b.topicLog.Counts()
	table.Counts.Applied += b.mqtt.Records()
	return Stats{
		Format: b.entry.Format, Op: b.entry.Op, Commit: b.entry.Commit, Time: b.entry.Time, Digest: b.Digest(), Limits: b.limits.Current(),
		Full: b.table.Frozen(), Table: table, Tables: gaugesOf(b, b.tags.Len()), FewMakeManyTopics: topics.FewMakeManyTopics, MQTTSessions: b.mqtt.Len(),
		Topics: counts.Topics, Consumers: counts.Positions, Revocations: b.revocations.Len(), Register: topics.Register,
		Floor: b.Floor(), RetainedBytes: int64(b.topicLog.RetainedBytes()), RetainedAge: topics.RetainedAge, Pin: topics.Pin,
		KeptRecords: topics.KeptRecords, KeptBytes: topics.KeptBytes,
		PendingBytes: len(b.pending.items), Mismatches: b.mismatches, Malformed: b.entry.Malformed,
		TopicBytes: topics.TopicBytes,
	}
}

// A Credential is all that the state holds about one name.
type Credential struct {
	session.Record
	Commit        wire.Commit // the state's
	LastTag       wire.LastTag
	RevokedBefore uint64 // Unix nanoseconds; 0 if never revoked
	MQTT          bool   // some MQTT session of it is remembered
}

// Inspect returns what is known of the credential called name.
func (b *Broker) Inspect(name string) Credential {
	key := wire.KeyOf(name)
	return Credential{
		Record: b.table.Inspect(key), Commit: b.entry.Commit, LastTag: b.tags.Last(sessions{b}, &key), RevokedBefore: b.revocations.Before(&key), MQTT: b.mqtt.Remembers(&key),
	}
}
