package replicaserver

import (
	"testing"
	"testing/synctest"
	"time"
)

// writePieces returns the size at which a pacer ends, and the share of the time in which it used the disk.
func writePieces(sync time.Duration, bytesPerSecond int, contended bool) (size int, share float64) {
	p, began := &pacer{contended: func() bool { return contended }}, time.Now()
	var writing time.Duration
	size = 256 << 10
	for range 200 {
		size, _ = p.Pace(size, func() error {
			takes := sync + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
			writing += takes
			time.Sleep(takes)
			return nil
		})
	}
	return size, float64(writing) / float64(time.Since(began))
}

func TestACheckpointsPiecesGrowOnlyWhereThatDelaysTheLogLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, disk := range map[string]struct {
			sync       time.Duration
			rate, want int
		}{
			"slow syncs":  {20 * time.Millisecond, 400e6, 2 << 20},
			"slow writes": {time.Millisecond, 20e6, 256 << 10},
			"ordinary":    {time.Millisecond, 400e6, 1 << 20},
		} {
			if size, share := writePieces(disk.sync, disk.rate, false); size != disk.want || share != 1 {
				t.Errorf("%s: pieces of %d bytes, for %.2f of the time", name, size, share)
			}
		}
	})
}

func TestACheckpointLeavesMostOfTheDiskToWritesThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, share := writePieces(time.Millisecond, 20e6, true); share != 0.25 {
			t.Errorf("it used the disk for %.2f of the time", share)
		}
	})
}
