package drill

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/scenario"
)

func TestTheFatesOfCommandsAreAuditedUnderFaults(t *testing.T) {
	t.Parallel()
	orders := "[[orders]]\nname = 'valves'\ncount = 60\nevery = 0.3\nlife = 5\ncancel_after = 0.01\npower = [2, 2]\n"
	// On a busy machine, each of those cancellations may overtake its command.
	orders += "[[orders]]\nname = 'gates'\ncount = 20\nevery = 0.5\nlife = 5\ncancel_after = 1\npower = [1, 3]\n"
	p, err := NewPlan(fleetFile(t, smallFleet+orders, 7,
		"2 kill primary; length = 1", "3.5 pause edge0; length = 0.7", "5 partition primary; length = 0.7"), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	r := run(t, p, Options{})
	expectAllAcknowledged(t, r)
	if valves, gates := r.Orders["valves"].Fates, r.Orders["gates"].Fates; valves["delivered"] == 0 || valves["cancelled"]+gates["cancelled"] == 0 {
		t.Errorf("the fates are %v and %v", valves, gates)
	}
}
