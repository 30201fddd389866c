package broker

import (
	"errors"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/lineage"
)

// run commits one of the primary's own commands, and returns why it changed nothing.
func (p *primary) run(command []byte) error { return p.commitEntry(command).Err }

func (p *primary) review() (r RestoreReview) {
	for from := p.ReviewRestore(&r, 0); from != 0; from = p.ReviewRestore(&r, from) {
	}
	return r
}

func TestAnUnfinishedRestoreReleasesNothing(t *testing.T) {
	p := releasingPrimary()
	read := p.put(t, "meters/1")
	p.goBack()
	p.readUp(t, "billing", false, "meters/")
	aged := p.put(t, "alarms/1")
	p.commitEntry(AppendConfigure(nil, Limits{MaxAge: time.Second}, FieldMaxAge))
	p.pass(4 * time.Second)
	p.requireRestartChangesNothing(t)
	p.requireReleased(t, "meters/1", read, false)
	p.requireReleased(t, "alarms/1", aged, false)

	p.commitEntry(AppendFinishRestore(nil, p.Lineage().History.Began, false))
	p.pass(2 * time.Second)
	p.requireReleased(t, "meters/1", read, true)
	p.requireReleased(t, "alarms/1", aged, true)
}

func TestARestoreThatVersion040FoundWaitsForFinishInFormat5(t *testing.T) {
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format4)
	p.commitEntry(AppendFollow(nil, 0, Unsure, nil))
	record := p.put(t, "meters/1")
	p.readUp(t, "billing", false, "meters/")
	p.head.Format = uint8(wire.Format5)
	p.commitEntry(AppendFollow(nil, 0, RegisterMark{Size: 9}, nil))
	p.pass(2 * time.Second)
	p.requireReleased(t, "meters/1", record, false)
	p.commitEntry(AppendFinishRestore(nil, 0, false))
	p.pass(2 * time.Second)
	p.requireReleased(t, "meters/1", record, true)
}

func TestADecisionOnCommandsIsFinalAndOutlastsTheNextRestore(t *testing.T) {
	p := releasingPrimary()
	p.put(t, "commands/gw-7/valves")
	p.goBack()
	first := p.Lineage().History.Began
	for range 2 {
		if err := p.run(AppendFinishRestore(nil, first, true)); err != nil {
			t.Fatal(err)
		}
	}
	if err := p.run(AppendFinishRestore(nil, first, false)); !errors.Is(err, lineage.ErrDecided) {
		t.Errorf("the other decision: %v", err)
	}
	p.goBack()
	if err := p.run(AppendFinishRestore(nil, first, true)); !errors.Is(err, lineage.ErrOtherRestore) {
		t.Errorf("a late copy of the first decision: %v", err)
	}
	p.requireRestartChangesNothing(t)
	if l := p.Lineage(); !l.Unfinished || l.Undecided != l.History.Began || l.Cancelled != first {
		t.Errorf("the lineage is %+v", l)
	}
}

func TestASecondSalvageLeavesTheFirstOnesLastEntriesUncertain(t *testing.T) {
	p := releasingPrimary()
	p.put(t, "commands/gw-7/valves")
	shared := p.entry.Commit
	last := p.put(t, "commands/gw-7/valves")
	p.salvageAfter(shared)
	p.goBack()
	p.requireRestartChangesNothing(t)
	if l := p.Lineage(); l.Uncertain.Have(shared) || !l.Uncertain.Have(last) {
		t.Errorf("of %d and %d, the uncertain entries are %+v", shared, last, l.Uncertain)
	}
}

// salvageAfter begins a history whose survivor knew its log to be committed through shared.
func (p *primary) salvageAfter(shared wire.Commit) {
	p.head.Format, p.head.Last = uint8(wire.Format5), p.head.Last+1000
	p.commitEntry(AppendBeginHistory(nil, [16]byte{2}, [16]byte{1}, shared))
}

