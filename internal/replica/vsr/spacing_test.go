package vsr

import (
	"testing"
	"time"
)

func TestCheckpointsAreSpacedByTheirSizeAndTime(t *testing.T) {
	const took = time.Second
	for _, c := range []struct {
		sizeMiB, wantMiB int64
		rested           time.Duration
	}{
		{1, 8, took}, {64, 1024, 5 * took}, {64, 512, time.Minute},
		{1200, 9600, took}, {1200, 1024, 2 * took}, {3000, 2000, time.Minute},
	} {
		s := saver{size: c.sizeMiB << 20, written: time.Hour, took: took}
		if got := s.spacing(time.Hour+c.rested) >> 20; got != c.wantMiB {
			t.Errorf("%v after one of %d MiB, the next follows %d MiB, want %d", c.rested, c.sizeMiB, got, c.wantMiB)
		}
	}
}

func TestACheckpointFollowsManyRecipientsThoughTheyTakeLittleLog(t *testing.T) {
	const million = 1_000_000
	for _, c := range []struct {
		what           string
		bytes, numbers int64
		due            bool
	}{
		{"three million recipients", 240 * million, 6 * million, false},
		{"five million recipients", 400 * million, 10 * million, true},
		{"three million one-off writes", 840 * million, 6 * million, false},
		{"four million one-off writes", 1120 * million, 8 * million, true},
	} {
		if s := (saver{owed: c.bytes, numbers: c.numbers}); s.isDue(replayBytes) != c.due {
			t.Errorf("after %s, whether one is due is not %v", c.what, c.due)
		}
	}
}
