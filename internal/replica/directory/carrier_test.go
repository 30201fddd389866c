package directory

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A group is a Log that commits at once, with its carrier. No name is revoked twice.
type group struct {
	*Carrier
	term        uint64
	commit      wire.Commit
	directory   Directory
	revocations []wire.Revocation
	commits     []wire.Commit // of each revocation
}

func newGroup(index int) *group {
	g := &group{term: uint64(10 * (index + 1))}
	g.Carrier = NewCarrier(Config{Group: index, Groups: 2, Period: time.Second, PageBytes: 100}, g)
	return g
}

func (g *group) Term() uint64                 { return g.term }
func (g *group) Commit() wire.Commit          { return g.commit }
func (g *group) Directory() Directory         { return g.directory }
func (g *group) Wants(r wire.Revocation) bool { return !slices.Contains(g.revocations, r) }

func (g *group) RevocationsSum() (sum uint64) {
	for _, r := range g.revocations {
		sum += r.IssuedBefore * r.IssuedBefore
	}
	return sum
}

func (g *group) RevocationsAfter(after wire.Commit) iter.Seq2[wire.Commit, wire.Revocation] {
	return func(yield func(wire.Commit, wire.Revocation) bool) {
		for i, commit := range g.commits {
			if commit > after && !yield(commit, g.revocations[i]) {
				return
			}
		}
	}
}

func (g *group) Adopt(facts []Fact, revocations []wire.Revocation, done func(error)) {
	for _, r := range revocations {
		g.commit++
		g.revocations, g.commits = append(g.revocations, r), append(g.commits, g.commit)
	}
	g.commit++
	for _, f := range facts {
		f.Commit = g.commit
		g.directory, _ = g.directory.With(f)
	}
	done(nil)
}

func (g *group) fill(count int) {
	for i := range count {
		facts := []Fact{{Key: fmt.Sprint("a", i), Value: "a value that is rather long", Stamp: 1}, {Key: fmt.Sprint("b", i), Stamp: 1}}
		g.Adopt(facts, []wire.Revocation{{Key: wire.KeyOf(fmt.Sprint(i)), IssuedBefore: uint64(i + 1)}}, func(error) {})
	}
}

// ask has g ask another group until it has no more to ask at one time, and returns the answers.
func (g *group) ask(other *group, now time.Duration) (answers []Message) {
	for questions := g.Tick(now); len(questions) > 0; questions = g.Tick(now) {
		a, _ := other.Receive(questions[0])
		answers = append(answers, a)
		g.Receive(a)
	}
	return answers
}

func TestPagesFollowEachOtherAtOnceAndLeaveNothingOut(t *testing.T) {
	first, second := newGroup(0), newGroup(1)
	first.fill(50)
	if answers := second.ask(first, 0); len(answers) < 10 || second.sum() != first.sum() {
		t.Errorf("after %d answers there are %d facts and %d revocations", len(answers), len(second.directory.Facts()), len(second.revocations))
	}
}

func TestAFailoverBetweenGroupsThatAgreeSendsNothingAgain(t *testing.T) {
	first, second := newGroup(0), newGroup(1)
	first.fill(50)
	second.ask(first, 0)
	for i, changed := range []*group{first, second} {
		changed.term++
		if answers := second.ask(first, time.Duration(i+1)*time.Minute); len(answers) != 1 || len(answers[0].Facts)+len(answers[0].Revocations) > 0 {
			t.Errorf("after a failover of group %d, the answers are %+v", i, answers)
		}
	}
}

func TestAGroupThatHasGoneBackInTimeTakesNoAnswerFromBefore(t *testing.T) {
	first, second := newGroup(0), newGroup(1)
	first.fill(5)
	second.ask(first, 0)
	old := second.ask(first, time.Minute)[0] // it says that the asker has everything

	restored := newGroup(1)
	restored.term++
	restored.Receive(old)
	if restored.ask(first, 0); restored.sum() != first.sum() {
		t.Errorf("it has %d revocations", len(restored.revocations))
	}
}

func TestAPlaceInALostHistorySkipsNothing(t *testing.T) {
	first, second := newGroup(0), newGroup(1)
	first.fill(20)
	second.ask(first, 0)

	restored := newGroup(0)
	restored.term++
	late := wire.Revocation{Key: wire.KeyOf("late"), IssuedBefore: 1000}
	restored.Adopt(nil, []wire.Revocation{late}, func(error) {})
	if second.ask(restored, time.Minute); second.Wants(late) {
		t.Error("a revocation with a low commit number was passed over")
	}
}
