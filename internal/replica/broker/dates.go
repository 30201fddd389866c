package broker

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// This file has the commands that package dates runs.

const kindLead wire.Kind = 60 // from format 3 on; | lead in milliseconds 8 |

// AppendLead appends the command that gives the lead from its own entry on. It needs format 3.
func AppendLead(dst []byte, lead time.Duration) []byte {
	return (&wire.Command{Kind: kindLead, Body: le.AppendUint64(nil, uint64(lead.Milliseconds()))}).Append(dst)
}

// AppendTiming appends the commands that change the log's timing, and returns how many those are.
func AppendTiming(dst []byte, from, to Timing) (_ []byte, commands int) {
	add := func(kind wire.Kind, from, to time.Duration) {
		if from != to {
			dst = (&wire.Command{Kind: kind, Body: le.AppendUint64(nil, uint64(to.Milliseconds()))}).Append(dst)
			commands++
		}
	}
	add(kindLead, from.Lead, to.Lead)
	add(kindSkipped, from.Skipped, to.Skipped)
	add(kindMargin, from.Margin, to.Margin)
	return dst, commands
}

// From format 5 on.
const (
	kindSkipped wire.Kind = 61 // | Timing.Skipped in milliseconds 8 |
	kindMargin  wire.Kind = 62 // | Timing.Margin in milliseconds 8 |
)

func (b *Broker) setTiming(kind wire.Kind, millis uint64) {
	if kind == kindMargin {
		b.dates.SetMargin(millis)
	} else {
		b.dates.SetSkipped(millis)
	}
	b.entry.Fold(millis, uint64(kind))
}

// Lead is dates.Clock.Lead.
func (b *Broker) Lead() time.Duration { return b.dates.Lead() }

// Leads is dates.Clock.Leads.
func (b *Broker) Leads() Leads { return b.dates.Leads() }

// Timing is dates.Clock.Timing.
func (b *Broker) Timing() Timing { return b.dates.Timing() }

// ExpiryClock is dates.Clock.ExpiryClock.
func (b *Broker) ExpiryClock() uint64 { return b.dates.ExpiryClock() }
