package datagramdoor

import (
	"context"
	"regexp"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestATeamHasAsManyReadersAsItsWorkNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		worked  time.Duration
		swamped bool
		want    int
	}{
		"nearly idle":          {shift / 10, false, 0},
		"half a processor":     {shift / 2, false, 2},
		"a processor":          {shift, false, 4},
		"more than all manage": {8 * shift, false, 7},
		"a sudden flood":       {shift / 10, true, 7},
	} {
		if got := teamSize(7, c.worked, c.swamped); got != c.want {
			t.Errorf("%s: %d readers, want %d", name, got, c.want)
		}
	}
}

// A goroutine in a system call keeps its processor, so as many readers as processors would leave the links none.
func TestATeamsReadersWaitInGosPoller(t *testing.T) {
	d := newDoor()
	if d.commands = new(Commands); d.Listen(t.Context(), "127.0.0.1:0") != nil {
		t.Fatal("it cannot listen")
	}
	defer d.Close()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	running.Go(func() {
		for team := d.newTeam(); ctx.Err() == nil; {
			team.work(ctx, len(d.sockets))
		}
	})
	readers, stacks := regexp.MustCompile(`\[(syscall|IO wait).*\n(?:.+\n)*.*\(\*reader\)\.turn`), make([]byte, 1<<20)
	for seen := 0; seen < 20; time.Sleep(time.Millisecond) {
		for _, reader := range readers.FindAllSubmatch(stacks[:runtime.Stack(stacks, true)], -1) {
			if seen++; string(reader[1]) == "syscall" {
				t.Fatalf("a reader waits in a system call: %s", reader[0])
			}
		}
		if ctx.Err() != nil {
			t.Fatal("no reader was seen to wait")
		}
	}
}
