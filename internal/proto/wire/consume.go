package wire

import (
	"cmp"
	"fmt"
	"math"

	"corvale.example/harrowgate/internal/proto/rule"
)

// PositionOp is what a Position does. Each may be repeated safely.
type PositionOp uint8

// The operations on a named position.
const (
	PositionOpen    PositionOp = iota + 1 // return it, first making it at Commit if it is new
	PositionAdvance                       // raise it to Commit
	PositionDelete
	PositionSettle // note that every group has it: see Positioned.Everywhere
)

// A name may be deleted and used again. The commit number at which a position was
// made tells it from the others of its name.
const (
	// MadeInFormat1 stands for that number in a position of format 1.
	MadeInFormat1 Commit = 1
	// MadeWhenever, in a Position or a Fetch, accepts any.
	MadeWhenever Commit = math.MaxUint64
	// MadeToOutbid takes its place in a Late open whose sender claims again after Positioned.Holder.
	// Earlier versions take it for MadeWhenever. See Position.GivesWayTo.
	MadeToOutbid = MadeWhenever - 1
	// MadeToLook takes its place in an advance to 0 that asks where a share stands, whoever holds it.
	MadeToLook = MadeWhenever - 2
)

// A Position operates on a consumer's named position.
//
//	| id 8 | op 1 | commit 8 | name length 1 | name | prefix length 1 | prefix | made 8, unless it is 0 |
//	| claim, if it has a share and made |
type Position struct {
	ID           uint64 // echoed in Positioned
	Op           PositionOp
	Commit       Commit
	Name, Prefix []byte
	// Made asks for Positioned.Made. An advance takes a position that was made after it for deleted.
	// An open that follows a restore has a number that its reader met in the history that was lost.
	// From format 6 on, an open does not make an MQTTSessionPosition that may have been deleted after it. RetryLater then has the deletion's number.
	Made  Commit `format:"2"`
	Claim `format:"3"`
	// Late marks the open of a share by a reader of several groups, which may hear its rivals first. It
	// does not take the share from a reader that began later: see GivesWayTo.
	Late bool `format:"3"`
	// Filter, if it is set, is an MQTT topic filter that begins with Prefix. The position then counts only for the topics that match.
	Filter []byte `format:"5"`
	// Unsubscribed marks the last advance of a gateway's MQTT subscription.
	Unsubscribed bool `format:"5"`
	// Untold says that an MQTT client has missed records at or below Commit, and that no message has told it so. If the operation
	// makes or raises the position, the position keeps this in place of what it had. So the notice stays owed, and holds no record.
	Untold bool `format:"5"`
	// Optional marks an advance that nobody waits for. A full disk refuses it unless it lets enough log go. Its sender then reads on, and offers a higher number.
	Optional bool `format:"5"`
	// Unhanded, unless it is empty, keeps an advance from proving that some fleet commands were delivered. It follows the prefix.
	Unhanded Unhanded `format:"5"`
	// View and Accepted make Commit a Place. They follow the prefix and any filter, if the operation has the flag positionHasPlace.
	View     ViewID `format:"5"`
	Accepted Commit `format:"5"`
}

// Place returns the place that the operation brings.
func (m *Position) Place() Place { return Place{m.View, m.Commit, m.Accepted} }

// SetPlace gives the operation a place.
func (m *Position) SetPlace(p Place) { m.View, m.Commit, m.Accepted = p.View, p.After, p.Accepted }

const positionHasPlace = 0x80

// In a frame's operation, positionHasFilter says that a filter follows the prefix.
const positionHasFilter, positionUnsubscribed, positionUntold = 0x40, 0x20, 0x10

// positionOpenLate is what a frame has for an open that is Late.
const positionOpenLate = PositionSettle + 1

// positionAdvanceOptional is what a frame has for an advance that is Optional.
const positionAdvanceOptional = positionOpenLate + 1

// positionAdvanceUnhanded is what it has for one with an Unhanded, and positionOptionalUnhanded if that is Optional too.
const positionAdvanceUnhanded, positionOptionalUnhanded = positionAdvanceOptional + 1, positionAdvanceOptional + 2

