package broker

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestGatewaysWithManyDifferentFiltersHoldNoTopicThatAllRead(t *testing.T) {
	var w waiting
	for i := range maxPlans + 1 {
		if !w.allRead([]byte("a/all"), wire.LatestFormat) {
			t.Fatalf("%d gateways hold the topic", i)
		}
		w.count("a/", []scope{{"a/", []string{"a/+", "a/all"}[i%2]}, {prefix: fmt.Sprint("a/", i)}}, 1)
	}
	var shown error
	if !w.allRead([]byte("a/all"), wire.LatestFormat) {
		shown = fmt.Errorf("%d gateways hold the topic", maxPlans+1)
	}
	knownbug.Expect(t, shown)
}
