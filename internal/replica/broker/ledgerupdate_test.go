package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestAFleetsFirstReleasesAreSpreadOverTheLog(t *testing.T) {
	t.Parallel()
	const fleet, perEntry = 40_000, 100
	b, head, limits := New(), vsr.Header{}, DefaultLimits()
	apply := func(commands []byte) {
		numbers := numbersOf(commands)
		e := vsr.Seal(vsr.Header{
			Parent: head.Sum, Op: head.Op + 1, Last: head.Last + wire.Commit(numbers), Numbers: uint32(numbers),
			Time: head.Time + 2*time.Millisecond, Kind: vsr.KindBatch, Format: raised(wire.Format6),
		}, append(make([]byte, vsr.HeaderSize), commands...))
		b.Apply(e, nil)
		head = e.Header
	}
	limits.KeepBytes = 200 * fleet
	apply(AppendInitialLimits(nil, limits))
	for written := 0; b.probe().Sizes().LedgerTopics < fleet; {
		var commands []byte
		for range perEntry {
			write := newWrite(fmt.Sprint("t/", written%fleet), strings.Repeat("x", min(written/fleet, 1)*300))
			written++
			s := wire.Submit{Nonce: wire.KeyOf("meter"), Since: 1, Window: 1, First: wire.RequestNum(written), Writes: []wire.Write{write}}
			commands = command("meter", wire.KindSubmit, s.Append(nil)).Append(commands)
		}
		before := b.probe().Sizes().LedgerTopics
		apply(commands)
		hurried := b.topicLog.RetainedBytes() >= 2*uint64(limits.KeepBytes)
		if entered := b.probe().Sizes().LedgerTopics - before; entered > 3*perEntry && !hurried {
			t.Fatalf("an entry of %d writes entered %d topics in the ledger", perEntry, entered)
		}
		if b.topicLog.RetainedBytes() > 5*uint64(limits.KeepBytes)/2 {
			t.Fatalf("the log has %d bytes, and only %d topics have been swept", b.topicLog.RetainedBytes(), before)
		}
	}
}