// Format returns the lowest cluster format that understands the operation.
func (m *Position) Format() Format {
	if !m.Place().Bare() || len(m.Filter) > 0 || m.Unsubscribed || m.Untold || m.Optional || len(m.Unhanded) > 0 {
		return Format5
	}
	if m.Share.Count != 0 || m.Op == PositionSettle {
		return Format3
	}
	return Format1
}

// GivesWayTo reports whether the operation must leave a share to the holder that has it.
//
// A holder that is wholly random, or many days old, may seem later than any other. A sender that can outbid
// it gives way to half of all holders, and any other only to those that began within 2^20 ms after it.
func (m *Position) GivesWayTo(holder uint64, format Format) bool {
	outbids := m.Made == MadeToOutbid && format.Has(rule.Outbidding) && holder != Nobody
	return m.Late && m.Precedes(holder) && (outbids || holder-m.Holder < 1<<52)
}

// Append appends the frame.
func (m *Position) Append(b []byte) []byte {
	op := m.Op
	switch {
	case m.Late:
		op = positionOpenLate
	case len(m.Unhanded) > 0 && m.Optional:
		op = positionOptionalUnhanded
	case len(m.Unhanded) > 0:
		op = positionAdvanceUnhanded
	case m.Optional:
		op = positionAdvanceOptional
	}
	flags := Flag(len(m.Filter) > 0, positionHasFilter) | Flag(m.Unsubscribed, positionUnsubscribed) |
		Flag(m.Untold, positionUntold) | Flag(!m.Place().Bare(), positionHasPlace)
	out := AppendU64(append(le.AppendUint64(Begin(b, TypePosition), m.ID), byte(op)|flags), m.Commit)
	if out = AppendText(AppendText(out, m.Name), m.Prefix); len(m.Unhanded) > 0 {
		out = m.Unhanded.append(out)
	}
	if len(m.Filter) > 0 {
		out = AppendText(out, m.Filter)
	}
	if !m.Place().Bare() {
		out = appendPlace(out, m.Place())
	}
	return End(m.append(appendMade(out, m.Made)), len(b))
}

func appendMade(b []byte, made Commit) []byte {
	if made == 0 {
		return b
	}
	return AppendU64(b, made)
}

// made reads what appendMade wrote. It leaves a 0 for Finish to refuse, as format 1 does.
func (c *Cursor) made() Commit {
	if len(c.b) < 8 || le.Uint64(c.b) == 0 {
		return 0
	}
	return c.Commit()
}

// Decode reads a body.
func (m *Position) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Position{ID: c.U64(), Op: PositionOp(c.U8()), Commit: c.Commit(), Name: c.Text(), Prefix: c.Text()}
	if op := m.Op % positionUntold; op == positionAdvanceUnhanded || op == positionOptionalUnhanded { // that is the lowest flag
		m.Unhanded = c.unhanded()
	}
	hasFilter := m.Op&positionHasFilter != 0
	if hasFilter {
		m.Filter = c.Text()
	}
	hasPlace := m.Op&positionHasPlace != 0
	if hasPlace {
		m.View, m.Accepted = c.place()
	}
	m.Unsubscribed, m.Untold = m.Op&positionUnsubscribed != 0, m.Op&positionUntold != 0
	m.Op &^= positionHasPlace | positionHasFilter | positionUnsubscribed | positionUntold
	if m.Made = c.made(); m.Made != 0 {
		m.Claim = c.claim()
	}
	switch {
	case m.Op == positionOpenLate && m.Share.Count != 0:
		m.Op, m.Late = PositionOpen, true
	case len(m.Unhanded) > 0 && len(m.Unhanded) <= MaxUnhanded:
		m.Op, m.Optional = PositionAdvance, m.Op == positionOptionalUnhanded
	case m.Op == positionAdvanceOptional:
		m.Op, m.Optional = PositionAdvance, true
	}
	switch err := c.Finish("position"); {
	case err != nil:
		return err
	case m.Op < PositionOpen || m.Op > PositionSettle:
		return fmt.Errorf("%w: unknown position operation %d", ErrMalformed, m.Op)
	case hasPlace && m.Place().Bare(): // Format would let it into a log of format 4, whose older replicas would skip it
		return fmt.Errorf("%w: a position's place has neither a view nor an accepted loss", ErrMalformed)
	case hasFilter && (m.Share.Count != 0 || !isFilterOf(m.Filter, m.Prefix)):
		return fmt.Errorf("%w: %q is not an MQTT filter for an undivided position on %q", ErrMalformed, m.Filter, m.Prefix)
	case m.Share.Count != 0 && m.Holder == 0:
		return fmt.Errorf("%w: an operation on a share names no holder", ErrMalformed)
	case len(m.Name) == 0 || len(m.Name) > MaxName:
		return fmt.Errorf("%w: a position's name has 1 to %d bytes, not %d", ErrMalformed, MaxName, len(m.Name))
	}
	return nil
}

