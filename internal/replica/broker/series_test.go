package broker

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// sweptTopics returns a broker in format 4 that began at a commit number, and has one record in each of so many topics.
func sweptTopics(from wire.Commit, topics int) *Broker {
	b, head := New(), vsr.Header{Last: from}
	apply := func(commands []byte) {
		numbers := numbersOf(commands)
		e := vsr.Seal(vsr.Header{
			Parent: head.Sum, Op: head.Op + 1, Last: head.Last + wire.Commit(numbers), Numbers: uint32(numbers),
			Time: head.Time + time.Second, Kind: vsr.KindBatch, Format: raised(wire.Format4),
		}, append(make([]byte, vsr.HeaderSize), commands...))
		b.Apply(e, nil)
		head = e.Header
	}
	limits := DefaultLimits()
	limits.KeepBytes = 0
	apply(AppendInitialLimits(nil, limits))
	for i := range topics {
		s := wire.Submit{Nonce: wire.KeyOf("meter"), Since: 1, Window: 1, First: wire.RequestNum(i + 1), Writes: []wire.Write{newWrite(fmt.Sprint("t/", i), "x")}}
		apply(command("meter", wire.KindSubmit, s.Append(nil)).Append(nil))
	}
	for range 4 {
		apply(nil)
	}
	return b
}

const datedNumber = 450_000_000_000_000

func TestLongCommitNumbersDoNotSwellACheckpoint(t *testing.T) {
	const topics = 1000
	b := sweptTopics(datedNumber, topics)
	if b.topicLog.TopicCount() != topics || b.probe().Sizes().LedgerTopics != topics {
		t.Fatalf("it has %d topics, and has swept %d", b.topicLog.TopicCount(), b.probe().Sizes().LedgerTopics)
	}
	// Marks and the like have whole numbers.
	if more := len(checkpointOf(t, b)) - len(checkpointOf(t, sweptTopics(0, topics))); more > 6*topics {
		t.Fatalf("they take %d more bytes for %d topics", more, topics)
	}
}

func TestACheckpointOfFormat4WithWholeNumbersLoads(t *testing.T) {
	stored, err := os.ReadFile("testdata/checkpoint-v4-whole-numbers.bin")
	if err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(bytes.NewReader(stored))
	if err != nil {
		t.Fatal(err)
	}
	want := sweptTopics(datedNumber, 20)
	for i := range 20 {
		name := fmt.Append(nil, "t/", i)
		if got, made := loaded.probe().Describe(name), want.probe().Describe(name); got != made {
			t.Errorf("%s is %s, want %s", name, got, made)
		}
	}
}
