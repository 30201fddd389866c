package broker

import (
	"bytes"
	"runtime"
	"testing"
)

// Whether the scout is ahead, behind or absent, and beyond what it may decode.
func TestLargeEntriesApplyAlikeHoweverFarTheScoutGets(t *testing.T) {
	f := newFleet(100_000, 100).yield(true)
	f.payload = f.payload[:8]
	brokers := [2]*Broker{f.start(DefaultLimits()).Broker, f.start(DefaultLimits()).Broker}
	for i := range 40 {
		f.writes = 1 + i%3
		e := f.entry(nil, brokers[0], 600+i*100)
		parts := [2][]Part{{{Size: int(e.Length)}}, {{Size: int(e.Length)}}}
		brokers[0].Apply(e, parts[0])
		procs := runtime.GOMAXPROCS(1) // the scout seldom gets to run
		brokers[1].Apply(e, parts[1])
		runtime.GOMAXPROCS(procs)
		if brokers[0].Digest() != brokers[1].Digest() || !bytes.Equal(parts[0][0].Answers, parts[1][0].Answers) {
			t.Fatalf("entry %d was applied differently", i)
		}
	}
	if c := brokers[0].table.Stats().Counts; c.Registered != uint64(f.turn) {
		t.Errorf("%d visits: %+v", f.turn, c)
	}
}
