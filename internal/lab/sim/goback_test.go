package sim

import (
	"fmt"
	"testing"
)

func TestASalvagedClusterWithholdsCommandsUntilItIsTold(t *testing.T) {
	t.Parallel()
	for _, how := range []restoring{{salvage: true}, {salvage: true, cancel: true, copied: true}} {
		w := script(t, calmPlan(), func(w *World, cast []*machine) {
			for range 10 {
				w.put()
			}
			w.backUpAll() // whose last records are not yet known to be committed
			w.put()
			w.finish()
			how.survivor = cast[0]
			w.restore(how)
		})
		for _, path := range []string{"salvage: commands withheld", fmt.Sprint("salvage: commands cancelled: ", how.cancel), "salvage: one of the last records kept its number"} {
			if w.Paths[path] == 0 {
				t.Errorf("%+v did not reach %q", how, path)
			}
		}
	}
}

func TestAClusterThatWasPutBackStops(t *testing.T) {
	t.Parallel()
	for path, how := range map[string]restoring{"stopped on copies": {copied: true}, "stopped by an edge": {}} {
		restoreAfter(t, how, func(w *World) {
			w.put()
			w.cleanups = append(w.cleanups, func() {
				if w.Paths[path] == 0 {
					t.Errorf("%+v did not reach %q", how, path)
				}
			})
		})
	}
}
