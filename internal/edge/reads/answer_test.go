package reads

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// After every edge has restarted, each listener's next read is a scan. Here more come than the replicas can serve.
func TestScansInAnOverloadGoToGatewaysThatStillWait(t *testing.T) {
	const perTick, scanTime, length = 200, 20 * tick, 6 * time.Second
	type call struct {
		*client
		at time.Duration
	}
	var calls []call
	w, timely := newWorld(t), 0
	for ; w.now < length; w.pass(tick) {
		w.holdScans = w.now%scanTime != 0
		for range perTick {
			c := &client{w: w}
			calls = append(calls, call{c, w.now})
			w.core.Ask(w.now, NewClient(c), &Request{Once: true, Fetch: wire.Fetch{ID: 1, Limit: 1, Prefix: []byte("commands/")}})
		}
		calls = slices.DeleteFunc(calls, func(c call) bool {
			if c.waiting == nil {
				return false
			}
			if c.waiting.Result == wire.OK && w.now-c.at < time.Second {
				timely++
			}
			w.core.Taken(w.now, c.waiting)
			return true
		})
	}
	if scans := int(w.core.Stats().Scans); timely < scans*3/4 || len(w.core.queued) == 0 {
		t.Errorf("%d scans answered %d gateways before those would have asked another edge", scans, timely)
	}
}
