package reads

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAllSharesReadAStripeAtOneBackup(t *testing.T) {
	const records, shares = 3000, 4
	w := newWorld(t)
	w.core.config.AnswerBytes = 8 << 10
	for range records {
		w.write("t", 10)
	}
	for share := range uint16(shares) { // this world's replicas give each of them every record
		c := &client{w: w, fetch: wire.Fetch{Ahead: wire.Unasked}}
		c.fetch.Share = wire.Share{Index: share, Count: shares}
		c.Client, w.clients = NewClient(c), append(w.clients, c)
		c.ask()
	}
	servedBy := map[uint64]int{}
	for range 200 {
		w.holdScans = !w.holdScans
		w.pass(tick)
		for _, l := range w.links {
			for _, m := range l.asked {
				stripe := w.core.stripes().After(m.After)
				if earlier, known := servedBy[stripe]; known && earlier != l.Replica {
					t.Fatalf("replicas %d and %d were asked for stripe %d", earlier, l.Replica, stripe)
				}
				servedBy[stripe] = l.Replica
			}
		}
	}
	for _, c := range w.clients {
		if c.records != records {
			t.Errorf("a share got %d records", c.records)
		}
	}
	if servedBy[1] == servedBy[2] || w.scans[0] > 0 {
		t.Errorf("the stripes went to replicas %v", servedBy)
	}
}
