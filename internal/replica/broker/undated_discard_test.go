package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAWaiverDoesNotCoverALaterDiscardThatLeftItsTopic(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format4)
	for _, topic := range []string{"a/1", "b/1", "junk/1", "a/2"} {
		p.put(t, topic)
	}
	discard := func(topic string) {
		command := p.operatorNow(AppendDropTopics(nil, topic, true))
		p.put(t, topic)
		p.commitEntry(command)
	}
	discard("junk/1")
	opened := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	discard("b/1")
	p.forgetDiscards(t)
	p.upgradeTo(wire.LatestFormat)
	if got, last := p.fetchAll(t, wire.Fetch{After: opened.Commit, Made: opened.Made, Reader: wire.ReaderOf(wire.KeyOf("r"))}); last.Result != wire.Truncated {
		t.Errorf("the reader that was to get both records of b/1 goes on, with %q", got)
	}
}
