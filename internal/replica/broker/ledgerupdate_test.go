package broker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestNobodySeesALedgerBeforeAFlushAsideHasEnded(t *testing.T) {
	t.Parallel()
	var all topics
	inTurn, aside, random := new(ledger), new(ledger), rand.New(rand.NewPCG(1, 2))
	for round := wire.Commit(1); round <= 30; round++ {
		for range 3 * asideFrom {
			all.add(fmt.Append(nil, "t/", random.IntN(50), "/", all.len()), topic{last: round})
		}
		extents := make([]extent, all.len())
		for i := range extents {
			extents[i] = extent{began: 1, released: 1000*round + wire.Commit(random.IntN(1000)), oldest: none}
			inTurn.set(&all, flat.Ref(i+1), extents[i])
			aside.stage(&all, flat.Ref(i+1), extents[i])
		}
		last := all.name(flat.Ref(all.len()))
		aside.flushAside(&all)

		var reader sync.WaitGroup
		reader.Go(func() {
			if got, want := aside.Released(last), extents[len(extents)-1].released; got != want {
				t.Errorf("a reader finds %s released through %d, want %d", last, got, want)
			}
		})
		if got, want := aside.lastReleased(), inTurn.prefix(nil).released; got != want {
			t.Errorf("the last released record is %d, want %d", got, want)
		}
		if got, want := aside.prefix(last), inTurn.prefix(last); got != want {
			t.Errorf("%s has %+v, want %+v", last, got, want)
		}
		reader.Wait()
	}
	if !slices.Equal(describeTree(t, aside, aside.root, 0, nil), describeTree(t, inTurn, inTurn.root, 0, nil)) {
		t.Error("the trees differ")
	}
}

func TestAFleetsFirstReleasesAreSpreadOverTheLog(t *testing.T) {
	t.Parallel()
	const fleet, perEntry = 40_000, 100
	b, head, limits := New(), vsr.Header{}, DefaultLimits()
	apply := func(commands []byte) {
		numbers := numbersOf(commands)
		e := vsr.Seal(vsr.Header{
			Parent: head.Sum, Op: head.Op + 1, Last: head.Last + wire.Commit(numbers), Numbers: uint32(numbers),
			Time: head.Time + 2*time.Millisecond, Kind: vsr.KindBatch, Format: uint8(wire.Format6),
		}, append(make([]byte, vsr.HeaderSize), commands...))
		b.Apply(e, nil)
		head = e.Header
	}
	limits.KeepBytes = 200 * fleet
	apply(AppendInitialLimits(nil, limits))
	for written := 0; b.release.ledger.forks.Last() < fleet-1; {
		var commands []byte
		for range perEntry {
			write := newWrite(fmt.Sprint("t/", written%fleet), strings.Repeat("x", min(written/fleet, 1)*300))
			written++
			s := wire.Submit{Nonce: wire.KeyOf("meter"), Since: 1, Window: 1, First: wire.RequestNum(written), Writes: []wire.Write{write}}
			commands = command("meter", wire.KindSubmit, s.Append(nil)).Append(commands)
		}
		before := b.release.ledger.forks.Last()
		apply(commands)
		b.release.ledger.await()
		hurried := b.retained() >= 2*uint64(limits.KeepBytes)
		if entered := b.release.ledger.forks.Last() - before; entered > 3*perEntry && !hurried {
			t.Fatalf("an entry of %d writes entered %d topics in the ledger", perEntry, entered)
		}
		if b.retained() > 5*uint64(limits.KeepBytes)/2 {
			t.Fatalf("the log has %d bytes, and only %d topics have been swept", b.retained(), before)
		}
	}
}

func TestPrefixLengthsRuleOutNoPrefixThatIsCounted(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var p prefixLengths
		topic := make([]byte, random.IntN(80))
		for i := range topic {
			topic[i] = byte(random.Uint32())
		}
		prefix := string(topic[:random.IntN(len(topic)+1)])
		p.add("commands/gw-17/", +1)
		p.add(prefix, +1)
		if got := slices.Collect(p.prefixes(topic)); !slices.Equal(got, []string{prefix}) {
			t.Fatalf("%q has the prefixes %q, want %q", topic, got, prefix)
		}
	}
}
