package main

import (
	"math"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// period is the length of each step of a run's timeline.
const period = 5 * time.Second

// A timeline is what the whole machine did in each period of a run.
type timeline struct {
	BusyCores []float64 `json:",omitempty"`
	DiskMiBs  []float64 `json:",omitempty"` // written a second
}

// watchMachine records so many periods, from a time on.
func watchMachine(start time.Time, periods int) (t timeline) {
	time.Sleep(time.Until(start))
	busy, written := machineTotals()
	for i := range periods {
		time.Sleep(time.Until(start.Add(time.Duration(i+1) * period)))
		b, w := machineTotals()
		t.BusyCores = append(t.BusyCores, math.Round((b-busy)/period.Seconds()))
		t.DiskMiBs = append(t.DiskMiBs, math.Round((w-written)/period.Seconds()))
		busy, written = b, w
	}
	return t
}

// machineTotals returns the seconds that all processors have worked, and the MiB written to the busiest device. They are 0 if unknown.
func machineTotals() (busy, written float64) {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		c := stat.CPUTotal
		busy = c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
	}
	if fs, err := blockdevice.NewDefaultFS(); err == nil {
		devices, _ := fs.ProcDiskstats()
		for _, d := range devices {
			written = max(written, float64(d.WriteSectors)/2048)
		}
	}
	return busy, written
}
