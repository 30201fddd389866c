package config

import (
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/capacity"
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

	ReceiptsMode Mode `toml:"receipts_mode,omitempty"`
	TopicsMode   Mode `toml:"topics_mode,omitempty"`
	Gateways     int  `toml:"gateways,omitempty" comment:"The size of the fleet, from which the limits on tags, positions and holds begin."`
}

// A Mode says whether a limit grows by itself. Without one it does so if it has its default value.
type Mode string

// The modes.
const (
	Fixed     Mode = "fixed"
	Automatic Mode = "auto"
)

func (m Mode) validate(key string) error {
	if m != "" && m != Fixed && m != Automatic {
		return fmt.Errorf("%s is %q; it must be %q or %q", key, m, Fixed, Automatic)
	}
	return nil
}

// SizeFor gives the limits that are not fixed the first values that suit a fleet.
func (l *Limits) SizeFor(fleet capacity.Fleet) {
	sizes := fleet.Limits()
	l.Gateways = fleet.Gateways
	if l.ReceiptsMode != Fixed {
		l.Receipts, l.ReceiptsMode = sizes[capacity.Receipts], Automatic
	}
	if l.TopicsMode != Fixed {
		l.Topics, l.TopicsMode = sizes[capacity.Topics], Automatic
	}
}

// Growth returns what the first primary commits of the modes and of Gateways.
func (l Limits) Growth() (g broker.Growth) {
	for field, mode := range map[broker.Fields]Mode{broker.FieldReceipts: l.ReceiptsMode, broker.FieldTopics: l.TopicsMode} {
		switch mode {
		case Fixed:
			g.Fixed |= field
		case Automatic:
			g.Automatic |= field
		}
	}
	if l.Gateways > 0 {
		g.Others = capacity.Fleet{Gateways: l.Gateways, Groups: 1}.Limits()
	}
	return g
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
		within("gateways", l.Gateways, 0, capacity.MaxGateways),
		l.ReceiptsMode.validate("receipts_mode"),
		l.TopicsMode.validate("topics_mode"),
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
