package broker

import (
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/lineage"
)

// The broker's tables have packages of their own. The rest of the product knows
// only this one, so it repeats the names from those that its methods use.

// From package limits.
type (
	Limits = limits.Limits
	Fields = limits.Fields
	Growth = limits.Growth
)

// From package limits.
const (
	FieldSessions  = limits.FieldSessions
	FieldLease     = limits.FieldLease
	FieldReceipts  = limits.FieldReceipts
	FieldTopics    = limits.FieldTopics
	FieldKeepBytes = limits.FieldKeepBytes
	FieldMaxAge    = limits.FieldMaxAge
	FieldMaxBytes  = limits.FieldMaxBytes
	Automatic      = limits.Automatic
	MaxTopics      = limits.MaxTopics
)

// DefaultLimits is limits.Default.
func DefaultLimits() Limits { return limits.Default() }

// LimitChanges is limits.Changes.
func LimitChanges(l Limits, fields Fields) []directory.Change { return limits.Changes(l, fields) }

// IsInherited is limits.IsInherited.
func IsInherited(f directory.Fact) bool { return limits.IsInherited(f) }

// From package lineage.
type (
	Lineage = lineage.Summary
	History = lineage.History
	PutBack = lineage.PutBack
)
