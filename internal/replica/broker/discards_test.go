package broker

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// fetchAll reads to the head as a client does, a record at a time.
func (p *primary) fetchAll(t *testing.T, fetch wire.Fetch) (payloads string, last wire.Delivery) {
	t.Helper()
	for released := false; ; fetch.Onward = last.Onward && last.View == 0 {
		q := logread.Query{Fetch: fetch}
		q.Limit = 1
		if err := p.NewReader(&p.log).Serve(&q); err != nil {
			t.Fatal(err)
		}
		last, released = q.Answer, released || q.Answer.Released
		last.Released = released
		if last.Count > 0 {
			var r wire.Record
			_, _ = r.NextStamped(q.Answer.Data)
			payloads += string(r.Payload) + " "
		}
		if last.Result != wire.OK || last.Through >= last.Head {
			return payloads, last
		}
		if fetch.After = last.Through; last.View != 0 {
			fetch.SetPlace(last.Place())
		}
	}
}

func TestDiscardedKeptRecordsDoNotReturnWithTheirTopic(t *testing.T) {
	for _, format := range []wire.Format{wire.Format2, wire.Format3} {
		p, _ := keptPrimary(t)
		p.head.Format = uint8(format)
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, "b/", true)))
		p.pass(time.Second)
		p.answered(t, p.visitNow("gw", newWrite("b/1", "new")))
		p.pass(time.Second)
		if got, _ := p.fetchAll(t, wire.Fetch{}); got != "a/1 a/2 new " {
			t.Errorf("format %d gives %q", format, got)
		}
	}
}

func TestDiscardedRecordsAreNotReadFromTheLog(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format3)
	first := p.put(t, "a/1")
	p.put(t, "a/2")
	p.put(t, "junk/1")
	p.put(t, "junk/busy")
	p.put(t, "a/3")
	discard := p.operatorNow(AppendDropTopics(nil, "junk/", true))
	p.answered(t, p.visitNow("gw", newWrite("junk/busy", "unseen")))
	p.commitEntry(discard)
	p.answered(t, p.visitNow("gw", newWrite("junk/1", "new")))
	p.pass(time.Second)
	p.requireRestartChangesNothing(t)

	if got, last := p.fetchAll(t, wire.Fetch{}); got != "a/1 a/2 a/3 unseen new " || !last.Released {
		t.Errorf("a first read gives %q, and says released: %t", got, last.Released)
	}
	if got, last := p.fetchAll(t, wire.Fetch{After: first}); got != "a/2 " || last.Result != wire.Truncated {
		t.Errorf("a reader that missed them gets %q and %v", got, last.Result)
	}
	if got, last := p.fetchAll(t, wire.Fetch{After: first, Prefix: []byte("junk/other")}); got != "" || last.Result != wire.OK || last.Released {
		t.Errorf("a reader that missed nothing gets %q and %+v", got, last)
	}
}

// Format 3 let such a consumer go on. That waiver also hid later losses, so it no longer counts.
func TestAWiderConsumerIsToldOfADiscardOfFormat3(t *testing.T) {
	p := releasingPrimary()
	p.operate(t, "wide", false, wire.PositionOpen, "", 0)
	p.put(t, "junk/1")
	p.put(t, "a/1")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "junk/", true)))
	for _, format := range []wire.Format{wire.Format4, wire.Format5} {
		p.head.Format = uint8(format)
		p.pass(time.Second)
		p.requireRestartChangesNothing(t)
		read := p.readFrom("wide")
		if got, last := p.fetchAll(t, read); got != "" || last.Result != wire.Truncated {
			t.Errorf("in format %d it gets %q and %v", format, got, last.Result)
		}
		read.Onward = true
		if got, last := p.fetchAll(t, read); got != "a/1 " || last.Result != wire.OK || !last.Released {
			t.Errorf("in format %d, one that skips gets %q and %+v", format, got, last)
		}
	}
}

