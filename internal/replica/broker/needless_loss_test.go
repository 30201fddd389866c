package broker

import (
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAReaderThatMissedNothingGoesOnAfterADeletion(t *testing.T) {
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format6)
	after := p.put(t, "m/a")
	p.put(t, "m/b")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "m/", true)))
	p.dropLog(t)
	var shown error
	if _, got := p.fetchAll(t, wire.Fetch{After: after, Prefix: []byte("m/a")}); got.Result == wire.Truncated {
		shown = errors.New("a reader that has had every record of its topic is truncated")
	}
	knownbug.Expect(t, shown)
}

func TestAPositionOfFormat4PassesADiscardFromBeforeItWasMade(t *testing.T) {
	p := withADiscard(t)
	opened := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	p.forgetDiscards(t)
	p.upgradeTo(wire.Format6)
	var shown error
	if _, got := p.fetchAll(t, wire.Fetch{After: opened.Commit, Made: opened.Made, Reader: wire.ReaderOf(wire.KeyOf("r"))}); got.Result == wire.Truncated {
		shown = errors.New("a reader that began after the only discard is truncated by the upgrade")
	}
	knownbug.Expect(t, shown)
}
