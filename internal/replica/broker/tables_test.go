package broker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// randomReaders issues gateways, and makes, advances and deletes positions. Their names and prefixes often coincide.
func (p *primary) randomReaders(random *rand.Rand) {
	gateway := fmt.Sprint("g", random.IntN(5))
	prefix := func() string {
		return []string{"", "c/", "c/" + gateway + "/", "c/" + gateway + "/x", "c/g0/", "d/"}[random.IntN(6)]
	}
	if random.IntN(5) == 0 {
		p.issue(gateway, uint64(p.entry.Commit), []string{prefix(), prefix(), prefix()}[:random.IntN(4)]...)
		return
	}
	op := []wire.PositionOp{wire.PositionOpen, wire.PositionAdvance, wire.PositionDelete}[random.IntN(3)]
	position := wire.Position{Op: op, Name: fmt.Append(nil, "n", random.IntN(3)), Prefix: []byte(prefix())}
	if op == wire.PositionAdvance {
		position.Commit = p.entry.Commit / 8 * 8 // so that some are equal
	}
	cmd := command(gateway, wire.KindPosition, position.Append(nil))
	cmd.Heard, cmd.Gateway = p.entry.Commit, random.IntN(6) > 0
	p.commitEntry(cmd.Append(nil))
}

// requireIndexesAgree compares what the indexes say of a topic with a search of every hold and position.
func (b *Broker) requireIndexesAgree(t *testing.T, topic []byte) {
	var slowest flat.Ref
	reads := map[string]bool{}
	for ref, c := range b.consumers.all() {
		if b.consumers.find(c.consumerName) != ref {
			t.Fatalf("%+v is not found by its name", c)
		}
		if c.scope().covers(topic) {
			if reads[c.gateway] = true; b.consumers.behind(ref, slowest) {
				slowest = ref
			}
		}
	}
	var held []int
	for i := range b.follows.len() {
		h := b.follows.at(flat.Ref(i + 1))
		for _, prefix := range h.Prefixes {
			if hasPrefix(topic, prefix) && !reads[h.Name] {
				held = append(held, len(prefix))
			}
		}
	}
	if got := b.consumers.slowestOn(topic); got != slowest {
		t.Fatalf("the slowest position on %s is %d, want %d", topic, got, slowest)
	}
	got, exact := b.follows.holding(topic, b.entry.Format), b.entry.Format >= wire.Format5 // earlier formats may hold more
	if held != nil && got == nil || exact && got != nil && (held == nil || len(got) != slices.Min(held)) {
		t.Fatalf("%s is held by %q, want the shortest of the lengths %v", topic, got, held)
	}
}

func TestPositionsAndHoldsAreIndexedAlikeWithAndWithoutRestarts(t *testing.T) {
	for _, format := range []wire.Format{wire.Format4, wire.Format5} {
		p, restarted, random := newSizedPrimary(format, DefaultLimits(), Growth{}), New(), rand.New(rand.NewPCG(1, uint64(format)))
		restarted.Apply(p.log.entries[0], nil)
		for step := range 3000 {
			p.randomReaders(random)
			if restarted.Apply(p.log.entries[step+1], nil); step%20 == 0 {
				restart(t, restarted)
				requireSameState(t, p.Broker, restarted)
			}
			topic := fmt.Appendf(nil, "%c/g%d/%c", 'c'+random.IntN(2), random.IntN(5), 'x'+random.IntN(2))
			p.requireIndexesAgree(t, topic)
			restarted.requireIndexesAgree(t, topic)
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

// FuzzLoadStrands changes one byte of a checkpoint of format 5, since few longer changes get past the lengths of its strands.
func FuzzLoadStrands(f *testing.F) {
	p, random := newSizedPrimary(wire.Format5, DefaultLimits(), Growth{}), rand.New(rand.NewPCG(1, 2))
	p.commitEntry(AppendConfigure(nil, Limits{}, FieldKeepBytes))
	for i := range 60 {
		p.randomReaders(random)
		write := newWrite(fmt.Sprint("c/g", i%5, "/x"), "")
		write.Tag = 7
		p.commitEntry(p.visitNow(fmt.Sprint("g", i%3), write).Append(p.verdicts()))
	}
	image := checkpointOf(f, p.Broker)
	for place := range image {
		f.Add(place, byte(1<<(place%8)))
	}
	f.Fuzz(func(t *testing.T, place int, change byte) {
		changed := slices.Clone(image)
		changed[uint(place)%uint(len(image))] ^= change
		if b, err := Load(bytes.NewReader(changed)); err == nil {
			b.Consumers()()
			b.readThrough([]byte("c/g0/x"))
			checkpointOf(t, b)
		}
	})
}
