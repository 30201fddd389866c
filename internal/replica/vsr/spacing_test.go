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
