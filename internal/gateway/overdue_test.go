package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
)

// Sent with the run's start as its deadline, it would run if the cluster's clock had been set back by a little.
func TestAWriteThatWasDueBeforeARestartHasExpired(t *testing.T) {
	boot := steady.Boot{1}
	table := Timetable{start: steady.Start{Boot: boot, Uptime: time.Hour}, runs: []run{{through: 2, boot: idOf(boot)}}}
	var overdue, timely Write
	table.Schedule(&overdue, 1, time.Minute)
	table.Schedule(&timely, 2, time.Hour+time.Minute)
	if overdue.Deadline != Expired || overdue.Due != 0 || timely.Deadline != 0 || timely.Due != time.Minute {
		t.Fatalf("they are scheduled as %+v and %+v", overdue, timely)
	}
}

func TestAWriteThatWasDueBeforeItsClientBeganHasExpired(t *testing.T) {
	table := NewTimetable(steady.Start{Wall: 1000 * time.Hour}, nil)
	var w Write
	if table.Schedule(&w, 1, table.Stored(-time.Hour)); w.Deadline != Expired || w.Due != 0 {
		t.Fatalf("it is scheduled as %+v", w)
	}
}

func TestARunOnTheFormerClockOfUptimeKeepsItsDeadlines(t *testing.T) {
	former, present := steady.Start{Boot: steady.Boot{1}, Uptime: time.Hour}, steady.Start{Boot: steady.Boot{2}, Uptime: 2 * time.Hour}
	table := Timetable{start: present, runs: []run{{through: 1, skew: unknownSkews, boot: idOf(former.Boot)}}}
	table.Adopt(former, present)
	var w Write
	if table.Schedule(&w, 1, time.Hour+time.Minute); w.Due != time.Minute {
		t.Fatalf("it is scheduled as %+v", w)
	}
}

func TestAWriteThatAwaitsAReadingLeavesADeadEdge(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.edges = make([]fakeEdge, 2)
	d := w.withTicket("gw")
	d.timed("first")
	w.edges[d.core.Memory().Edge-1].dead = true
	d.core.DoubtClock()
	d.add("t", "second")
	d.core.queue.at(0).Due = w.now + 15*time.Second
	d.step()
	w.run(2 * time.Second)
	d.wantOutcomes(Acknowledged, Acknowledged)
}

// The earlier run may have given them up for another reason, such as a header that the cluster cannot yet store.
func TestAWriteThatWasGivenUpBeforeARestartIsCalledLateOnlyIfItIs(t *testing.T) {
	for _, storedIn := range []steady.Boot{{1}, {2}} {
		table := Timetable{
			start: steady.Start{Boot: steady.Boot{2}, Uptime: time.Hour}, passed: bothClocks{time.Hour},
			runs: []run{{through: 2, boot: idOf(storedIn)}}, givenUp: 2,
		}
		var overdue, timely Write
		table.Schedule(&overdue, 1, time.Minute)
		table.Schedule(&timely, 2, time.Hour+time.Minute)
		if overdue.Deadline != Expired || overdue.Unsure || timely.Deadline != Expired || !timely.Unsure {
			t.Errorf("from boot %d they are scheduled as %+v and %+v", storedIn[0], overdue, timely)
		}
	}
}