func TestLastEntriesStayUncertainAfterAnyNumberOfSalvages(t *testing.T) {
	p := releasingPrimary()
	var lasts []wire.Commit
	for range 2 * len(wire.Tails{}) {
		shared := p.put(t, "commands/gw-7/valves")
		lasts = append(lasts, p.put(t, "commands/gw-7/valves"))
		p.salvageAfter(shared)
	}
	for _, last := range lasts {
		if l := p.Lineage(); !l.Uncertain.Have(last) {
			t.Errorf("command %d is not among the uncertain entries %+v", last, l.Uncertain)
		}
	}
}

func TestAReviewListsUncertainCommandsAndLeavesOutReports(t *testing.T) {
	p := releasingPrimary()
	p.issue("gateways", 1, "commands/")
	p.issue("control", 1, "reports/")
	shared := p.put(t, "commands/sure")
	p.put(t, "commands/unsure")
	p.put(t, "reports/7")
	p.put(t, "meters/7")
	p.salvageAfter(shared)
	p.put(t, "commands/sure")
	p.requireRestartChangesNothing(t)
	r := RestoreReview{Commands: wire.PrefixesOf([]string{"commands/"})}
	if p.ReviewRestore(&r, 0); r.Waiting.Unclear != "reports/7" || r.Uncertain.Unclear != "reports/7" {
		t.Errorf("without a word on reports, the review is %+v", r)
	}
	r = RestoreReview{Commands: r.Commands, Reports: wire.PrefixesOf([]string{"alarms/", "reports/"})}
	if p.ReviewRestore(&r, 0); r.Waiting.Count != 2 || r.Waiting.Unclear != "" || !slices.Equal(r.Uncertain.First, []string{"commands/unsure"}) {
		t.Errorf("the review is %+v", r)
	}
	p.commitEntry(AppendFinishRestore(nil, p.Lineage().History.Began, true, "reports/"))
	p.requireRestartChangesNothing(t)
	if !p.Lineage().Reports.Cover([]byte("reports/7")) {
		t.Errorf("the lineage is %+v", p.Lineage())
	}
}

func TestAReviewListsOnlyWhatGatewaysWaitForAndTheHoldsThatAreNew(t *testing.T) {
	p := releasingPrimary()
	for _, name := range []string{"absent", "behind", "done"} {
		p.issue(name, 1, "commands/"+name+"/")
		p.put(t, "commands/"+name+"/valves")
	}
	p.put(t, "meters/1")
	p.operate(t, "behind", true, wire.PositionOpen, "commands/behind/", 0)
	p.readUp(t, "done", true, "commands/done/")
	p.goBack()
	p.issue("newer", 1, "commands/newer/")
	p.put(t, "commands/newer/valves")
	if r := p.review(); !slices.Equal(r.Waiting.First, []string{"commands/absent/valves", "commands/behind/valves"}) || !slices.Equal(r.Followers, []string{"newer"}) {
		t.Errorf("the review is %+v", r)
	}
}

func FuzzHistoryCommands(f *testing.F) {
	for kind := range uint8(kindConfirmDisks - kindBeginHistory + 1) {
		f.Add(kind, make([]byte, 16))
	}
	f.Add(uint8(1), []byte("\x02\x00\x01nprefix"))
	f.Add(uint8(2), make([]byte, 9))
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		p := releasingPrimary()
		p.put(t, "t")
		p.goBack()
		p.commitEntry(named(kindBeginHistory+wire.Kind(kind)%(kindConfirmDisks-kindBeginHistory+1), "owner", body[:min(len(body), 1024)]).Append(nil))
		p.requireRestartChangesNothing(t)
	})
}

func TestAReviewListsCommandsWhoseGatewayHasNeitherPositionNorHold(t *testing.T) {
	p := releasingPrimary()
	p.put(t, "commands/done/valves")
	p.readUp(t, "done", true, "commands/done/")
	shared := p.put(t, "meters/1")
	p.put(t, "commands/unknown/valves")
	p.salvageAfter(shared)
	r, want := RestoreReview{Commands: wire.PrefixesOf([]string{"commands/"})}, []string{"commands/unknown/valves"}
	if p.ReviewRestore(&r, 0); !slices.Equal(r.Waiting.First, want) || !slices.Equal(r.Uncertain.First, want) {
		t.Errorf("the review is %+v", r)
	}
}
