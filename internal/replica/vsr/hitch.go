package vsr

import "time"

const (
	// What a disk has done at its best counts for half after bestMemory.
	bestMemory = time.Second
	// So much of a write's delay is usual on any machine.
	usualHitch = 5 * time.Millisecond
)

// hitches follows by how much writes to the log take longer than the disk's best, as on a busy host, or beside a checkpoint.
// A disk that is only slow or full has none, since each of its writes takes as long as its size explains.
type hitches struct {
	bytesRate, writeRate float64 // the highest of any one write, in a second
	at                   time.Duration
	squares              float64 // the sum, in seconds
	loadSquares          float64 // likewise of the time that each write took for its size, beyond the quickest
}

func (h *hitches) add(now, took time.Duration, entries []Entry) {
	size := 1.0
	for i := range entries {
		size += float64(entries[i].Size())
	}
	seconds, kept := max(took, 1).Seconds(), float64(bestMemory)/float64(bestMemory+now-h.at)
	h.bytesRate, h.writeRate, h.at = max(kept*h.bytesRate, size/seconds), max(kept*h.writeRate, 1/seconds), now
	hitch := max(0, seconds-max(size/h.bytesRate, 1/h.writeRate)-usualHitch.Seconds())
	load := max(0, size/h.bytesRate-1/h.writeRate)
	h.squares, h.loadSquares = h.squares+hitch*hitch, h.loadSquares+load*load
}
