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