func TestALimitThatTookNoRecordDoesNotTruncateANewConsumer(t *testing.T) {
	for _, format := range []wire.Format{wire.Format4, wire.Format5} {
		p := releasingPrimary()
		p.head.Format = uint8(format)
		p.expire()
		p.put(t, "junk/1")
		p.put(t, "a/1")
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, "junk/", true)))
		p.operate(t, "wide", false, wire.PositionOpen, "", 0)
		p.pass(2 * time.Second)
		if got, last := p.fetchAll(t, p.readFrom("wide")); got != "a/1 " || last.Result != wire.OK {
			t.Errorf("in format %d it gets %q and %v", format, got, last.Result)
		}
	}
}

// readFrom returns the first read of an owner that goes by its named position.
func (p *primary) readFrom(owner string) wire.Fetch {
	c := p.positionOf(owner)
	return wire.Fetch{After: c.Position, Made: c.Made, Reader: wire.ReaderOf(wire.KeyOf(owner)), Prefix: []byte(c.Prefix)}
}

// dropLog has the floor pass all that is committed.
func (p *primary) dropLog(t *testing.T) {
	t.Helper()
	p.pass(2 * time.Second)
	k := p.Keeping()
	remains, err := p.NewReader(&p.log).LogRemains(k.Through, k.Swept, 1<<20, 1<<20, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	p.commitEntry(AppendKeep(nil, &remains))
	p.pass(2 * time.Second)
	if len(p.topicLog.View().Discards.List) > 0 {
		t.Fatalf("the discard is remembered with the floor at %d", p.Floor())
	}
}

func TestADiscardStopsOnlyTheWiderConsumersThatMissedItsRecords(t *testing.T) {
	inFormats4And5(t, testWiderConsumersOfADiscard)
}

func inFormats4And5(t *testing.T, test func(*testing.T, wire.Format)) {
	for _, format := range []wire.Format{wire.Format4, wire.Format5} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(t, format) })
	}
}

func testWiderConsumersOfADiscard(t *testing.T, format wire.Format) {
	p := releasingPrimary()
	p.head.Format = uint8(format)
	p.operate(t, "behind", false, wire.PositionOpen, "", 0)
	p.operate(t, "ahead", false, wire.PositionOpen, "", 0)
	p.operate(t, "ahead", false, wire.PositionAdvance, "", p.put(t, "junk/1"))
	p.put(t, "a/1")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "junk/", true)))

	check := func(when string) {
		p.requireRestartChangesNothing(t)
		behind := p.readFrom("behind")
		if got, last := p.fetchAll(t, behind); got != "" || last.Result != wire.Truncated {
			t.Errorf("%s, the one that missed a record gets %q and %v", when, got, last.Result)
		}
		behind.Onward = true
		if got, last := p.fetchAll(t, behind); got != "a/1 " || last.Result != wire.OK || !last.Released {
			t.Errorf("%s, one that skips gets %q and %+v", when, got, last)
		}
		if got, last := p.fetchAll(t, p.readFrom("ahead")); got != "a/1 " || last.Result != wire.OK || last.Released {
			t.Errorf("%s, the one that missed nothing gets %q and %+v", when, got, last)
		}
	}
	check("at once")
	p.dropLog(t)
	check("once the log has gone")
}

// A topic that is written meanwhile is not deleted, so only the discard says that its records are gone.
func TestAReaderThatSkipsPassesADiscardBeyondItsWaiver(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format4)
	p.put(t, "old/1")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "old/", true)))
	p.operate(t, "r", false, wire.PositionOpen, "", 0)
	p.put(t, "junk/busy")
	p.put(t, "a/1")
	p.put(t, "junk/busy")
	discard := p.operatorNow(AppendDropTopics(nil, "junk/", true))
	p.put(t, "junk/busy")
	p.commitEntry(discard)
	read := p.readFrom("r")
	if got, last := p.fetchAll(t, read); got != "" || last.Result != wire.Truncated {
		t.Errorf("a reader that does not skip gets %q and %v", got, last.Result)
	}
	read.Onward = true
	if got, last := p.fetchAll(t, read); got != "a/1 junk/busy " || last.Result != wire.OK || !last.Released {
		t.Errorf("one that skips gets %q and %+v", got, last)
	}
}

