package budget

import (
	"testing"
	"time"
)

// Each new primary has a new Ageing, and a clock that has run since long before.
func TestANewPrimaryCountsOnlyTheTimeSinceItsFirstTick(t *testing.T) {
	t.Parallel()
	const began, passed = time.Hour, 20 * time.Millisecond
	var a Ageing
	a.Tick(began, true)
	a.Tick(began+passed, true)
	if got := a.Take(); got != passed {
		t.Errorf("it would move log time by %v, and %v have passed", got, passed)
	}
}
