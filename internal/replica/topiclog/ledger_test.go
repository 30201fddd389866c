package topiclog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

func TestNobodySeesALedgerBeforeABackgroundFlushHasEnded(t *testing.T) {
	t.Parallel()
	var all topics
	inTurn, aside, random := new(ledger), new(ledger), rand.New(rand.NewPCG(1, 2))
	for round := wire.Commit(1); round <= 30; round++ {
		for range 3 * backgroundFrom {
			all.add(fmt.Append(nil, "t/", random.IntN(50), "/", all.len()), topic{last: round})
		}
		extents := make([]extent, all.len())
		for i := range extents {
			extents[i] = extent{began: 1, released: 1000*round + wire.Commit(random.IntN(1000)), oldest: none}
			inTurn.set(&all, flat.Ref(i+1), extents[i])
			aside.stage(&all, flat.Ref(i+1), extents[i])
		}
		last := all.name(flat.Ref(all.len()))
		aside.flushInBackground(&all)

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

func TestNoGatewayOfALargeFleetNeedsTheArchiveToFindItsNewCommand(t *testing.T) {
	t.Parallel()
	const archived = 1 << 30 // commit numbers between two broadcasts
	broadcastTwice := func(gateways wire.Commit) error {
		var all topics
		l := new(ledger)
		for old := wire.Commit(1); old <= gateways; old++ {
			all.add(fmt.Appendf(nil, "commands/%d/", old), topic{last: archived + old})
			l.set(&all, flat.Ref(old), extent{began: none, oldest: old, newest: archived + old})
			l.gaps.add(flat.Ref(old), recordGap{old, archived + old}, 0)
		}
		for old := wire.Commit(1); old <= gateways; old++ {
			if l.Quiet(all.name(flat.Ref(old)), old) < archived {
				return fmt.Errorf("gateway %d of %d must search the archive", old, gateways)
			}
		}
		return nil
	}
	if err := broadcastTwice(12_000); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, broadcastTwice(20_000))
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

// describeTree lists a ledger's nodes in order, and checks each fork's sum.
func describeTree(t *testing.T, l *ledger, to, parent link, list []node) []node {
	n := *l.at(to)
	if n.parent != parent {
		t.Fatalf("node %x has the parent %x, want %x", to, n.parent, parent)
	}
	if to&leafLink != 0 {
		return append(list, node{extent: n.extent, name: n.name})
	}
	if want := l.at(n.children[0]).join(l.at(n.children[1]).extent); n.extent != want {
		t.Fatalf("fork %d has %+v, want %+v", to, n.extent, want)
	}
	list = append(describeTree(t, l, n.children[0], to, list), node{extent: n.extent, bit: n.bit})
	return describeTree(t, l, n.children[1], to, list)
}

func TestALedgerThatIsBuiltAtOnceIsTheOneThatGrew(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 2, 500, 5 * goroutineTopics / 2} {
		var all topics
		grown, built, random := new(ledger), new(ledger), rand.New(rand.NewPCG(1, 2))
		for all.len() < count {
			name := bytes.Repeat([]byte("x"), random.IntN(2)*230)
			for range random.IntN(26) { // many are prefixes of others
				name = append(name, []byte{0, 'a', 0xff}[random.IntN(3)])
			}
			if all.find(name) == 0 {
				all.add(name, topic{last: 1000})
			}
		}
		for i := range 2 * count {
			n := func() wire.Commit { return wire.Commit(random.IntN(1000)) }
			ref, e := flat.Ref(1+i%count), extent{n(), n(), n(), 1000, lossMark(n())}
			if grown.stage(&all, ref, e); int(ref) == count {
				grown.flush(&all)
			}
			built.leaves.Extend(ref)
			*built.leaves.Edit(ref) = node{extent: e, name: 1}
		}
		built.build(&all)
		if !slices.Equal(describeTree(t, grown, grown.root, 0, nil), describeTree(t, built, built.root, 0, nil)) {
			t.Errorf("the trees of %d topics differ", count)
		}
	}
}

// Half of the topics had gone before the position was made, and the others go as it reads them.
func TestAPositionVouchesForAReaderAmongTooManyTopicsToSearch(t *testing.T) {
	var all topics
	l := new(ledger)
	for i := range 2 * maxSearch {
		ref := all.add(fmt.Appendf(nil, "m/%05d", i), topic{})
		e := extent{began: 2, released: 900, oldest: none, loss: markLoss(950, true)}
		if i%2 == 0 {
			e.released, e.loss = 100, markLoss(2000, true)
		}
		l.set(&all, ref, e)
	}
	for held, want := range map[bool]logread.Lack{true: logread.LacksNone, false: logread.MayLack} {
		if got := l.lacks(search{after: 100, floor: 1000, accepted: 1000, held: held}); got != want {
			t.Errorf("with a position %t, the reader's lack is %d, want %d", held, got, want)
		}
	}
}