func TestAReadFromATimeIsToldOfNewerDiscardedRecordsOnly(t *testing.T) {
	p := releasingPrimary()
	var times []int64
	for _, topic := range []string{"a/1", "a/2", "junk/1", "a/3"} {
		p.now, p.head.Clock = p.now+time.Second, p.head.Clock+1000
		commit := p.put(t, topic)
		records, _ := readAll(t, p.NewReader(&p.log), wire.Fetch{After: commit - 1})
		times = append(times, records[0].Time)
	}
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "junk/", true)))
	for since, want := range map[int64]bool{times[1]: true, times[3]: false} {
		q := logread.Query{Fetch: wire.Fetch{Since: since}}
		if err := p.NewReader(&p.log).Serve(&q); err != nil || q.Answer.Count == 0 || q.Answer.Released != want {
			t.Errorf("of the times %v, a read since %d gets %+v: %v", times, since, q.Answer, err)
		}
	}
}

// Once the topics and their log are gone, one number stands for the last record of them all.
func TestAReaderOfADeletedTopicIsToldThatItMayHaveMissedRecords(t *testing.T) {
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format5)
	after := p.put(t, "m/a")
	last := p.put(t, "m/b")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "m/", true)))
	p.dropLog(t)
	p.requireRestartChangesNothing(t)
	want := wire.Truncated // the cluster cannot know better
	if p.Format().Has(rule.ListedDeletions) {
		want = wire.OK
	}
	if _, got := p.fetchAll(t, wire.Fetch{After: after, Prefix: []byte("m/a")}); got.Result != want || got.Sure {
		t.Errorf("a reader that missed nothing is told %+v", got)
	}
	if _, got := p.fetchAll(t, wire.Fetch{After: after, Prefix: []byte("m/")}); got.Result != wire.Truncated || !got.Sure {
		t.Errorf("a reader that missed the last record is told %+v", got)
	}
	if _, got := p.fetchAll(t, wire.Fetch{After: last, Prefix: []byte("m/a")}); got.Result != wire.OK || got.Released {
		t.Errorf("a reader that has passed them all is told %+v", got)
	}
}

func TestADeletionsWaiverHidesNoDiscardedRecordOfATopicThatStays(t *testing.T) {
	inFormats4And5(t, testDeletionBesideADiscard)
}

func testDeletionBesideADiscard(t *testing.T, format wire.Format) {
	p := newPrimary2(nil)
	p.head.Format = uint8(format)
	for _, name := range []string{"behind", "ahead"} {
		p.operate(t, name, false, wire.PositionOpen, "c/busy", 0)
	}
	p.operate(t, "ahead", false, wire.PositionAdvance, "c/busy", p.put(t, "c/busy"))
	p.put(t, "c/other")
	discard := p.operatorNow(AppendDropTopics(nil, "c/", true))
	p.put(t, "c/busy")
	p.commitEntry(discard)
	for range 2 {
		p.requireRestartChangesNothing(t)
		if got, last := p.fetchAll(t, p.readFrom("behind")); got != "" || last.Result != wire.Truncated {
			t.Errorf("the one that missed a record gets %q and %v", got, last.Result)
		}
		if got, last := p.fetchAll(t, p.readFrom("ahead")); got != "c/busy " || last.Result != wire.OK {
			t.Errorf("the one that missed nothing gets %q and %v", got, last.Result)
		}
		p.pass(2 * time.Second)
	}
	if c := p.positionOf("ahead"); !p.probe().IsMarkedNotTruncated(c.Name) {
		t.Error("the one that missed nothing has no waiver for when the log has gone")
	}
}

func TestADiscardOfFormat3HidesNoLaterOneFromAWiderConsumer(t *testing.T) {
	inFormats4And5(t, func(t *testing.T, format wire.Format) {
		p := releasingPrimary()
		p.operate(t, "r", false, wire.PositionOpen, "", 0)
		p.put(t, "a/1")
		p.put(t, "b/1")
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, "b/", true)))
		p.head.Format = uint8(format)
		p.commitEntry(nil)
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, "a/", true)))
		if _, last := p.fetchAll(t, p.readFrom("r")); last.Result != wire.Truncated {
			t.Errorf("its reader gets %v", last.Result)
		}
	})
}
