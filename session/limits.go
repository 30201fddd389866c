package session

import (
	"fmt"
	"time"
)

const (
	// MaxWindow is the most replies that a session can keep.
	MaxWindow = 16
	// MaxSlots is the largest Limits.Slots.
	MaxSlots = 1 << 20
	// MaxReceipts is the largest Limits.Receipts.
	MaxReceipts = 1 << 26
	// MinLease and MaxLease bound Limits.Lease.
	MinLease = time.Millisecond
	MaxLease = 30 * 24 * time.Hour
	// TakeoverIdle is how long a session must be idle before another
	// registration by its own credential may displace it.
	TakeoverIdle = 5 * time.Second
)

// Limits bound a table. They are replicated state: change them from the log.
type Limits struct {
	Slots    int           // the most live sessions
	Lease    time.Duration // a session idle for this long may be evicted
	Receipts int           // the most credentials whose ended sessions are remembered
}

// DefaultLimits returns 65,536 slots, a 30 s lease and 1,048,576 receipts.
func DefaultLimits() Limits {
	return Limits{Slots: 1 << 16, Lease: 30 * time.Second, Receipts: 1 << 20}
}

// Validate names the first limit that is out of range.
func (l Limits) Validate() error {
	switch {
	case l.Slots < 1 || l.Slots > MaxSlots:
		return fmt.Errorf("session slots must be from 1 to %d, not %d", MaxSlots, l.Slots)
	case l.Lease < MinLease || l.Lease > MaxLease:
		return fmt.Errorf("the session lease must be from %v to %v, not %v", MinLease, MaxLease, l.Lease)
	case l.Receipts < 0 || l.Receipts > MaxReceipts:
		return fmt.Errorf("receipts must be from 0 to %d, not %d", MaxReceipts, l.Receipts)
	}
	return nil
}

// Remembered returns the number of credentials that count against Limits.Receipts.
func (t *Table) Remembered() int { return t.history.Len() }

// Limits returns the limits in force.
func (t *Table) Limits() Limits { return t.limits }

// SetLimits changes the limits, or returns an error and changes nothing.
//
// Lowering Slots evicts no active session. The table admits no new credential
// until it is back within the limit, as sessions close or their leases run out.
// Yielded sessions and receipts over a lowered limit are dropped over the next
// calls to Advance; a protected receipt only once its protection has ended.
func (t *Table) SetLimits(limits Limits) error {
	if err := limits.Validate(); err != nil {
		return err
	}
	if limits.Lease != t.limits.Lease {
		t.lapse = lapseCount{next: t.slots.Oldest()}
	}
	t.limits = limits
	t.fold(uint64(limits.Slots)<<32|uint64(limits.Receipts), uint64(limits.Lease))
	t.countLapsed(countPerAdvance)
	return nil
}
