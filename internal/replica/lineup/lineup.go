// Package lineup decides when a group passes from one set of replicas to the next. It does no I/O.
//
// An operator logs a [Plan]. The replicas that it describes copy and apply the log, and offer themselves to
// the primary, whose [Roll] turns their offers into a fork. The log then decides: a fork counts only while its
// plan stands, so of two forks, or of a fork and the calling off of its plan, only the first has any effect.
// Nothing that the old replicas log after the fork is applied. Package vsr has the rules by which the new ones begin.
package lineup

import (
	"encoding/binary"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// MaxAddresses bounds Plan.Addresses, in bytes.
const MaxAddresses = 8 << 10

// Why a command changed nothing.
var (
	ErrUnderWay = errors.New("another resize or split of this group is under way")
	ErrUsed     = errors.New("that lineup has been called off or replaced")
	ErrTooLate  = errors.New("the new replicas have taken over already")
)

var le = binary.LittleEndian

// A Plan describes a lineup.
type Plan struct {
	Number vsr.Lineup
	Size   int
	// Since is when its first certificates were issued, in Unix nanoseconds. Older ones are of earlier lineups.
	Since uint64
	// Addresses says where its replicas are. Only the hosts of edges and replicas read it.
	Addresses string
	// Splits says that it is to be another group: see [Splits].
	Splits bool
}

// State is what a group's log says of its lineups. The zero State is that of a group with its first replicas.
type State struct {
	Current Plan       // with only a Number if no fork began it
	Fork    vsr.Fork   // that began it
	Next    Plan       // zero if none is planned
	Branch  vsr.Fork   // that has split Next from this group, for as long as it may need this log
	Given   vsr.Lineup // no plan may have this number or a lower one
}

// Propose runs the command that logs a plan. It may be repeated.
func (s *State) Propose(p Plan) error {
	switch {
	case p == s.Next || p == s.Current:
	case p.Number <= s.Given:
		return ErrUsed
	case s.Next.Number != 0:
		return ErrUnderWay
	default:
		s.Next, s.Given = p, p.Number
	}
	return nil
}

// CallOff runs the command after which a lineup never takes over, even if its plan has yet to be logged. Nor does an earlier plan.
func (s *State) CallOff(number vsr.Lineup) error {
	if number == s.Current.Number || s.Branched() && s.Next.Number <= number {
		return ErrTooLate
	}
	if s.Given = max(s.Given, number); number >= s.Next.Number {
		s.Next = Plan{}
	}
	return nil
}

// Begin runs a fork.
func (s *State) Begin(number vsr.Lineup, f vsr.Fork) error {
	switch {
	case number == 0 || number != s.Next.Number || s.Branched():
		return ErrUsed
	case s.Next.Splits:
		s.Branch = f
	default:
		s.Current, s.Fork, s.Next = s.Next, f, Plan{}
	}
	return nil
}

// Branched reports whether Next has become another group, which has yet to show that it has committed an entry.
func (s *State) Branched() bool { return s.Branch.Op != 0 }

// Settle runs the command that says that it has.
func (s *State) Settle(number vsr.Lineup) {
	if s.Branched() && number == s.Next.Number {
		s.Next, s.Branch = Plan{}, vsr.Fork{}
	}
}

// Admit reports whether an entry of a view is to be applied. A salvage may begin a later lineup without a fork.
func (s *State) Admit(v vsr.View) bool {
	if l := v.Lineup(); l > s.Current.Number {
		*s = State{Current: Plan{Number: l}, Given: max(s.Given, l)}
	}
	return v.Lineup() == s.Current.Number
}

// Append appends a plan.
//
//	| number 2 | size 1 | since 8 | length 2 | addresses | splits 1 |
func (p Plan) Append(b []byte) []byte {
	b = le.AppendUint64(append(le.AppendUint16(b, uint16(p.Number)), byte(p.Size)), p.Since)
	return append(append(le.AppendUint16(b, uint16(len(p.Addresses))), p.Addresses...), wire.Flag(p.Splits, 1))
}

func readPlan(c *wire.Cursor) Plan {
	return Plan{vsr.Lineup(c.U16()), int(c.U8()), c.U64(), string(c.Bytes(int(c.U16()))), c.U8() != 0}
}

// DecodePlan reads what Plan.Append wrote, and refuses a plan that no lineup can have.
func DecodePlan(b []byte) (Plan, error) {
	c := wire.NewCursor(b)
	p := readPlan(&c)
	if p.Splits || p.Number == 0 || p.Number > vsr.MaxLineup || p.Size != 3 && p.Size != vsr.MaxReplicas || len(p.Addresses) > MaxAddresses {
		return p, fmt.Errorf("%w: a plan for lineup %d, of %d replicas", wire.ErrMalformed, p.Number, p.Size)
	}
	return p, c.Finish("a plan")
}

// AppendFork appends a lineup's fork, without its Op.
//
//	| number 2 | (run 8 | folder 8) x 5 |
func AppendFork(b []byte, number vsr.Lineup, f vsr.Fork) []byte {
	b = le.AppendUint16(b, uint16(number))
	for i := range f.Runs {
		b = le.AppendUint64(le.AppendUint64(b, f.Runs[i]), f.Folders[i])
	}
	return b
}

func readFork(c *wire.Cursor) (number vsr.Lineup, f vsr.Fork) {
	number = vsr.Lineup(c.U16())
	for i := range f.Runs {
		f.Runs[i], f.Folders[i] = c.U64(), c.U64()
	}
	return number, f
}

// DecodeFork reads what AppendFork wrote.
func DecodeFork(b []byte) (vsr.Lineup, vsr.Fork, error) {
	c := wire.NewCursor(b)
	number, f := readFork(&c)
	return number, f, c.Finish("a fork")
}

// Append appends the state.
//
//	| current | next | the fork's op 8 | given 2 | the fork's runs and folders | the branch's op 8 | 0 2 | its runs and folders |
func (s State) Append(b []byte) []byte {
	b = AppendFork(le.AppendUint64(s.Next.Append(s.Current.Append(b)), uint64(s.Fork.Op)), s.Given, s.Fork)
	return AppendFork(le.AppendUint64(b, uint64(s.Branch.Op)), 0, s.Branch)
}

// DecodeState reads what State.Append wrote.
func DecodeState(b []byte) (s State, _ error) {
	c := wire.NewCursor(b)
	s.Current, s.Next = readPlan(&c), readPlan(&c)
	op := vsr.Op(c.U64())
	s.Given, s.Fork = readFork(&c)
	s.Fork.Op, op = op, vsr.Op(c.U64())
	_, s.Branch = readFork(&c)
	s.Branch.Op = op
	return s, c.Finish("the lineups")
}
