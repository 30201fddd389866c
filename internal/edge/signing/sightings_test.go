package signing

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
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
	for name, lose := range map[string]func(*sightings){
		"for lack of room": func(s *sightings) {
			for i := range maxSeenInRotation {
				s.note(sightingKey{Signature: fmt.Sprint(i)}, sighting{Rotation: "old"})
			}
		},
		"to an old signer": func(s *sightings) { s.show(new(renewal.Work), new(renewal.Report), time.Now()) },
	} {
		dir, d, restarted := t.TempDir(), NewDesk(nil, nil, nil), NewDesk(nil, nil, nil)
		d.seen.note(sightingKey{}, sighting{Rotation: "old"})
		lose(&d.seen)
		if _, err := d.save(dir); err != nil {
			t.Fatal(err)
		}
		restarted.Load(dir, nil)
		if !restarted.Uses(renewal.UsesQuery{Authority: "old"}, nil).Lost || restarted.Uses(renewal.UsesQuery{Authority: "later"}, nil).Lost {
			t.Errorf("a loss %s is not reported for its rotation alone", name)
		}
	}
}

func TestAnEdgeKeepsALargeFleetsHandshakesWhileTheSignerIsDown(t *testing.T) {
	const fleet = 100_000
	s := sightings{Held: map[sightingKey]sighting{}}
	for i := range fleet {
		s.note(sightingKey{Signature: fmt.Sprint(i)}, sighting{Rotation: "old"})
	}
	var err error
	if s.Lost != "" {
		err = fmt.Errorf("it has kept %d of %d", len(s.Held), fleet)
	}
	knownbug.Expect(t, err)
}
