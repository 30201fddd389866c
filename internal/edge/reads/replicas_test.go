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

func TestBusyFeedsSpreadOverTheBackups(t *testing.T) {
	for seed := range 2 {
		w := newWorld(t)
		w.core.config.Seed, w.cluster.Replicas[2-seed].Load, w.cluster.Replicas[1+seed].Load = uint64(seed), 1, 3
		w.write("t", 1)
		w.pass(tick)
		c := w.follow("t", 0)
		if w.pass(3 * spreadEvery); w.core.feed.link.Replica != 2-seed {
			t.Errorf("an idle feed is at replica %d, which is not the least loaded", w.core.feed.link.Replica)
		}
		const records = int(3 * spreadEvery / tick)
		for range records {
			w.write("t", 100_000)
			w.pass(tick)
		}
		if w.pass(time.Second); w.core.feed.link.Replica != 1+seed || c.records != 1+records {
			t.Errorf("edge %d follows replica %d, and its reader has %d records", seed, w.core.feed.link.Replica, c.records)
		}
	}
}
