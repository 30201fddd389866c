package broker

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAPositionWithNothingUnreadHasNoLag(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.LatestFormat)
	p.operate(t, "listener", true, wire.PositionOpen, "commands/7/", 0)
	for range 50 {
		p.put(t, "meters/1")
	}
	var shown error
	if lag := p.Consumers()()[0].Lag; lag != 0 {
		shown = fmt.Errorf("it lags by %d numbers", lag)
	}
	knownbug.Expect(t, shown)
}
