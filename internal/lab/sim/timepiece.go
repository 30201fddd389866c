package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/gateway"
)

// A timepiece is a device's clocks.
type timepiece struct {
	steady    steady.Clock
	bootID    steady.Boot
	bootedAt  time.Duration
	suspended time.Duration // in all, during this run of its program
	wallError time.Duration
}

// Now implements steady.Machine.
func (d *device) Now() (running, wall time.Duration) {
	return d.proc.Now() - d.suspended, epoch + d.w.now + d.wallError
}

// Uptime implements steady.Machine.
func (d *device) Uptime() (time.Duration, steady.Boot, bool) {
	return d.w.now - d.bootedAt, d.bootID, true
}

func (d *device) now() time.Duration { return d.steady.Now() }

// startClocks begins a run of the device's program. Half the time the machine has
// rebooted too. Its wall clock may be right, hours out, or in 1970.
func (d *device) startClocks() {
	// These draws are the device's own, so that they shift no other.
	dice := rand.New(rand.NewPCG(uint64(d.id), uint64(d.proc.Now())))
	if d.bootID == (steady.Boot{}) || dice.IntN(2) == 0 {
		binary.LittleEndian.PutUint64(d.bootID[:], dice.Uint64())
		d.bootedAt = d.w.now
	}
	d.suspended, d.wallError = 0, pick(dice, 0, 0, 3*time.Second, 5*time.Hour, -5*time.Hour, time.Second-epoch)
	d.steady = steady.New(d)
}

// restoreDeadlines returns the outbox's writes as a new core takes them.
func (d *device) restoreDeadlines() []gateway.Write {
	d.timetable, d.numbered = gateway.NewTimetable(d.steady.Start(), d.savedTimes), uint64(len(d.outbox))
	d.timetable.Found(d.numbered)
	writes := slices.Clone(d.outbox)
	for i := range writes {
		if stored := writes[i].Due; stored != 0 {
			writes[i].Due = 0
			d.timetable.Schedule(&writes[i], uint64(i+1), stored)
		}
		if stored := writes[i].ExpiresAt; stored != 0 {
			d.timetable.ScheduleExpiry(&writes[i], uint64(i+1), stored)
		}
		if d.timetable.GivenUp(uint64(i + 1)) {
			writes[i].Due, writes[i].Deadline = 0, gateway.Expired
		}
	}
	return writes
}

// suspend stops a device for a while, and its monotonic clock with it.
func (d *device) suspend(length time.Duration) {
	run := d.proc
	if run.dead || run.paused {
		return
	}
	run.paused = true
	d.w.count("client: suspended", 1)
	d.w.self.after(length, func() {
		if d.proc == run {
			d.suspended += length
		}
		run.resume()
	})
}
