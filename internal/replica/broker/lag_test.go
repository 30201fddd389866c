package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestOnlyAPositionWithSomethingUnreadLags(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.LatestFormat)
	for name, prefix := range map[string]string{"idle": "commands/7/", "done": "commands/8/", "stuck": "commands/9/", "wide": "commands/"} {
		p.operate(t, name, true, wire.PositionOpen, prefix, 0)
	}
	p.operate(t, "done", true, wire.PositionAdvance, "commands/8/", p.put(t, "commands/8/open"))
	p.put(t, "commands/9/open")
	for range 50 {
		p.put(t, "meters/1")
	}
	list := p.Consumers()()
	if len(list) != 4 {
		t.Fatalf("the positions are %+v", list)
	}
	for _, c := range list {
		if unread := c.Owner == "stuck" || c.Owner == "wide"; unread && c.Lag < 50 || !unread && (c.Lag != 0 || c.LagBytes != 0) {
			t.Errorf("%s lags by %d numbers and %d bytes", c.Owner, c.Lag, c.LagBytes)
		}
	}
}
