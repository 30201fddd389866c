package reads

import (
	"testing"
	"time"
)

func TestNewReadersAvoidABackupThatAnnouncesItselfAndAnswersNoRead(t *testing.T) {
	w := newWorld(t)
	w.write("t", 1)
	w.mute, w.cluster.Replicas[2].Load = 1, 1
	// slowReads has a new reader come every second, and counts those that get no record within it.
	slowReads := func(readers int) (slow int) {
		for range readers {
			c := w.follow("t", 0)
			if w.pass(time.Second); c.records != 1 {
				slow++
			}
			w.core.Close(w.now, c.Client)
			w.clients = nil
		}
		return slow
	}
	if slow := slowReads(6); slow == 0 {
		t.Fatal("the mute backup was not tried")
	}
	if slow := slowReads(300); slow > 8 {
		t.Errorf("%d of 300 readers were kept waiting", slow)
	}
	w.mute = 0
	w.pass(longestMute)
	w.scans = [3]int{}
	if slow := slowReads(3); slow > 0 || w.scans[1] == 0 {
		t.Errorf("once the backup was well, %d readers waited, and the scans were %v", slow, w.scans)
	}
}
