package reads

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

func TestAnUrgentCommandForSeveralRecipientsOfABroadcastOvertakesIt(t *testing.T) {
	const urgent = 40
	w := newWorld(t)
	fleet := w.fleet(20_000)
	for i := range fleet {
		w.writeAs("room", i)
	}
	w.pass(5 * tick)
	for i := range urgent {
		w.writeAs("urgent", len(fleet)-urgent+i)
	}
	w.pass(10 * tick)
	var shown error
	if n := woken(fleet[len(fleet)-urgent:]); n < urgent {
		shown = fmt.Errorf("%d of its %d recipients are woken, and %d of the broadcast's", n, urgent, woken(fleet))
	}
	knownbug.Expect(t, shown)
}
