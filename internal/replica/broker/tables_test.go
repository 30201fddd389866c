package broker

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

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
			if err := errors.Join(p.probe().CheckIndexes(topic), restarted.probe().CheckIndexes(topic)); err != nil {
				t.Fatal(err)
			}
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
			b.probe().ReadThrough([]byte("c/g0/x"))
			checkpointOf(t, b)
		}
	})
}
