package steady

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

type fake struct {
	running, wall, uptime time.Duration
	noUptime              bool
}

func (f *fake) Now() (running, wall time.Duration) { return f.running, f.wall }

func (f *fake) Uptime() (time.Duration, Boot, bool) { return f.uptime, Boot{1}, !f.noUptime }

func (f *fake) suspend(d time.Duration) { f.wall, f.uptime = f.wall+d, f.uptime+d }

func (f *fake) run(d time.Duration) {
	f.running += d
	f.suspend(d)
}

func TestClockCountsSuspendsAndIgnoresSettings(t *testing.T) {
	m := &fake{running: time.Minute, wall: 1000 * time.Hour, uptime: time.Hour}
	c := New(m)
	m.run(time.Second)
	m.suspend(7 * time.Second)
	for _, set := range []time.Duration{0, 24 * time.Hour, -900 * time.Hour} {
		m.wall += set
		if now := c.Now(); now != 8*time.Second {
			t.Errorf("with the wall clock set by %v, it is %v", set, now)
		}
	}
}

func TestWithoutAnUptimeEveryJumpAheadCounts(t *testing.T) {
	m := &fake{noUptime: true}
	c := New(m)
	m.suspend(7 * time.Second)
	c.Now()
	m.wall -= time.Hour
	if now := c.Now(); now != 7*time.Second {
		t.Errorf("it is %v", now)
	}
}

func TestLinuxTellsItsUptime(t *testing.T) {
	uptime, _, known := This().Uptime()
	if runtime.GOOS == "linux" && (!known || uptime <= 0) {
		t.Errorf("the uptime is %v, known: %v", uptime, known)
	}
}

func TestClockCountsABriefSuspend(t *testing.T) {
	m := &fake{}
	c := New(m)
	m.suspend(8 * time.Millisecond)
	if now := c.Now(); now != 8*time.Millisecond {
		t.Errorf("it is %v", now)
	}
}

// A halting machine's program is stopped for a while, just before it reads the uptime.
type halting struct {
	fake
	pause time.Duration
}

func (h *halting) Uptime() (time.Duration, Boot, bool) {
	h.run(h.pause)
	return h.fake.Uptime()
}

func TestAPauseBetweenTwoReadingsIsNoSuspend(t *testing.T) {
	m := &halting{}
	c := New(m)
	m.wall, m.pause = time.Hour, 3*time.Second
	c.Now()
	if now := c.Now(); now != m.running || now == 0 {
		t.Errorf("it is %v after %v", now, m.running)
	}
}

func TestStartBoundsTheUptimeDespitePauses(t *testing.T) {
	m := &halting{pause: time.Second}
	c := New(m)
	m.pause = 0
	if s, was := c.Start(), m.uptime-c.Now(); was < s.Uptime || was > s.LatestUptime() {
		t.Errorf("the uptime was %v, and the start is %+v", was, s)
	}
}

// A hesitant machine's program is stopped for a second after its first reading of the uptime.
type hesitant struct {
	fake
	once sync.Once
}

func (h *hesitant) Uptime() (time.Duration, Boot, bool) {
	defer h.once.Do(func() { h.run(time.Second) })
	return h.fake.Uptime()
}

func TestOnePauseLeavesNoDoubt(t *testing.T) {
	m := &hesitant{}
	c := New(m)
	if s := c.Start(); s.Uptime != m.uptime || s.Doubt != 0 || c.Now() != 0 {
		t.Errorf("the uptime is %v, and the start is %+v", m.uptime, s)
	}
}

// The program started while the wall clock showed 2165, when time.Now has no monotonic reading. That clock has since been corrected.
func TestAWallClockPast2157MovesNoRunningTime(t *testing.T) {
	before := time.Now()
	m := machine{stopwatchAt(time.Date(2165, time.January, 1, 0, 0, 0, 0, time.UTC))}
	if running, _ := m.Now(); running < 0 || running > time.Since(before) {
		t.Errorf("it has run for %v", running)
	}
	if _, _, known := m.Uptime(); runtime.GOOS == "linux" && !known {
		t.Error("it does not know the uptime")
	}
}
