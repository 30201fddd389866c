package replica

import (
	"testing"
	"time"
)

func TestCheckingTheOldLogKeepsAQuarterOfTheTimeBesideReaders(t *testing.T) {
	const each, run = 100 * time.Millisecond, 10 * time.Second
	for reading, want := range map[bool]int{false: 100, true: 25} {
		var c logChecker
		checks := 0
		for now := time.Duration(0); now < run; now += each {
			if c.due(now, reading && now%(5*each) == 0) { // a reader's passes come and go
				c.finish(now, now+each)
				checks++
			}
		}
		if checks != want {
			t.Errorf("reading: %v; %d segments were checked, want %d", reading, checks, want)
		}
	}
}
