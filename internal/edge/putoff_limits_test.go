package edge

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/lab/knownbug"
)

func TestShorterListsOfOneSenderDoNotStarveAnothersLongerOne(t *testing.T) {
	t.Parallel()
	w, backlog := newWorld(t, 8, Config{}), reads.Backlog{Takes: reads.LongBacklog / 2, Rate: 8000}
	w.passWith(time.Second, backlog)
	districts, other := w.sender("districts"), w.sender("other")
	for i, sent := 0, 0; i < 100; i++ {
		for ; sent < len(districts.frames)+3; sent++ {
			districts.sendFleet(fmt.Sprint("district-", sent), 1000)
		}
		if i%25 == 5 {
			other.sendFleet("longer", 2000) // as it repeats what was put off
		}
		w.passWith(time.Second/20, backlog)
	}
	if len(districts.frames) == districts.putOff() {
		t.Fatal("no part has passed")
	}
	var shown error
	if len(other.frames) == other.putOff() {
		shown = fmt.Errorf("%d parts of the shorter lists have passed, and none of the longer", len(districts.frames)-districts.putOff())
	}
	knownbug.Expect(t, shown)
}
