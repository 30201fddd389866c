// Package capacity decides how far the tables that have an element for each gateway may grow.
//
// A table takes memory only for the elements that it holds, so its limit is there to keep a replica from
// running out of memory. Limits are replicated state. The primary calls [Gauges.Plan] with the memory of its
// group's smallest replica, and logs the result. The package does no I/O.
package capacity

import (
	"sort"

	"corvale.example/harrowgate/session"
)

// A Table is one of those that grow with the fleet.
type Table uint8

// The tables. Their order is part of the log's format.
const (
	Receipts  Table = iota // its limit also bounds vouchers and MQTT sessions
	Topics                 //
	Tags                   // each credential's last
	Positions              // named ones, of consumers and of listening gateways
	Holds                  // gateways that were issued a prefix to follow
	Tables                 // how many there are
)

func (t Table) String() string {
	return [Tables]string{"receipts", "topics", "tags", "positions", "holds"}[t]
}

// Sizes has a number of elements for each table.
type Sizes [Tables]int

// Defaults returns the limits of a cluster that was given none.
func Defaults() Sizes {
	return Sizes{session.DefaultLimits().Receipts, 1 << 21, 1 << 22, 1 << 22, 1 << 22}
}

// The highest limits that one group can have.
const (
	MaxGateways = session.MaxReceipts // for every table but Topics
	MaxTopics   = 1 << 28
)

// Largest returns those limits.
func Largest() Sizes { return Sizes{MaxGateways, MaxTopics, MaxGateways, MaxGateways, MaxGateways} }

// elementBytes is the memory that one element takes at its peak, while a checkpoint is written, with names of about
// 30 bytes. A receipt's includes a voucher. They come from BenchmarkState in package largefleet.
var elementBytes = Sizes{Receipts: 215, Topics: 245, Tags: 88, Positions: 115, Holds: 85}

// Bytes estimates the memory that so many elements take.
func (s Sizes) Bytes() (total int64) {
	for t, count := range s {
		total += int64(count) * int64(elementBytes[t])
	}
	return total
}

// A Gauge says how full one table is.
type Gauge struct {
	Used, Limit int
	// Excess is the part of Used that is beyond what the fleet's size explains. It earns the table no more room,
	// or else one faulty credential could make it take all the memory.
	Excess int
	// Fixed says that the limit may not change by itself.
	Fixed bool
}

// NearlyFull reports whether an operator should be warned. A limit that can grow does so long before this.
func (g Gauge) NearlyFull() bool {
	return g.Used > g.Limit-g.Limit/4 || g.Used > 0 && g.Used >= g.Limit
}

func (g Gauge) halfFull() bool { return !g.Fixed && 2*(g.Used-g.Excess) >= g.Limit-g.Excess }

// Gauges describes all the tables of a group.
type Gauges [Tables]Gauge

// Bytes estimates the memory that the tables take.
func (gs *Gauges) Bytes() int64 {
	var used Sizes
	for t, g := range gs {
		used[t] = g.Used
	}
	return used.Bytes()
}

// A plan leaves room for the fleet to grow by a factor, which is counted in 64ths and is at most four.
const (
	unit       = 64
	mostFactor = 4 * unit
)

// Plan returns new limits if some table is half full, and the tables would still fit in so many bytes of memory
// with at least twice the free room for it.
//
// Each such table gets four times what it holds. If the memory does not suffice for that, all tables get room for
// the fleet to grow by the same factor. Unused room may then pass from one table to another, but is never taken from the receipts,
// since a dropped receipt makes an outcome unknown.
func (gs *Gauges) Plan(memory int64) (limits Sizes, worthwhile bool) {
	wanted := false
	for t, g := range gs {
		wanted = wanted || g.halfFull() && g.Limit < Largest()[t]
	}
	if !wanted {
		return Sizes{}, false
	}
	limits, promised := gs.scaled(mostFactor, false)
	if promised.Bytes() > memory {
		tooMuch := sort.Search(mostFactor+1, func(factor int) bool {
			_, promised := gs.scaled(factor, true)
			return promised.Bytes() > memory
		})
		if tooMuch <= unit {
			return Sizes{}, false
		}
		limits, _ = gs.scaled(tooMuch-1, true)
	}
	for t, g := range gs {
		doubles := limits[t]-g.Used >= 2*(g.Limit-g.Used) && limits[t] > g.Limit+g.Limit/unit
		if g.halfFull() && limits[t] > g.Limit && (doubles || limits[t] == Largest()[t]) {
			return limits, true
		}
	}
	return Sizes{}, false
}

// scaled returns the limits that leave room for the fleet to grow by a factor, and the elements for which memory must then
// be set aside. A default or fixed limit is counted only as far as that growth would use it.
func (gs *Gauges) scaled(factor int, mayLower bool) (limits, promised Sizes) {
	for t, g := range gs {
		grown := int(min(int64(Largest()[t]), int64(g.Excess)+int64(g.Used-g.Excess)*int64(factor)/unit))
		least := max(g.Limit, mostFactor/unit) // so that a limit of 0 can grow
		if mayLower && Table(t) != Receipts {
			least = min(least, Defaults()[t])
		}
		limits[t], promised[t] = max(least, grown), grown
		switch {
		case g.Fixed:
			limits[t], promised[t] = g.Limit, max(g.Used, min(grown, g.Limit))
		case least > Defaults()[t]:
			promised[t] = limits[t]
		}
	}
	return limits, promised
}

// reservedBytes is what a replica needs beside its tables, for its queues and its cache of the log.
const reservedBytes = 512 << 20

// ForArchive returns how much of a replica's memory may cache the archive. The answers that are
// on their way from the store, and the garbage that reading leaves, take about as much again.
func ForArchive(memory int64) int64 { return min(max(memory/8, 16<<20), 256<<20) }

// ForTables returns how much of a replica's memory its tables may take. That is under half, since
// a replica that has fallen far behind holds its own state while it loads a peer's.
func ForTables(memory int64) int64 { return max(memory/4, (memory-reservedBytes)/2) }
