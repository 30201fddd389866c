// Package limits has the cluster's limits on its tables and its retention, and the rules by which operators and the primary change them.
package limits

import (
	"fmt"
	"math"
	"time"

	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/session"
)

// MaxTopics is the largest Limits.Topics.
const MaxTopics = capacity.MaxTopics

// MaxBeforeFormat5 was the largest Limits.Receipts and Limits.Topics until format 5.
const MaxBeforeFormat5 = 1 << 24

// defaultTopics1 was the default of Limits.Topics in format 1.
const defaultTopics1 = 1 << 20

// Limits are replicated state, and an operator can change them.
type Limits struct {
	Sessions int           // slots in the client table
	Lease    time.Duration // how long a silent session is safe from eviction
	Receipts int           // credentials whose ended sessions are remembered
	Topics   int           // a write that would make one more is refused; see also topiclog.FirstTopics

	// KeepBytes of the newest log stay readable even when every named
	// consumer has read them, unless the disk is full. It should be well below
	// the disk budget.
	KeepBytes int64
	// MaxAge and MaxBytes, if not 0, release records that nobody has read.
	// Age is log time, which stands still while the cluster is down.
	MaxAge   time.Duration
	MaxBytes int64
}

// Default returns the limits before the first Configure command.
func Default() Limits {
	l := session.DefaultLimits()
	return Limits{Sessions: l.Slots, Lease: l.Lease, Receipts: l.Receipts, Topics: capacity.Defaults()[capacity.Topics], KeepBytes: 1 << 30}
}

// ClientTable returns the limits that concern the client table.
func (l Limits) ClientTable() session.Limits {
	return session.Limits{Slots: l.Sessions, Lease: l.Lease, Receipts: l.Receipts}
}

// Validate names the first limit that is out of range.
func (l Limits) Validate() error {
	switch {
	case l.Topics < 1 || l.Topics > MaxTopics:
		return fmt.Errorf("the topic limit must be from 1 to %d, not %d", MaxTopics, l.Topics)
	case l.MaxAge < 0:
		return fmt.Errorf("the retention age must not be negative, and is %v", l.MaxAge)
	case l.KeepBytes < 0 || l.MaxBytes < 0:
		return fmt.Errorf("a retention size must not be negative, and is %d", min(l.KeepBytes, l.MaxBytes))
	}
	return l.ClientTable().Validate()
}

// Fields selects some of the Limits.
type Fields uint8

// One bit for each field of Limits, in order.
const (
	FieldSessions Fields = 1 << iota
	FieldLease
	FieldReceipts
	FieldTopics
	FieldKeepBytes
	FieldMaxAge
	FieldMaxBytes

	AllFields = FieldMaxBytes<<1 - 1
)

// Values is Limits as it is encoded.
type Values [7]int64

// Values returns the fields in order.
func (l Limits) Values() Values {
	return Values{int64(l.Sessions), int64(l.Lease), int64(l.Receipts), int64(l.Topics), l.KeepBytes, int64(l.MaxAge), l.MaxBytes}
}

// Limits is the reverse of Limits.Values.
func (v *Values) Limits() Limits {
	// Clamping keeps a count out of range, rather than wrapped, where int has 32 bits.
	count := func(n int64) int { return int(min(max(n, math.MinInt32), math.MaxInt32)) }
	return Limits{count(v[0]), time.Duration(v[1]), count(v[2]), count(v[3]), v[4], time.Duration(v[5]), v[6]}
}

// With returns l with the given fields taken from other.
func (l Limits) With(other Limits, fields Fields) Limits {
	v := l.Values()
	for i, value := range other.Values() {
		if fields>>i&1 == 1 {
			v[i] = value
		}
	}
	return v.Limits()
}
