package broker

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
)

func (p *primary) storeTags(t *testing.T, name string, tags ...uint64) {
	t.Helper()
	var writes []wire.Write
	for _, tag := range tags {
		writes = append(writes, newWrite("t", ""))
		writes[len(writes)-1].Tag = tag
	}
	p.now += time.Minute
	p.answered(t, p.visitNow(name, writes...))
}

func (p *primary) askAbout(t *testing.T, name string, tag uint64) (a question.Answer) {
	t.Helper()
	key := wire.KeyOf(name)
	if complete, err := p.Answer(0, &question.Question{Keys: key[:], Tag: tag}, &a); !complete {
		t.Fatal(err)
	}
	return a
}

func (p *primary) expectTag(t *testing.T, name string, tag uint64, want string) {
	t.Helper()
	if got := p.askAbout(t, name, tag).Tag; got.Stored != want {
		t.Errorf("of %s the answer is %+v, want %s", name, got, want)
	}
}

func (p *primary) expectHourOf(t *testing.T, states map[string]string) {
	t.Helper()
	for name, want := range states {
		if got, _ := new(p.askAbout(t, name, 0)).Judge(0, time.Hour); got != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
}

func TestAnUpgradeLeavesUnknownWhatFormat4DidNotKeep(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format4)
	p.storeTags(t, "tagged", 9, 5)
	p.storeTags(t, "plain", 0)
	if _, err := p.Answer(0, new(question.Question), nil); !errors.Is(err, question.ErrFormat) {
		t.Errorf("in format 4 a question gives %v", err)
	}
	p.head.Format = uint8(wire.Format5)
	p.storeTags(t, "new", 1, 3)
	p.requireRestartChangesNothing(t)
	p.expectHourOf(t, map[string]string{"tagged": question.Unknown, "plain": question.Unknown, "new": ""})
	p.expectTag(t, "new", 2, question.No)
	p.expectTag(t, "tagged", 9, question.Unknown)

	p.head.Clock += 3602_000
	p.storeTags(t, "tagged", 6)
	p.expectHourOf(t, map[string]string{"tagged": "", "plain": question.Silent, "new": question.Silent})
	p.expectTag(t, "tagged", 5, question.Yes)
	p.expectTag(t, "tagged", 9, question.Unknown)
}

func TestAGatewayIsNotCalledSilentBecauseTheDateWasSlow(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.LatestFormat)
	p.head.Clock += 10 * 3600_000
	p.commitEntry(AppendLead(nil, 2*time.Hour))
	p.storeTags(t, "early", 0)
	p.head.Clock += 3602_000
	p.storeTags(t, "recent", 0)
	p.commitEntry(AppendLead(nil, 0))
	p.storeTags(t, "later", 0)
	p.expectHourOf(t, map[string]string{"early": question.Silent, "recent": question.Unknown, "later": ""})
	p.head.Clock += 3602_000
	p.storeTags(t, "other", 0)
	p.expectHourOf(t, map[string]string{"early": question.Silent, "recent": question.Silent, "later": question.Silent})
}

func TestAFullTableOfTagsGivesNoWrongAnswer(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format5)
	sizes := capacity.Defaults()
	sizes[capacity.Tags] = 2
	p.commitEntry(AppendGrow(nil, sizes))
	p.storeTags(t, "first", 7)
	p.storeTags(t, "plain", 0)
	p.expectHourOf(t, map[string]string{"plain": "", "absent": question.Never})
	p.storeTags(t, "left out", 0)
	p.expectHourOf(t, map[string]string{"first": "", "left out": question.Unknown})
	if got := p.Inspect("plain").LastTag; got != (wire.LastTag{}) {
		t.Errorf("a gateway without tags is told %+v", got)
	}
	p.storeTags(t, "third", 1)
	p.expectHourOf(t, map[string]string{"first": question.Unknown})
	p.expectTag(t, "first", 7, question.Unknown)
	p.storeTags(t, "first", 8)
	p.expectTag(t, "first", 7, question.Unknown)
	p.expectTag(t, "first", 8, question.Yes)
}

func TestAReplicaThatIsBehindOrHasSplitAnswersNoQuestion(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format5)
	p.storeTags(t, "g", 1)
	refuses := func(q question.Question, want error) {
		t.Helper()
		_, ofGateways := p.Answer(0, &q, new(question.Answer))
		if _, ofTopics := p.NewestRecords(0, &q); !errors.Is(ofGateways, want) || !errors.Is(ofTopics, want) {
			t.Errorf("%+v gives %v and %v, want %v", q, ofGateways, ofTopics, want)
		}
	}
	refuses(question.Question{AtLeast: p.entry.Commit + 1}, question.ErrBehind)
	refuses(question.Question{Generation: 2}, question.ErrBehind)
	p.splits.Map = (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: p.entry.Commit})
	refuses(question.Question{}, question.ErrSplit)
}
