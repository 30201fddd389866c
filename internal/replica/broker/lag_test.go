package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAPositionWithNothingUnreadHasNoLag(t *testing.T) {
	p := releasingPrimary()
	p.operate(t, "listener", true, wire.PositionOpen, "commands/7/", 0)
	p.operate(t, "billing", false, wire.PositionOpen, "meters/", 0)
	for range 50 {
		p.put(t, "meters/1")
	}
	p.dropLog(t)
	for _, c := range p.Consumers()() {
		if behind := c.Name == "billing"; (c.Lag >= 50) != behind || !behind && (c.Lag != 0 || c.LagBytes != 0) {
			t.Errorf("%s lags by %d numbers and %d bytes", c.Name, c.Lag, c.LagBytes)
		}
	}
	p.put(t, "commands/7/valve")
	for _, c := range p.Consumers()() {
		if c.Lag == 0 {
			t.Errorf("%s has a record to read, and no lag", c.Name)
		}
	}
}
