package broker

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

// manyTopics returns a primary in whose ledger are so many topics under each prefix, each with one unread record.
func manyTopics(count int, prefixes ...string) *primary {
	p := newPrimary2(func(l *Limits) { l.KeepBytes, l.Topics = 0, limits.MaxBeforeFormat5 })
	p.head.Format = uint8(wire.Format3)
	for i := 0; i < count; i += wire.MaxWindow {
		for _, prefix := range prefixes {
			var writes []wire.Write
			for j := range wire.MaxWindow {
				writes = append(writes, newWrite(fmt.Sprint(prefix, (i+j)*7919%10_000_019), "x"))
			}
			p.commitEntry(p.visitNow(fmt.Sprint("gw", i%1000), writes...).Append(p.verdicts()))
		}
	}
	for passes := 0; passes < 2; p.now += time.Second {
		if p.commitEntry(nil); !p.Sweeping() {
			passes++
		}
	}
	return p
}

func (p *primary) topicNames(prefix string) (names []string) {
	for topic := range p.Topics(prefix) {
		names = append(names, topic.Name)
	}
	slices.Sort(names)
	return names
}

func TestTopicsAreDeletedAFewWithEachEntry(t *testing.T) {
	const count = 8000
	p := manyTopics(count, "junk/", "good/")
	good, before := p.topicNames("good/"), p.Topics("junk/")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "junk/", true)))
	p.put(t, "junk/7919") // it stays, since it is written to meanwhile
	for left := 2 * count; p.Deleting(); left = p.topicLog.TopicCount() {
		if p.commitEntry(nil); left-p.topicLog.TopicCount() > topiclog.MaxDeletedPerEntry {
			t.Fatalf("one entry deleted %d topics", left-p.topicLog.TopicCount())
		}
		p.requireRestartChangesNothing(t)
	}
	if junk := p.topicNames("junk/"); !slices.Equal(junk, []string{"junk/7919"}) || !slices.Equal(p.topicNames("good/"), good) {
		t.Fatalf("%d junk topics are left, of %d topics", len(junk), p.topicLog.TopicCount())
	}
	if listed := len(slices.Collect(before)); listed != count {
		t.Errorf("a list that was begun before has %d topics", listed)
	}
	ledger := p.topicLog.View().Ledger
	if in := len(ledger.Topics([]byte("good/"), 2*count)); in != count || len(ledger.Topics([]byte("junk/"), 2*count)) != 1 {
		t.Errorf("the ledger has %d good topics, or junk ones", in)
	}

	for i := range 100 {
		p.put(t, fmt.Sprint("junk/", i*7919))
	}
	p.pass(time.Second)
	p.requireRestartChangesNothing(t)
	for topic := range p.Topics("junk/") {
		if want := 1 + 2*uint64(wire.Flag(topic.Name == "junk/7919", 1)); topic.Records != want {
			t.Errorf("%+v, want %d records", topic, want)
		}
	}
	if p.probe().Sizes().TopicNumbers != 2*count {
		t.Errorf("%d topic numbers are in use", p.probe().Sizes().TopicNumbers)
	}
}

func TestDeletedTopicsGiveBackTheMemoryOfTheirNames(t *testing.T) {
	p := manyTopics(20_000, "junk/")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "junk/", true)))
	for p.Deleting() {
		p.commitEntry(nil)
	}
	if left := p.probe().Sizes(); left.NameChunks > 1 || p.topicLog.TopicCount() != 0 || left.Makers != 0 || left.FurtherTopics != 0 {
		t.Errorf("%+v are left, for %d topics", left, p.topicLog.TopicCount())
	}
}

func BenchmarkLongestEntryOfADeletion(b *testing.B) {
	for _, prefix := range []string{"junk/7919", "junk/"} {
		b.Run(prefix, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				b.StopTimer()
				p := manyTopics(1_000_000, "junk/")
				b.StartTimer()
				for commands := p.operatorNow(AppendDropTopics(nil, prefix, true)); commands != nil || p.Deleting(); commands = nil {
					began := time.Now()
					p.commitEntry(commands)
					longest = max(longest, time.Since(began))
				}
			}
			b.ReportMetric(longest.Seconds()*1000, "ms/entry")
		})
	}
}

// listeners returns a primary with so many gateways, each with a position that has missed nothing.
// Beside them lies one topic that none of them reads.
func listeners(t *testing.T, count int) *primary {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format3)
	for i := range count {
		p.operate(t, fmt.Sprint("gw", i), true, wire.PositionOpen, fmt.Sprintf("commands/%d/", i), 0)
	}
	p.put(t, "commands/retired")
	return p
}

func TestADeletionExcusesAFewPositionsWithEachEntry(t *testing.T) {
	for _, format := range []wire.Format{wire.Format3, wire.Format5} {
		testDeletionExcuses(t, format)
	}
}

func testDeletionExcuses(t *testing.T, format wire.Format) {
	const count = 5000
	p := listeners(t, count)
	p.head.Format = uint8(format)
	backup, before := New(), p.entry.Commit-1
	for commands, late := p.operatorNow(AppendDropTopics(nil, "commands/", true)), 0; commands != nil || p.Deleting(); commands, late = nil, late+1 {
		listed := p.probe().Sizes().LedgerPositions
		p.commitEntry(commands)
		if excused := p.probe().Sizes().LedgerPositions - listed; excused > 2*topiclog.MaxDeletedPerEntry {
			t.Fatalf("one entry excused %d positions", excused)
		}
		loaded, err := Load(bytes.NewReader(checkpointOf(t, p.Broker)))
		if err != nil {
			t.Fatal(err)
		}
		backup.Replace(loaded) // it holds the positions in another order
		if p.Deleting() {
			p.operate(t, fmt.Sprint("late", late), true, wire.PositionOpen, fmt.Sprintf("commands/late/%d/", late), before)
			backup.Apply(p.log.entries[len(p.log.entries)-1], nil)
			requireSameState(t, p.Broker, backup)
		}
	}
	if err := p.probe().CheckNoneTruncated(); err != nil {
		t.Fatal(err)
	}
	if topics := p.topicNames(""); len(topics) > 0 {
		t.Errorf("%q are left", topics)
	}
}
