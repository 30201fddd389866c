package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/dates"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/lineage"
	"corvale.example/harrowgate/internal/replica/revocations"
	"corvale.example/harrowgate/internal/replica/topiclog"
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

// From package topiclog.
type (
	Appraisal     = topiclog.Appraisal
	Consumer      = topiclog.Consumer
	ConsumerPage  = topiclog.ConsumerPage
	Follower      = topiclog.Follower
	Fit           = topiclog.Fit
	Stretch       = topiclog.Stretch
	StretchRecord = topiclog.StretchRecord
	Holdings      = topiclog.Holdings
	Interest      = topiclog.Interest
	InterestKey   = topiclog.InterestKey
	Keeping       = topiclog.Keeping
	Lag           = topiclog.Lag
	MadeName      = topiclog.MadeName
	Name          = topiclog.Name
	Pin           = topiclog.Pin
	RegisterMark  = topiclog.RegisterMark
	Remaining     = topiclog.Remaining
	RestoreReview = topiclog.RestoreReview
	Topic         = topiclog.Topic
	Use           = topiclog.Use
)

// From package topiclog.
const (
	NoUse        = topiclog.NoUse
	SomeUse      = topiclog.SomeUse
	Advances     = topiclog.Advances
	Begins       = topiclog.Begins
	Delivers     = topiclog.Delivers
	Acknowledges = topiclog.Acknowledges
	Unblocks     = topiclog.Unblocks
	Frees        = topiclog.Frees
)

// From package topiclog.
var (
	Unsure  = topiclog.Unsure
	Awaited = topiclog.Awaited
)

// LackingNames is topiclog.LackingNames.
func LackingNames(group int, has, wanted []Name) []Name {
	return topiclog.LackingNames(group, has, wanted)
}

// From package revocations.
type (
	Revocations = revocations.List
	Tickets     = revocations.Tickets
)

// From package revocations.
const (
	ForGood        = revocations.ForGood
	RevocationLead = revocations.MaxLead
)

// NamesOf is revocations.NamesOf.
func NamesOf(list []wire.Revocation) map[wire.Key]string { return revocations.NamesOf(list) }

// From package dates.
type (
	Leads  = dates.Leads
	Timing = dates.Timing
)

// LeadTolerance is dates.LeadTolerance.
const LeadTolerance = dates.LeadTolerance
