package reads

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestACollectThatARevocationOvertakesGetsNoRecord(t *testing.T) {
	for name, c := range map[string]struct {
		reader, permittedAfter uint64
		byBarrier, served      bool
	}{
		"heard by a tick":            {reader: 1},
		"heard with its barrier":     {reader: 1, byBarrier: true},
		"another gateway":            {reader: 2, served: true},
		"a certificate issued again": {reader: 1, permittedAfter: 1, served: true},
	} {
		w := newWorld(t)
		request := Request{Fetch: wire.Fetch{After: w.head(), Reader: c.reader}, Gateway: true, Once: true, Revocations: c.permittedAfter}
		w.command("late", 0)
		l := w.listen(request)
		if c.byBarrier {
			w.barrier = false
			w.core.Confirmed(w.now, Confirmation{Commit: w.head(), Revoked: []uint64{1}, Revocations: 1})
		} else {
			w.cluster.Revoked, w.cluster.Revocations = []uint64{1}, 1
		}
		if w.pass(10 * tick); len(l.answers) == 0 || (l.answers[0].Count == 1) != c.served || (l.answers[0].Result == wire.RetryLater) == c.served {
			t.Errorf("%s: it is answered %+v", name, l.answers)
		}
	}
}
