package broker

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

type spared struct {
	topic  string
	commit wire.Commit
	size   int
}

func (b *Broker) holdingsOf(list ...spared) *Holdings {
	var records []byte
	for _, s := range list {
		records = (&wire.Record{Commit: s.commit, Topic: []byte(s.topic), Payload: make([]byte, s.size)}).AppendStamped(records)
	}
	h := new(Holdings)
	b.CountSpared(h, records, list[len(list)-1].commit, 1)
	return h
}

func TestAFilterThatIsGivenUpStaysSoThroughACheckpointAndCostsNoOther(t *testing.T) {
	p := releasingPrimary()
	p.upgradeTo(wire.LatestFormat)
	p.readFilter(t, "bridge", "+/+/open", false)
	p.readFilter(t, "meter", "+/7/open", false)
	command, report := p.put(t, "commands/7/open"), p.put(t, "reports/1/open")
	largest, _ := p.holdingsOf(spared{"commands/7/open", command, 10}, spared{"reports/1/open", report, 1000}).Largest(100, 10)
	if want := []InterestKey{Interest{Text: "+/+/open", IsFilter: true}.Key()}; !slices.Equal(largest, want) {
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

func TestTheLargestHoldingsAreChosenUntilTheRestFit(t *testing.T) {
	p := releasingPrimary()
	p.upgradeTo(wire.LatestFormat)
	p.issue("room", 1, "reports/")
	p.issue("meter", 1, "commands/7")
	h := p.holdingsOf(spared{"commands/7", p.put(t, "commands/7"), 1000}, spared{"reports/1", p.put(t, "reports/1"), 2000}, spared{"unread/1", p.put(t, "unread/1"), 9000})
	both := []InterestKey{Interest{Text: "reports/"}.Key(), Interest{Text: "commands/7"}.Key()}
	for _, c := range []struct {
		room       int64
		most, want int
		enough     bool
	}{{4000, 9, 0, true}, {1500, 9, 1, true}, {500, 9, 2, true}, {500, 1, 1, false}} {
		if got, enough := h.Largest(c.room, c.most); !slices.Equal(got, both[:c.want]) || enough != c.enough {
			t.Errorf("%+v: the largest are %v, and enough: %t", c, got, enough)
		}
	}
}

func TestAListOfInterestsThatIsCutShortChangesNothing(t *testing.T) {
	p := releasingPrimary()
	p.upgradeTo(wire.LatestFormat)
	p.commitEntry((&wire.Command{Kind: kindStopSparing, Body: append(wire.AppendU64(nil, Interest{Text: "a"}.Key()), 1)}).Append(nil))
	if through := p.UnsparedFor(Interest{Text: "a"}); through != 0 || p.Keeping().GivingUp {
		t.Errorf("records through %d are given up", through)
	}
}
