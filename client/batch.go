package client

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Record is one write that took effect.
type Record struct {
	// Commit, View and [Batch.Group] identify the record, and a restore or a salvage changes none of them. Two
	// histories may give one commit number to different records, but not in one view. View is 0 if it is
	// not known: before cluster format 5, and after at least 8,192 later changes of primary.
	Commit, View uint64
	Topic        string
	Offset       uint64
	Credential   string
	Session      uint64
	Request      uint64
	Payload      []byte
	// Time is when the cluster logged it, to the millisecond. It falls from one record
	// to the next only when most replicas' clocks are set back. It is zero for a record
	// from before cluster format 2.
	Time time.Time
	// Tag is the [Write.Tag].
	Tag uint64
	// Headers are the [Write.Headers].
	Headers []Header
	// Expires is the [Write.Expires] by the cluster's calendar, as Time is, or zero. Do not compare it with
	// this machine's clock, which may be wrong: use [Record.Stale].
	Expires time.Time
	// Expired says that it had expired when [Consumer.Next] returned.
	Expired bool
	// Cancelled marks the notice of a [Command] that was called off, or is not for this gateway. Expired is set too.
	Cancelled bool
	// StaleAt is when it expires by this machine's clocks, or a little earlier. It is zero if Expires is.
	StaleAt time.Time

	life life
}

// A life is what a consumer knows of the expiry of a record that it has handed over.
type life struct {
	consumer *Consumer
	ends     time.Duration // on the consumer's clock
	command  wire.Commit   // the record's number, if it is a fleet command for this gateway
}

// over reports whether the record has expired. If so, its program is about to pass it over, and the cluster must hear of that.
func (l life) over() bool {
	c := l.consumer
	c.mu.Lock()
	defer c.mu.Unlock()
	over := c.now() >= l.ends
	if over && l.command != 0 {
		c.merge.Core(0).Lapsed(l.command)
	}
	return over
}

// Stale reports whether the record has expired by now. A device that takes time over its commands asks just before it acts on each.
// Once it has reported that of a [Command], a commit no longer makes the command count as delivered.
func (r *Record) Stale() bool {
	if r.life.consumer != nil {
		return r.Expired || r.life.over()
	}
	now := time.Now()
	// Only the wall clock counts a suspend, and only the monotonic one is never set back.
	return r.Expired || !r.StaleAt.IsZero() && (!now.Before(r.StaleAt) || !now.Round(0).Before(r.StaleAt))
}

// A Batch is a run of one group's records in commit order. Its slices, payloads included,
// are valid until the next call of [Consumer.Next].
type Batch struct {
	Records []Record
	// Expired holds a notice for each command that a gateway was not given because it had expired: the record
	// without its payload. Through and Cursor pass those too. Any other consumer gets expired records whole, in Records.
	Expired []Record
	// Group is the group that stored the records, and Groups how many there are.
	// Commit numbers and offsets count within a group.
	Group, Groups int
	// ServedBy is the group that was read, and that Through is of. It differs from Group for records from before a
	// split whose gateways have moved. So commit numbers rise from batch to batch for one ServedBy, but not always for one Group.
	ServedBy int
	// Cursor is the place after this batch. It holds Cluster, and every group's Through.
	Cursor Cursor
	// Through is the position after this batch: no matching record at or below
	// it remains to be read.
	Through uint64
	// Cluster identifies the cluster in which Through has its meaning.
	Cluster string
	// CaughtUp reports that Through is the end of the log, as a quorum has just
	// confirmed. Every write acknowledged before the first Next is at or below it.
	// With several groups it speaks of Cursor: each has confirmed its end since the last
	// batch that said so. Awaited lists those that have yet to.
	CaughtUp bool
	Awaited  []int
	// Released says that the consumer has passed over records of the prefix that are gone: they went before it
	// began at the oldest retained record, or [ConsumerConfig.SkipReleased] has skipped them. For a gateway, they may be commands that a restore has cancelled or withheld.
	// With MayHaveMissed, the cluster cannot tell whether any of them was for this consumer.
	Released, MayHaveMissed bool
	// Rewound tells a consumer that goes by its name that the cluster was restored or
	// salvaged, and has lost its position. It has gone back to the one that the cluster
	// has for that name, so records may repeat, and some that it has read may be gone.
	Rewound bool
	// Hint is advice for a person, if the prefix has matched nothing and looks mistaken.
	Hint string

	accepted wire.Commit // see wire.Delivery
}

// A taking is the moment at which a consumer took an answer for its program.
type taking struct {
	consumer   *Consumer
	wall       time.Time
	steady     time.Duration // the same on the consumer's clock
	sinceFetch time.Duration
}

// decodeRecords allocates once, unless there are headers or notices: all topics and names share one string.
func decodeRecords(records []Record, m *wire.Delivery, taken taking) (_, notices []Record, err error) {
	var names strings.Builder
	names.Grow(min(int(m.Count)*32, len(m.Data)))
	intern := func(b []byte) string {
		names.Write(b)
		return names.String()[names.Len()-len(b):]
	}
	var r wire.Record
	records = slices.Grow(records, min(int(m.Count), len(m.Data)/r.StampedSize()))
	var stamp int64
	var at time.Time
	for data := m.Data; len(data) > 0; {
		if data, err = r.NextStamped(data); err != nil {
			return nil, nil, err
		}
		if r.Time != stamp {
			stamp, at = r.Time, time.Unix(0, r.Time)
		}
		records = append(records, Record{
			Commit: uint64(r.Commit), View: uint64(m.RecordsView()), Topic: intern(r.Topic), Offset: r.Offset, Credential: intern(r.Credential),
			Session: uint64(r.Session), Request: uint64(r.Request), Payload: r.Payload, Time: at, Tag: r.Tag,
		})
		if !r.HasExtras() {
			continue
		}
		last := &records[len(records)-1]
		last.Headers = decodeHeaders(r.Headers)
		if left := r.Age(taken.sinceFetch); r.Expires != 0 {
			last.Expires, last.StaleAt, last.Expired, last.Payload = time.UnixMilli(r.Expires), taken.wall.Add(left), r.Expired, r.Payload
			last.life = life{consumer: taken.consumer, ends: taken.steady + min(left, math.MaxInt64-taken.steady)}
			if r.IsPermittedCommand() {
				last.life.command = r.Commit
			}
		}
		if last.Cancelled = r.Cancelled; r.Withheld() {
			records, notices = records[:len(records)-1], append(notices, *last)
		}
	}
	if count := len(records) + len(notices); count != int(m.Count) {
		return nil, nil, fmt.Errorf("%w: %d records where %d were announced", wire.ErrMalformed, count, m.Count)
	}
	return records, notices, nil
}
