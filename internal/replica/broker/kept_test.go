package broker

import (
	"errors"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

// pass lets the sweep go round, and deletes the log below the floor.
func (p *primary) pass(d time.Duration) {
	for range 4 {
		p.now += d / 4
		p.commitEntry(slices.Concat(p.verdicts(), (&wire.Command{Kind: wire.KindBarrier}).Append(nil)))
	}
	p.log.trim(p.Floor())
}

// keptPrimary has three unread records, an hour apart, in one parcel.
func keptPrimary(t *testing.T) (p *primary, commits []wire.Commit) {
	t.Helper()
	p = newPrimary2(func(l *Limits) { l.KeepBytes = 0 })
	for _, topic := range []string{"a/1", "b/1", "a/2"} {
		commits = append(commits, p.answered(t, p.visitNow("gw", newWrite(topic, topic))).Replies[0].Commit)
		p.pass(time.Hour)
	}
	k := p.Keeping()
	remains, err := p.NewReader(&p.log).LogRemains(k.Through, k.Swept, 1<<20, 1<<20, 1<<20)
	if err = errors.Join(err, p.commitEntry(AppendKeep(nil, &remains)).Err); err != nil {
		t.Fatal(err)
	}
	if p.pass(time.Second); p.Floor() < commits[2] {
		t.Fatalf("the floor is %d, below record %d", p.Floor(), commits[2])
	}
	return p, commits
}

func (p *primary) requireRecords(t *testing.T, request wire.Fetch, want wire.Result, topics ...string) {
	t.Helper()
	records, result := readAll(t, p.NewReader(&p.log), request)
	if result != want || !slices.EqualFunc(records, topics, func(r wire.Record, topic string) bool { return string(r.Payload) == topic }) {
		t.Fatalf("a read of %q after %d gave %v and %v, want %v and %q", request.Prefix, request.After, result, records, want, topics)
	}
}

func TestKeepCommandThatDoesNotFitChangesNothing(t *testing.T) {
	p, commits := keptPrimary(t)
	k := p.Keeping()
	for name, stretch := range map[string]logread.Remains{
		"begins in a parcel": {After: commits[0], Through: k.Through},
		"ends in a parcel":   {After: commits[0] - 1, Through: commits[1]},
		"is not yet swept":   {After: k.Through, Through: p.entry.Commit + 1000},
		"leaves a gap":       {After: p.entry.Commit + 1000, Through: p.entry.Commit + 1001},
	} {
		if err := p.commitEntry(AppendKeep(nil, &stretch)).Err; !errors.Is(err, topiclog.ErrStaleKeep) {
			t.Errorf("a stretch that %s: %v", name, err)
		}
	}
	cut := logread.Remains{After: commits[0] - 1, Through: k.Through, Records: []byte("short")}
	if err := p.commitEntry(AppendKeep(nil, &cut)).Err; !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("a record that is cut short: %v", err)
	}
	p.requireRestartChangesNothing(t)
	p.requireRecords(t, wire.Fetch{}, wire.OK, "a/1", "b/1", "a/2")
}

func TestAgeLimitReleasesKeptRecordsOneByOne(t *testing.T) {
	p, commits := keptPrimary(t)
	p.commitEntry(p.operatorNow(AppendConfigure(nil, Limits{MaxAge: 150 * time.Minute}, FieldMaxAge)))
	p.pass(time.Second)
	p.requireRestartChangesNothing(t)
	p.requireRecords(t, wire.Fetch{}, wire.OK, "b/1", "a/2")
	p.requireRecords(t, wire.Fetch{After: commits[0] - 1, Prefix: []byte("a/")}, wire.Truncated)
	p.requireRecords(t, wire.Fetch{After: commits[0] - 1, Prefix: []byte("b/")}, wire.OK, "b/1")
	p.pass(3 * time.Hour)
	if p.requireRecords(t, wire.Fetch{}, wire.OK); p.Stats().KeptRecords != 0 {
		t.Errorf("%d records are still kept", p.Stats().KeptRecords)
	}
}

func TestDeletingTopicsGivesUpOnlyTheirKeptRecords(t *testing.T) {
	p, commits := keptPrimary(t)
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "a/", false)))
	p.pass(time.Second)
	p.requireRecords(t, wire.Fetch{}, wire.OK, "a/1", "b/1", "a/2")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "a/", true)))
	p.pass(time.Second)
	p.requireRestartChangesNothing(t)
	p.requireRecords(t, wire.Fetch{}, wire.OK, "b/1")
	p.requireRecords(t, wire.Fetch{After: commits[0] - 1, Prefix: []byte("a/")}, wire.Truncated)
	p.requireRecords(t, wire.Fetch{After: commits[0] - 1, Prefix: []byte("b/")}, wire.OK, "b/1")
}
