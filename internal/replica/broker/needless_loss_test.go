package broker

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

func TestAReaderThatMissedNothingGoesOnAfterADeletion(t *testing.T) {
	if got := readAfterDeleting(t, topiclog.MaxListed); got.Result != wire.OK {
		t.Errorf("a reader that has had every record of its topic is told %v", got)
	}
}

func TestAReaderThatMissedNothingOnlyMayHaveAfterALargeDeletion(t *testing.T) {
	if got := readAfterDeleting(t, topiclog.MaxListed+1); got.Result != wire.Truncated || got.Sure {
		t.Errorf("a reader that has had every record of its topic is told %+v", got)
	}
}

func TestAReaderThatMissedNothingOnlyMayHaveAfterAnAgeLimit(t *testing.T) {
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format6)
	after := p.put(t, "mine")
	p.put(t, "other")
	p.pass(10 * time.Second)
	p.probe().ForgetShortGaps(10) // as on a busy cluster, which forgets short gaps between a topic's records
	next := p.put(t, "mine")
	p.commitEntry(p.operatorNow(AppendConfigure(nil, Limits{MaxAge: 8 * time.Second}, FieldMaxAge)))
	p.dropLog(t)
	if gone := p.topicLog.View().Ledger.Released([]byte("mine")); gone < after || gone >= next {
		t.Fatalf("it is released through %d, and its records are %d and %d", gone, after, next)
	}
	if _, got := p.fetchAll(t, wire.Fetch{After: after, Prefix: []byte("mine")}); got.Result != wire.Truncated || got.Sure {
		t.Errorf("a reader that has had every released record of its topic is told %+v", got)
	}
}

// readAfterDeleting deletes so many topics, and returns what a reader is told that had read the first. Any that had not must be refused.
func readAfterDeleting(t *testing.T, topics int) wire.Delivery {
	t.Helper()
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format6)
	after := p.put(t, "m/a")
	for i := range topics - 1 {
		p.put(t, fmt.Sprint("m/b", i, "/"))
	}
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "m/", true)))
	p.dropLog(t)
	p.requireRestartChangesNothing(t)
	for _, prefix := range []string{"", "m/", "m/b", "m/b0/", fmt.Sprint("m/b", topics-2, "/")} {
		if _, got := p.fetchAll(t, wire.Fetch{After: after, Prefix: []byte(prefix)}); got.Result != wire.Truncated {
			t.Errorf("a reader that has missed a record of %q is told %+v", prefix, got)
		}
	}
	_, got := p.fetchAll(t, wire.Fetch{After: after, Prefix: []byte("m/a")})
	return got
}

// Its agreement to skip has no date, so it could hide a later loss.
func TestAPositionOfFormat4IsToldAgainOfADiscardFromBeforeItWasMade(t *testing.T) {
	p := withADiscard(t)
	opened := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	p.forgetDiscards(t)
	p.upgradeTo(wire.LatestFormat)
	if _, got := p.fetchAll(t, wire.Fetch{After: opened.Commit, Made: opened.Made, Reader: wire.ReaderOf(wire.KeyOf("r"))}); got.Result != wire.Truncated {
		t.Errorf("it gets %+v", got)
	}
}
