package limits

import (
	"cmp"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/session"
)

// Automatic, as an operator's new value of Limits.Receipts or Limits.Topics, lets that limit grow by itself again. It needs format 5.
const Automatic = -2

// Growable are the fields of Limits that may grow by themselves.
const Growable = FieldReceipts | FieldTopics

// Growth is what the state says of the tables' limits, beside Limits.
type Growth struct {
	// Fixed are the limits that an operator has set, and Automatic those that grow. One that is in neither, as after an
	// upgrade from format 4, grows if it has its default value.
	Fixed, Automatic Fields
	// Others has the limits of the tables that have no field in Limits. 0 stands for the default.
	Others capacity.Sizes
}

// ErrOvertaken is why a change of the limits was not made.
var ErrOvertaken = errors.New("the limits were changed again while this change was under way, so it was not made")

// A ClientTable enforces the limits on sessions, and so is told of every change.
type ClientTable interface{ SetLimits(session.Limits) error }

// A Table holds the limits that are in force.
type Table struct {
	entry      *apply.Entry
	current    Limits
	configured bool
	growth     Growth
	changedAt  wire.Commit // when an operator last changed them; 0 in format 1
}

// NewTable returns the limits before the first entry.
func NewTable(entry *apply.Entry) *Table { return &Table{entry: entry, current: Default()} }

// Current returns the limits in force.
func (t *Table) Current() Limits { return t.current }

// Configured reports whether any limits have been committed.
func (t *Table) Configured() bool { return t.configured }

// Of returns the limit of one table.
func (t *Table) Of(table capacity.Table) int {
	switch table {
	case capacity.Receipts:
		return t.current.Receipts
	case capacity.Topics:
		return t.current.Topics
	}
	return cmp.Or(t.growth.Others[table], capacity.Defaults()[table])
}

// IsFixed reports whether a table's limit may not grow by itself.
func (t *Table) IsFixed(table capacity.Table) bool {
	var field Fields
	switch {
	case !t.entry.Format.Has(rule.GrowingLimits):
		return true
	case table == capacity.Receipts:
		field = FieldReceipts
	case table == capacity.Topics:
		field = FieldTopics
	default:
		return false
	}
	return t.growth.Fixed&field != 0 || t.growth.Automatic&field == 0 && t.Of(table) != capacity.Defaults()[table]
}

// Gauge says how full a table is that has so many elements.
func (t *Table) Gauge(table capacity.Table, used int) capacity.Gauge {
	return capacity.Gauge{Used: used, Limit: t.Of(table), Fixed: t.IsFixed(table)}
}

// SetFirst gives a new cluster its limits. It changes nothing once any have been committed.
func (t *Table) SetFirst(clients ClientTable, limits Limits, g Growth) error {
	if t.configured {
		return nil
	}
	err := t.configure(clients, limits)
	if err == nil {
		t.growth = g
	}
	return err
}

// Change is Set for the running command, unless that would undo a change which its operator had not seen.
func (t *Table) Change(clients ClientTable, limits Limits, fields Fields) error {
	switch {
	case !t.entry.Unseen(t.changedAt):
	case limits == t.current:
		return nil // most likely a repeat
	default:
		return ErrOvertaken
	}
	err := t.Set(clients, limits, fields)
	if err == nil && t.entry.Command.Heard != 0 {
		t.changedAt = t.entry.At
	}
	return err
}

// Set puts limits in force, of which an operator has chosen some fields. Those no longer grow by themselves, unless they are Automatic.
func (t *Table) Set(clients ClientTable, limits Limits, fields Fields) error {
	if !t.entry.Format.Has(rule.GrowingLimits) {
		if limits.Receipts == Automatic || limits.Topics == Automatic {
			return errors.New("a limit can grow by itself only once the cluster is in format 5; finish the upgrade first")
		}
		if most := max(limits.Receipts, limits.Topics); most > MaxBeforeFormat5 {
			return fmt.Errorf("before format 5, receipts and topics may be at most %d, not %d", MaxBeforeFormat5, most)
		}
		return t.configure(clients, limits)
	}
	var automatic Fields
	if limits.Receipts == Automatic {
		automatic |= FieldReceipts
	}
	if limits.Topics == Automatic {
		automatic |= FieldTopics
	}
	err := t.configure(clients, limits.With(t.current, automatic))
	if g := &t.growth; err == nil {
		g.Fixed, g.Automatic = (g.Fixed|fields&Growable)&^automatic, g.Automatic&^fields|automatic
	}
	return err
}

// Grow gives the tables new limits. An operator may have fixed one since the primary planned them, and a table may have filled further.
func (t *Table) Grow(clients ClientTable, planned capacity.Sizes, now capacity.Gauges) error {
	limits := t.current
	for table, g := range now {
		if g.Fixed {
			continue
		}
		limit := max(planned[table], min(g.Used, g.Limit), 1)
		switch capacity.Table(table) {
		case capacity.Receipts:
			limits.Receipts, t.growth.Automatic = max(limit, g.Limit), t.growth.Automatic|FieldReceipts
		case capacity.Topics:
			limits.Topics, t.growth.Automatic = limit, t.growth.Automatic|FieldTopics
		default:
			t.growth.Others[table] = limit
			t.entry.Fold(uint64(table), uint64(limit))
		}
	}
	return t.configure(clients, limits)
}

func (t *Table) configure(clients ClientTable, limits Limits) error {
	if err := limits.Validate(); err != nil {
		return err
	}
	t.current, t.configured = limits, true
	for _, v := range limits.Values() {
		t.entry.Fold(0, uint64(v))
	}
	return clients.SetLimits(limits.ClientTable())
}

// RaiseOldTopicDefault runs on entering format 2, which keeps half of the topics for credentials' first ones.
func (t *Table) RaiseOldTopicDefault() {
	if t.current.Topics == defaultTopics1 {
		t.current.Topics = Default().Topics
	}
}

// OverrideMaxBytes changes Limits.MaxBytes without a command. Only a salvage may, since every replica starts from its checkpoint.
func (t *Table) OverrideMaxBytes(limit int64) { t.current.MaxBytes = limit }
