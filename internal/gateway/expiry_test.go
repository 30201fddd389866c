package gateway

import (
	"encoding/binary"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/proto/wire"
)

const clusterTime = 500_000 * time.Hour

// savedAfter returns the timetable of a run that has stored one write, and has had this pong.
func savedAfter(pong wire.Pong) (saved []byte, inAnHour time.Duration) {
	table, core := NewTimetable(steady.Start{Boot: steady.Boot{1}, Wall: time.Hour}, nil), new(Core)
	table.Added(1)
	core.clock.read(0, 0, &pong)
	return table.AppendSaved(nil, core, 0, 0, false), table.Stored(time.Hour)
}

func afterReboot(saved []byte, stored time.Duration) (w Write) {
	table := NewTimetable(steady.Start{Boot: steady.Boot{2}}, saved)
	table.Found(1)
	table.Schedule(&w, 1, stored)
	table.ScheduleExpiry(&w, 1, stored)
	return w
}

func TestAnExpiryOutlastsARebootWithoutTheJumpsOfTheDeadlineClock(t *testing.T) {
	const jump = 240 * time.Hour
	w := afterReboot(savedAfter(wire.Pong{Clock: uint64((clusterTime + jump).Milliseconds()), ExpiryClock: uint64(clusterTime.Milliseconds())}))
	if wire.Milliseconds(w.Expiry) != clusterTime+time.Hour || wire.Milliseconds(w.Deadline) != clusterTime+jump+time.Hour {
		t.Fatalf("it is scheduled as %+v", w)
	}
}

func TestAnExpiryHasPassedAfterARebootIfOnlyTheDeadlineClockWasRead(t *testing.T) {
	w := afterReboot(savedAfter(wire.Pong{Clock: uint64(clusterTime.Milliseconds())}))
	if w.Expiry != 0 || w.ExpiresAt >= 0 || wire.Milliseconds(w.Deadline) != clusterTime+time.Hour {
		t.Fatalf("it is scheduled as %+v", w)
	}
}

func TestATimetableOfVersion040KeepsItsDeadlines(t *testing.T) {
	le, boot := binary.LittleEndian, steady.Boot{1, 15: 9}
	saved := le.AppendUint64(le.AppendUint32(le.AppendUint64(nil, 0), 1), uint64(clusterTime))
	saved = le.AppendUint64(append(saved, boot[:]...), uint64(time.Minute))
	if w := afterReboot(saved, time.Hour); wire.Milliseconds(w.Deadline) != clusterTime+time.Hour {
		t.Errorf("after a reboot it is scheduled as %+v", w)
	}
	var w Write
	table := NewTimetable(steady.Start{Boot: boot}, saved)
	if table.Schedule(&w, 1, time.Hour); w.Due != time.Hour+time.Minute {
		t.Errorf("in the same boot it is scheduled as %+v", w)
	}
}

func FuzzTimetable(f *testing.F) {
	saved, _ := savedAfter(wire.Pong{Clock: 5, ExpiryClock: 4})
	f.Add(saved)
	f.Fuzz(func(t *testing.T, saved []byte) {
		if w := afterReboot(saved, time.Hour); w.Expiry == 0 && w.ExpiresAt == 0 || w.Deadline == 0 && w.Due == 0 {
			t.Errorf("a write has lost its deadline or its expiry: %+v", w)
		}
	})
}
