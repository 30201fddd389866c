package healing

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/directory"
)

// A quietLog is that of a group which needs no spare.
type quietLog struct {
	facts   directory.Directory
	deposed bool
}

func (l quietLog) Directory() directory.Directory { return l.facts }
func (l quietLog) Commit(Decision, func(error))   { panic("nothing is to be decided") }
func (l quietLog) AskIfLeading() func() bool      { return func() bool { return !l.deposed } }
func (l quietLog) View() View {
	return View{Leads: true, Governed: true, Members: []Member{{Name: "replica-0", Present: true}}}
}

// The seat that a deposed primary lacks may be one that its successor has logged.
func TestOnlyAPrimaryThatStillLeadsReleasesASeatThatItsLogLacks(t *testing.T) {
	fact := Spare{Name: "spare-0", Cluster: "c", Host: "h"}.Fact()
	facts, err := directory.Directory{}.With(fact)
	if err != nil {
		t.Fatal(err)
	}
	for _, deposed := range []bool{false, true} {
		h, released := New(Config{Cluster: "c", History: "c"}, quietLog{facts, deposed}), false
		for now := time.Duration(0); now < 20*DefaultPeriod; now += DefaultPeriod {
			for _, d := range h.Tick(now) {
				released = released || d.Call.Release != nil
				h.Hear(now, d.To.Name, Answer{Holds: new(h.Key("replica-0", 7))}, nil)
			}
		}
		if released == deposed {
			t.Errorf("deposed: %v, released: %v", deposed, released)
		}
	}
}
