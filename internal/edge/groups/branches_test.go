package groups

import (
	"bytes"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestABranchIsAbandonedWithItsPosition(t *testing.T) {
	name := wire.MQTTPosition(new(wire.Key), 1, "a/#")
	position := func(made wire.Commit) wire.MQTTListed { return wire.MQTTListed{Made: made, Name: name, Owner: "c"} }
	branch := func(of wire.Commit) wire.MQTTListed {
		return wire.MQTTListed{Made: 900, Name: wire.MQTTBranch(name, of), Owner: "c"}
	}
	type list = []wire.MQTTListed
	for _, c := range []struct{ own, first, want list }{
		{list{branch(5)}, list{position(5)}, nil},
		{list{position(5)}, list{position(5)}, nil},
		{list{branch(5)}, nil, list{branch(5)}},
		{list{position(3), branch(5), branch(7)}, list{position(7)}, list{position(3), branch(5)}},
		{list{position(5), branch(5)}, list{position(5)}, list{branch(5)}},
	} {
		if got := abandonedBranches(c.own, c.first); !slices.Equal(got, c.want) {
			t.Errorf("of %v beside %v, it deletes %v", c.own, c.first, got)
		}
	}
}

func FuzzMQTTPositions(f *testing.F) {
	f.Add((&wire.MQTTListed{Made: 5, Name: "n", Owner: "o"}).Append(nil))
	f.Fuzz(func(t *testing.T, part []byte) {
		list, err := wire.DecodeMQTTPositions(part)
		var again []byte
		for _, position := range list {
			again = position.Append(again)
		}
		if err == nil && !bytes.Equal(again, part) {
			t.Errorf("%x was read as %v", part, list)
		}
	})
}
