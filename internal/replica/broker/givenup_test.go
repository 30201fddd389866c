package broker

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAFilterThatIsGivenUpStaysSoThroughACheckpointAndCostsNoOther(t *testing.T) {
	p := releasingPrimary()
	p.upgradeTo(wire.LatestFormat)
	p.readFilter(t, "bridge", "+/+/open", false)
	p.readFilter(t, "meter", "+/7/open", false)
	command, report := p.put(t, "commands/7/open"), p.put(t, "reports/1/open")
	samples := []SparedSample{{Topic: []byte("commands/7/open"), Commit: command, Bytes: 10}, {Topic: []byte("reports/1/open"), Commit: report, Bytes: 1000}}
	largest := p.LargestInterests(samples, 100, 10, false)
	if want := []Interest{{Text: "+/+/open", IsFilter: true}}; !slices.Equal(largest, want) {
		t.Fatalf("the largest are %v", largest)
	}
	p.commitEntry(AppendStopSparing(nil, largest...))

	loaded, err := Load(bytes.NewReader(checkpointOf(t, p.Broker)))
	if err != nil || !loaded.Keeping().GivingUp {
		t.Fatalf("after a checkpoint the sweep is not awaited: %v", err)
	}
	p.Broker = loaded
	p.pass(2 * time.Second)
	p.commitEntry(AppendConfigure(nil, Limits{MaxBytes: 1}, FieldMaxBytes))
	p.pass(5 * time.Second)
	p.requireReleased(t, "reports/1/open", report, true)
	p.requireReleased(t, "commands/7/open", command, false)
}

func TestAFirstRoundLeavesASmallInterestThatASampleOverrates(t *testing.T) {
	p := releasingPrimary()
	p.upgradeTo(wire.LatestFormat)
	p.issue("room", 1, "reports/")
	p.issue("meter", 1, "commands/7")
	samples := []SparedSample{
		{Topic: []byte("commands/7"), Commit: p.put(t, "commands/7"), Bytes: 1000}, {Topic: []byte("reports/1"), Commit: p.put(t, "reports/1"), Bytes: 15000},
	}
	for first, want := range map[bool][]Interest{true: {{Text: "reports/"}}, false: {{Text: "reports/"}, {Text: "commands/7"}}} {
		if got := p.LargestInterests(samples, 500, 10, first); !slices.Equal(got, want) {
			t.Errorf("in a first round (%t) the largest are %v", first, got)
		}
	}
}

func TestAListOfInterestsThatIsCutShortChangesNothing(t *testing.T) {
	p := releasingPrimary()
	p.upgradeTo(wire.LatestFormat)
	p.commitEntry((&wire.Command{Kind: kindStopSparing, Body: []byte{0, 1, 'a', 0, 9, 'b'}}).Append(nil))
	if through := p.UnsparedFor(Interest{Text: "a"}); through != 0 || p.Keeping().GivingUp {
		t.Errorf("records through %d are given up", through)
	}
}
