package speedsim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/slow"
)

func TestBystandersMeetTheirTargetsAtThreeTimesWhatTheInterfacesCarry(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	r := runShared(t, 1, "", func(n *narrowInterface) { n.excess = silentExcess }, load{0.5, 2}, load{3, 3})
	var shown error
	for i, target := range []time.Duration{500 * ms, 250 * ms} {
		if p99 := r.Groups[i].P99(sharedBegins+2, sharedBegins+5); p99 > target {
			shown = errors.Join(shown, fmt.Errorf("the p99 of %s was %v", r.Groups[i].Name, p99))
		}
	}
	knownbug.Expect(t, shown)
}
