package config

import (
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/session"
)

// MaxSessions is the largest session table.
const MaxSessions = session.MaxSlots

// The disk budget of each replica.
const (
	DefaultDiskBudget = 4 * GiB
	MinDiskBudget     = 16 * MiB
)

// Limits are what a new cluster's first primary commits. From then on they
// are replicated state, which "harrowgate limits" changes and no file does.
type Limits struct {
	Sessions int      `toml:"sessions" comment:"Slots in the session table."`
	Lease    Duration `toml:"lease" comment:"How long a silent session is safe from eviction."`
	Receipts int      `toml:"receipts" comment:"Credentials whose ended sessions are remembered."`
	Topics   int      `toml:"topics" comment:"Most topics."`
}

// DefaultLimits returns the limits of a cluster that was given no others.
func DefaultLimits() Limits {
	l := broker.DefaultLimits()
	return Limits{Sessions: l.Sessions, Lease: Duration{l.Lease}, Receipts: l.Receipts, Topics: l.Topics}
}

// Validate reports the limits that are out of bounds.
func (l Limits) Validate() error {
	return errors.Join(
		within("sessions", l.Sessions, 1, MaxSessions),
		within("lease", l.Lease.Duration, session.MinLease, session.MaxLease),
		within("receipts", l.Receipts, 0, session.MaxReceipts),
		within("topics", l.Topics, 1, broker.MaxTopics),
	)
}

func within[T ~int | ~int64](key string, value, least, most T) error {
	if value < least || value > most {
		return fmt.Errorf("%s is %v; it must be from %v to %v", key, value, least, most)
	}
	return nil
}

func checkDiskBudget(budget Size) error {
	if budget < MinDiskBudget {
		return fmt.Errorf("disk_budget is %v; it must be at least %v", budget, MinDiskBudget)
	}
	return nil
}

func checkReplicaCount(count int) error {
	if count != 3 && count != 5 {
		return fmt.Errorf("a cluster has 5 replicas or 3, not %d", count)
	}
	return nil
}