// Positioned answers a Position.
//
//	| id 8 | result 1 | commit 8 | made 8 or holder 8, unless it is 0 | 1, if everywhere |
//
// From format 5 on, one that has Made ends as follows for a client that understands it. So does the refusal
// of a place as Truncated or as another history's. That has MadeInFormat1, and the place to go on from.
//
//	| flags 1: everywhere 1, sure 2, untold 4 | view 8 | accepted 8 | the answer's own view 8 and commit 8 |
type Positioned struct {
	ID uint64
	// Result is OK, NotFound, Forbidden, Conflict (the name has another prefix
	// or number of shares), Invalid (Commit is not committed), Truncated, Refused
	// (too many positions), Fenced, RetryLater or Deferred.
	Result Result
	Commit Commit // the position now
	Made   Commit `format:"2"` // when it was made, if the Position asked
	// Everywhere comes with Made once a client has said that every group has the position.
	// Its reader then need not wait for a group that has stopped.
	Everywhere bool `format:"3"`
	// Holder has the share, if an open with MadeToOutbid is Fenced. Earlier versions do not say.
	Holder uint64 `format:"3"`
	// View and Accepted make Commit a Place.
	View     ViewID `format:"5"`
	Accepted Commit `format:"5"`
	// Sure comes with a refusal, as in a Delivery.
	Sure bool `format:"5"`
	// Untold is the Position.Untold that the position keeps.
	Untold bool `format:"5"`
	// Answered is the end of the log when the operation was answered. A history that has this place has the operation too.
	Answered Place `format:"5"`
}

// Foreign reports that the operation's place is of another history. Place is then one that the two have in common.
func (m *Positioned) Foreign() bool { return m.Result == Invalid && m.Answered.View != 0 }

// Place returns the position, or after a refusal the place to go on from.
func (m *Positioned) Place() Place {
	if m.Foreign() {
		return offered(m.View, m.Commit, m.Accepted)
	}
	return Place{View: m.View, Accepted: m.Accepted}.At(m.Commit)
}

// Append appends the frame.
func (m *Positioned) Append(b []byte) []byte {
	out := append(le.AppendUint64(Begin(b, TypePositioned), m.ID), byte(m.Result))
	out = appendMade(AppendU64(out, m.Commit), cmp.Or(m.Made, Commit(m.Holder)))
	if m.Answered.View != 0 {
		out = appendPlace(append(out, Flag(m.Everywhere, 1)|Flag(m.Sure, 2)|Flag(m.Untold, 4)), Place{View: m.View, Accepted: m.Accepted})
		out = AppendU64(AppendU64(out, m.Answered.View), m.Answered.After)
	} else if m.Everywhere {
		out = append(out, 1)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Positioned) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Positioned{ID: c.U64(), Result: Result(c.U8()), Commit: c.Commit(), Made: c.made()}
	if m.Made != 0 && c.Len() > 0 {
		flags := c.U8()
		m.Everywhere, m.Sure, m.Untold = flags&1 != 0, flags&2 != 0, flags&4 != 0
	}
	if m.Made != 0 && m.Result != Fenced && c.Len() > 0 {
		m.View, m.Accepted = c.place()
		m.Answered = Place{View: ViewID(c.U64()), After: c.Commit()}
	}
	if m.Result == Fenced && !m.Everywhere {
		m.Made, m.Holder = 0, uint64(m.Made)
	}
	return c.Finish("positioned")
}

// Asks reports whether the operation is to find out where the position is.
func (m *Position) Asks() bool {
	return m.Op == PositionOpen || m.Op == PositionAdvance && m.Commit == 0
}
