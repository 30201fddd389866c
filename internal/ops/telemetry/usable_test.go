package telemetry

import (
	"testing"
	"testing/fstest"
)

func TestTheLowestMemoryHighAboveAControlGroupCounts(t *testing.T) {
	hierarchy := fstest.MapFS{
		"system.slice/memory.high":                 {Data: []byte("2048\n")},
		"system.slice/replica.service/memory.high": {Data: []byte("max\n")},
		"system.slice/other.service/memory.high":   {Data: []byte("1024\n")},
	}
	if got := lowestHigh(hierarchy, "/system.slice/replica.service"); got != 2048 {
		t.Errorf("got %d", got)
	}
}
