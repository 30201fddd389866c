package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
)

// Sent with the run's start as its deadline, it would run if the cluster's clock had been set back by a little.
func TestAWriteThatWasDueBeforeARestartHasExpired(t *testing.T) {
	boot := steady.Boot{1}
	table := Timetable{start: steady.Start{Boot: boot, Uptime: time.Hour}, runs: []run{{through: 2, boot: boot}}}
	var overdue, timely Write
	table.Schedule(&overdue, 1, time.Minute)
	table.Schedule(&timely, 2, time.Hour+time.Minute)
	if overdue.Deadline != Expired || overdue.Due != 0 || timely.Deadline != 0 || timely.Due != time.Minute {
		t.Fatalf("they are scheduled as %+v and %+v", overdue, timely)
	}
}
