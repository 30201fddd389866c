package lineup

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestTheLogDecidesWhichLineupTakesOver(t *testing.T) {
	var s State
	plan := func(number vsr.Lineup) Plan { return Plan{Number: number, Size: 5} }
	for i, step := range []struct{ got, want error }{
		{s.Begin(1, vsr.Fork{}), ErrUsed},
		{s.CallOff(1), nil},
		{s.Propose(plan(1)), ErrUsed},
		{s.Propose(plan(2)), nil},
		{s.Propose(plan(2)), nil},
		{s.Propose(Plan{Number: 2, Size: 3}), ErrUsed},
		{s.Propose(plan(3)), ErrUnderWay},
		{s.CallOff(1), nil},
		{s.Begin(2, vsr.Fork{Op: 7}), nil},
		{s.Begin(2, vsr.Fork{Op: 8}), ErrUsed},
		{s.CallOff(2), ErrTooLate},
		{s.Propose(plan(2)), nil},
	} {
		if !errors.Is(step.got, step.want) {
			t.Errorf("step %d gave %v", i, step.got)
		}
	}
	if s != (State{Current: plan(2), Fork: vsr.Fork{Op: 7}, Given: 2}) || s.Admit(5) || !s.Admit(vsr.Lineup(2).FirstView()) {
		t.Errorf("the state is %+v, or admits the wrong entries", s)
	}
}

func TestAForkWaitsUntilEveryReplicaCouldServe(t *testing.T) {
	var r Roll
	expect := func(now time.Duration, reason string) {
		t.Helper()
		if _, err := r.Fork(now, Plan{Number: 1, Size: 3}, 2); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
	r.Hear(0, 0, Offer{Lineup: 1, Run: 10, Edges: 2})
	r.Hear(0, 1, Offer{Lineup: 1, Run: 11, Edges: 2})
	expect(0, "replica 2 is not running")
	r.Hear(0, 2, Offer{Lineup: 1, Edges: 2, Lacks: "is slow"})
	expect(0, "replica 2 is slow")
	r.Hear(0, 2, Offer{Lineup: 1, Edges: 1})
	expect(0, "only 1 of 2 edges")
	r.Hear(0, 2, Offer{Lineup: 1, Run: 12, Edges: 2})
	expect(2*offerLife, "replica 0 is not running")
	if f, err := r.Fork(0, Plan{Number: 1, Size: 3}, 2); err != nil || f.Runs != (vsr.Runs{10, 11, 12}) {
		t.Errorf("the fork is %+v: %v", f, err)
	}
}

func FuzzDecode(f *testing.F) {
	plan := Plan{Number: 2, Size: 5, Since: 9, Addresses: "here"}
	f.Add(plan.Append(nil))
	f.Add(AppendFork(nil, 2, vsr.Fork{Runs: vsr.Runs{1, 2, 3}}))
	f.Add(State{Current: plan, Next: plan, Fork: vsr.Fork{Op: 4}, Given: 3}.Append(nil))
	f.Add(wire.Frame((&wire.Lineup{Number: 2, Size: 5, Begun: true, Addresses: "here"}).Append(nil)).Body())
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, err := DecodePlan(b); err == nil && !slices.Equal(p.Append(nil), b) {
			t.Errorf("%x reads as %+v", b, p)
		}
		if number, fork, err := DecodeFork(b); err == nil && !slices.Equal(AppendFork(nil, number, fork), b) {
			t.Errorf("%x reads as %+v", b, fork)
		}
		if s, err := DecodeState(b); err == nil && !slices.Equal(s.Append(nil), b) {
			t.Errorf("%x reads as %+v", b, s)
		}
		var m, again wire.Lineup
		if m.Decode(b) == nil && (again.Decode(wire.Frame(m.Append(nil)).Body()) != nil || again != m) {
			t.Errorf("%+v reads back as %+v", m, again)
		}
	})
}
