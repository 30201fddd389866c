package signing

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/sparselog"
	"corvale.example/harrowgate/internal/proto/renewal"
)

func TestASightingIsHeldUntilASignerHasRecordedIt(t *testing.T) {
	s, now := sightings{Held: map[sightingKey]sighting{}}, time.Now()
	s.note(sightingKey{}, sighting{Rotation: "old"})
	for i, step := range []struct {
		report      renewal.Report
		shown, held int
	}{
		{renewal.Report{Run: "killed", Number: 7, Recorded: 6}, 1, 1},
		{renewal.Report{Run: "killed", Number: 8, Recorded: 6}, 0, 1},
		{renewal.Report{Run: "next", Number: 9, Recorded: 8}, 1, 1},
		{renewal.Report{Run: "next", Number: 10, Recorded: 9}, 0, 0},
	} {
		var work renewal.Work
		now = now.Add(recordPatience)
		s.settle(&step.report, now)
		s.show(&work, &step.report, now)
		if len(work.Seen) != step.shown || len(s.Held) != step.held || s.Lost != "" {
			t.Fatalf("step %d: %d shown, %d held, lost in %q", i, len(work.Seen), len(s.Held), s.Lost)
		}
	}
}

func TestAnEdgeRemembersThatItHasLostASighting(t *testing.T) {
	dir, d, restarted := t.TempDir(), NewDesk(nil, nil, nil), NewDesk(nil, nil, nil)
	for i := range maxSeenInRotation + 1 {
		d.seen.note(sightingKey{Signature: fmt.Sprint(i)}, sighting{Rotation: "old"})
	}
	if _, err := d.save(dir); err != nil {
		t.Fatal(err)
	}
	restarted.Load(dir, nil)
	if !restarted.Uses(renewal.UsesQuery{Authority: "old"}, nil).Lost || restarted.Uses(renewal.UsesQuery{Authority: "later"}, nil).Lost {
		t.Error("a loss for lack of room is not reported for its rotation alone")
	}
}

// meetFleet has the desk of a folder see so many clients of the old authority, and save them.
func meetFleet(t *testing.T, dir string, clients int, at time.Time) {
	t.Helper()
	d := NewDesk(nil, nil, nil)
	d.Load(dir, nil)
	for i := range clients {
		name := fmt.Sprint("gw-", i)
		d.seen.note(sightingKey{Signature: name}, sighting{Certificate: []byte(name), First: at, Last: at, Rotation: "old", Behind: &renewal.Client{Name: name}})
		if i%20_000 == 0 || i == clients-1 {
			err := d.balance(dir)
			if _, unsaved := d.save(dir); errors.Join(err, unsaved) != nil {
				t.Fatal(err, unsaved)
			}
			if len(d.seen.Held) > spillAlone {
				t.Fatalf("%d stay in memory", len(d.seen.Held))
			}
		}
	}
}

func TestAnEdgeKeepsALargeFleetsHandshakesWhileTheSignerIsDown(t *testing.T) {
	const fleet, twice = 100_000, 2000
	dir, d := t.TempDir(), NewDesk(nil, nil, nil)
	meetFleet(t, dir, fleet, time.Now().Add(-2*time.Hour))
	meetFleet(t, dir, twice, time.Now())
	meetFleet(t, dir, 10, time.Now()) // which stay in memory
	d.Load(dir, nil)
	listed := map[string]bool{}
	for query, more := (renewal.UsesQuery{Authority: "old"}), true; more; {
		page := d.Uses(query, nil)
		if more = page.More; page.Lost {
			t.Fatal("some are lost")
		}
		for _, use := range page.Uses {
			listed[use.Name], query.After = true, use.Name
		}
	}
	early, late := map[string]bool{}, map[string]bool{}
	d.exchanges++
	for report := (renewal.Report{Run: "signer", Number: 1}); len(d.seen.Held) > 0; report.Number++ {
		var work renewal.Work
		d.seen.show(&work, &report, time.Now())
		for i, name := range work.Seen {
			if work.Ages[i].First > time.Hour {
				early[string(name)] = true
			}
			if work.Ages[i].Last < time.Hour {
				late[string(name)] = true
			}
		}
		report.Recorded = report.Number
		d.seen.settle(&report, time.Now())
		if err := d.balance(dir); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := os.Stat(d.overflow.path); len(listed) != fleet || len(early) != fleet || len(late) != twice || err == nil {
		t.Errorf("it lists %d, and shows the signer %d first handshakes and %d later ones; its file: %v", len(listed), len(early), len(late), err)
	}
}

func TestADamagedOverflowCountsAsALossInItsRotationAlone(t *testing.T) {
	for _, from := range []int{0, 2 * os.Getpagesize()} {
		dir, d := t.TempDir(), NewDesk(nil, nil, nil)
		meetFleet(t, dir, 2*spillAlone, time.Now())
		d.Load(dir, nil)
		text, err := os.ReadFile(d.overflow.path)
		copy(text[from:], bytes.Repeat([]byte{0xa5}, len(text)))
		if err := errors.Join(err, os.WriteFile(d.overflow.path, text, 0o600)); err != nil {
			t.Fatal(err)
		}
		before := d.Uses(renewal.UsesQuery{Authority: "old"}, nil).Lost
		d.exchanges++
		err = d.balance(dir)
		if !before || err == nil || !d.Uses(renewal.UsesQuery{Authority: "old"}, nil).Lost || d.Uses(renewal.UsesQuery{Authority: "later"}, nil).Lost {
			t.Errorf("damage from byte %d is not reported for its rotation alone: %v", from, err)
		}
	}
}

func TestAnEdgeThatCrashesJustAfterAHandshakeDoesNotHideIt(t *testing.T) {
	dir := t.TempDir()
	meetFleet(t, dir, 1, time.Now())
	for i, beforeCrash := range []func(*Desk){
		func(*Desk) {},
		func(d *Desk) { d.trail.setAside() }, // a save has begun
		func(d *Desk) { _ = d.trail.write([]byte("\n{\"torn")) },
		func(*Desk) {},
		func(d *Desk) { _, _ = d.save(dir) },
	} {
		d, restarted, name := NewDesk(nil, nil, sparselog.New(slog.Default())), NewDesk(nil, nil, nil), fmt.Sprint("copy-", i)
		d.Load(dir, nil)
		d.hold(sightingKey{Signature: name}, sighting{Last: time.Now(), Rotation: "old", Behind: &renewal.Client{Name: name}})
		beforeCrash(d)
		restarted.Load(dir, nil)
		if page := restarted.Uses(renewal.UsesQuery{Authority: "old"}, nil); len(page.Uses) != i+2 || page.Lost {
			t.Fatalf("after crash %d it has %+v", i, page)
		}
	}
}
