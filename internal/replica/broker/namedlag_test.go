package broker

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestLagsAreOfConsumersWithUnreadRecords(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.LatestFormat)
	p.operate(t, "valve", true, wire.PositionOpen, "meters/", 0)
	for name, prefix := range map[string]string{"billing": "meters/", "alarms": "alarms/"} {
		open := wire.Position{Op: wire.PositionOpen, Name: []byte(name), Prefix: []byte(prefix)}
		p.commitEntry(command(name, wire.KindPosition, open.Append(nil)).Append(nil))
	}
	for range 11 {
		p.now += time.Minute
		p.put(t, "meters/1")
	}
	lags := p.Lags(p.dates.Date().Add(time.Hour))() // in which nothing is logged
	if len(lags) != 2 || lags[0].Name != "billing" || lags[0].Time < 70*time.Minute || lags[0].Time > 73*time.Minute || lags[0].Bytes == 0 || lags[1] != (Lag{Name: "alarms"}) {
		t.Errorf("the lags are %+v", lags)
	}
}
