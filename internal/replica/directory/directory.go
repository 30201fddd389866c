// Package directory holds the facts that concern a whole cluster, and carries them between its groups.
//
// A fact is a key, a value and a stamp. Only the first group decides facts, in its log, and it gives each
// a stamp above that of the fact it replaces. Every group logs a copy. Copies merge in any order, since the
// higher stamp wins, so a group that was down or has been restored needs no special treatment.
//
// Revocations merge in the same way, but any group may be the first to log one, so that none waits for
// the first group. They grow with the fleet, so the broker keeps them in a table of their own.
//
// The package does no I/O. A Directory is part of the broker's state, and a [Carrier] runs beside each replica.
package directory

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The directory's limits.
const (
	MaxFacts   = 1 << 14
	MaxKey     = 255
	MaxValue   = 2048
	MaxChanges = 16 // in one decision
)

// Final is the stamp of a fact that nothing can replace.
const Final = math.MaxUint64

// Why a decision is refused.
var (
	ErrOvertaken = errors.New("another operator changed it while this change was under way, so it was not made")
	ErrTaken     = errors.New("it has been given out already")
	ErrRetired   = errors.New("it has been removed for good")
	ErrFull      = fmt.Errorf("the directory holds %d facts, which is the most", MaxFacts)
)

// A Fact is one entry of the directory. Its key is a kind, a slash and a name: see kinds.go.
type Fact struct {
	Key   string `json:"key"`
	Value string `json:"value"`
	// Era is how often the first group had gone back in time when it decided the fact. It counts before Stamp.
	Era   uint32 `json:"era,omitempty"`
	Stamp uint64 `json:"stamp"`
	// Commit is where this group logged it. It means nothing in another group.
	Commit wire.Commit `json:"-"`
}

// Retired reports whether the fact says that its subject is gone for good.
func (f Fact) Retired() bool { return f.Stamp == Final }

// Validate reports why a fact cannot be in a directory, if it cannot.
func (f Fact) Validate() error {
	if f.Key == "" || len(f.Key) > MaxKey || len(f.Value) > MaxValue || f.Stamp == 0 {
		return fmt.Errorf("%w: the fact %.40q has no key or stamp, or is too long", wire.ErrMalformed, f.Key)
	}
	return nil
}

// replaces orders the facts of one key. Two values share a stamp only if the first group has gone back in time.
func (f Fact) replaces(old Fact) bool {
	if f.Era != old.Era && !f.Retired() && !old.Retired() {
		return f.Era > old.Era
	}
	return f.Stamp > old.Stamp || f.Stamp == old.Stamp && f.Value > old.Value
}

func (f Fact) hash() uint64 {
	return xxh3.HashStringSeed(f.Value, xxh3.HashStringSeed(f.Key, f.Stamp)+uint64(f.Era))
}

// A Directory is a set of facts. It never changes, so any goroutine may read it, and
// a change costs a copy. The zero Directory is empty.
type Directory struct {
	facts []Fact // by key
	sum   uint64
	era   uint32 // the highest of any fact
}

// NextEra returns the fact that the first group logs when it goes back in time to a log with this directory.
// Its later decisions then outrank those of every lost history, whatever their commit numbers were.
// That log may be older than some earlier salvages, so the caller says how many it knows of.
func (d Directory) NextEra(salvages int) Fact {
	return Fact{Key: Era.Key("0"), Era: max(d.era, uint32(salvages)) + 1, Stamp: 1}
}

// Facts returns all of them, by key. The caller must not change the result.
func (d Directory) Facts() []Fact { return slices.Clip(d.facts) }

// Sum is a checksum, which is the same in all groups that have the same facts.
func (d Directory) Sum() uint64 { return d.sum }

// Get returns the fact of a key, or the zero Fact.
func (d Directory) Get(key string) Fact {
	if at, found := d.find(key); found {
		return d.facts[at]
	}
	return Fact{}
}

func (d Directory) find(key string) (int, bool) {
	return slices.BinarySearchFunc(d.facts, key, func(f Fact, key string) int { return strings.Compare(f.Key, key) })
}

// Lacks reports whether a fact would add to d, or replace one of its facts.
func (d Directory) Lacks(f Fact) bool { return f.replaces(d.Get(f.Key)) }

// With returns d with those of some facts that it lacks.
func (d Directory) With(facts ...Fact) (Directory, error) {
	next := Directory{slices.Clone(d.facts), d.sum, d.era}
	for _, f := range facts {
		if err := f.Validate(); err != nil {
			return d, err
		}
		next.era = max(next.era, f.Era)
		switch at, found := next.find(f.Key); {
		case found && f.replaces(next.facts[at]):
			next.sum += f.hash() - next.facts[at].hash()
			next.facts[at] = f
		case found:
		case len(next.facts) == MaxFacts:
			return d, ErrFull
		default:
			next.sum += f.hash()
			next.facts = slices.Insert(next.facts, at, f)
		}
	}
	return next, nil
}

// A Verb says what a Change does.
type Verb uint8

// The verbs.
const (
	_      Verb = iota
	Set         // give a key a value, unless it has changed since the operator looked
	Create      // give a value to a key that has never had one
	Retire      // end a key for good
)

// A Change is what an operator asks of one key.
type Change struct {
	Verb  Verb
	Key   string
	Value string
}

// An Occasion is the place of a decision in the first group's log.
type Occasion struct {
	Commit wire.Commit
	Heard  wire.Commit // how much of the log the operator had seen, or 0 if that is not known
}

func (d Directory) retiredAfter(commit wire.Commit) bool {
	return slices.ContainsFunc(d.facts, func(f Fact) bool { return f.Retired() && f.Commit > commit })
}

// Decide returns the facts that some changes make, which are all of them or none. A command may
// be delayed and repeated, so a change that has already been made makes no fact, and is no error.
func (d Directory) Decide(changes []Change, at Occasion) (facts []Fact, err error) {
	for _, c := range changes {
		old := d.Get(c.Key)
		// Two histories share an era if the second salvage did not know of the first. Commit numbers still order those.
		f := Fact{Key: c.Key, Value: c.Value, Era: d.era, Stamp: max(old.Stamp+1, uint64(at.Commit)), Commit: at.Commit}
		unseen := at.Heard != 0 && old.Commit > at.Heard
		switch {
		case c.Verb == Retire && old.Retired():
			continue
		case c.Verb == Retire && at.Heard != 0 && d.retiredAfter(at.Heard):
			err = ErrOvertaken // the two together might leave none, which each operator had ruled out
		case c.Verb == Retire:
			f.Value, f.Era, f.Stamp = "", 0, Final
		case old.Retired():
			err = ErrRetired
		case old.Stamp != 0 && old.Value == c.Value && (c.Verb == Create || unseen):
			continue
		case c.Verb == Create && old.Stamp != 0:
			err = ErrTaken
		case unseen:
			err = ErrOvertaken
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.Key, err)
		}
		facts = append(facts, f)
	}
	return facts, nil
}
