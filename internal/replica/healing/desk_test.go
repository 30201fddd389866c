package healing

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"

	"corvale.example/harrowgate/internal/replica/directory"
)

type folder struct{ held *Key }

func (f *folder) Holds() *Key       { return f.held }
func (f *folder) Take(s Seat) error { f.held = &s.Key; return nil }
func (f *folder) Vacate()           { f.held = nil }

func TestASpareGoesToTheLeastMarginAndThenTheFirstGroup(t *testing.T) {
	var d Desk
	var now time.Duration
	// winner has the groups with these margins claim the spare for a while, the later groups first.
	winner := func(margins map[int]int) (won []int) {
		for round := range 2 * claimLife {
			now += DefaultPeriod
			for group := 3; group >= 0; group-- {
				if margin, claims := margins[group]; claims && round >= 3-group-1 {
					if a, _ := d.Answer(now, Call{Group: group, Margin: &margin}, new(folder)); a.Yours && (won == nil || won[len(won)-1] != group) {
						won = append(won, group)
					}
				}
			}
		}
		now += (claimLife + 1) * DefaultPeriod
		return won
	}
	for want, margins := range []map[int]int{{0: 1, 1: 1, 3: 1}, {0: 1, 1: 0, 2: 0}, {0: 1, 2: 0}, {3: 1}} {
		if won := winner(margins); len(won) != 1 || won[0] != want {
			t.Errorf("of the margins %v, the spare went to %v", margins, won)
		}
	}
}

func TestASpareKeepsItsSeatUntilThatVerySeatIsReleased(t *testing.T) {
	var d Desk
	f, own, earlier := new(folder), Key{Replica: "replica-3", Since: 2}, Key{Replica: "replica-3", Since: 1}
	for _, c := range []Call{{Offer: &Seat{Key: own}}, {Group: 1, Offer: &Seat{Key: Key{Group: 1}}}, {Release: &earlier}, {Margin: new(0)}} {
		if a, err := d.Answer(0, c, f); err != nil || a.Yours || a.Holds == nil || *a.Holds != own {
			t.Fatalf("after %+v it says %+v, %v", c, a, err)
		}
	}
	if a, _ := d.Answer(0, Call{Release: &own}, f); a.Holds != nil {
		t.Errorf("it still holds %+v", a.Holds)
	}
}

func TestASpareThatHasFailedTakesNoSeatForAWhile(t *testing.T) {
	var d Desk
	f, offer := &folder{}, Call{Offer: &Seat{Key: Key{Since: 1}}}
	d.Fail(time.Second, "full")
	if a, _ := d.Answer(9*time.Minute, offer, f); a != (Answer{Unfit: "full", Newest: wire.LatestFormat}) {
		t.Errorf("it answers %+v", a)
	}
	if a, _ := d.Answer(11*time.Minute, offer, f); a.Holds == nil || a.Unfit != "" {
		t.Errorf("later it answers %+v", a)
	}
}

func TestAPauseFromAWrongDateEndsWithItsCorrection(t *testing.T) {
	right := time.Unix(1_800_000_000, 0)
	wrong := right.AddDate(1, 0, 0)
	p := Pause{From: wrong, Until: wrong.Add(time.Hour)}
	if !p.InForce(wrong) || p.InForce(p.Until) || p.InForce(right) {
		t.Errorf("%+v holds at the wrong times", p)
	}
	d, _ := directory.Directory{}.With(p.Fact(directory.Directory{}, wrong))
	if !d.Lacks(Pause{From: right, Until: right.Add(time.Hour)}.Fact(d, right)) {
		t.Error("a later pause does not replace it")
	}
}
