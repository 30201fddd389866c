package topiclog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestTheFilterIndexFindsWhatMatchingEachFilterWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	draw := func(levels ...string) string {
		parts := make([]string, 1+r.IntN(3))
		for i := range parts {
			parts[i] = levels[r.IntN(len(levels))]
		}
		return strings.Join(parts, "/")
	}
	var c consumers
	for i := range 3000 {
		filter := draw("a", "b", "", "+", "#", "$")
		if prefix, valid := mqtt.Prefix(filter); valid {
			c.add(consumer{consumerName: consumerName{name: fmt.Sprint(i)}, prefix: prefix, filter: filter, position: wire.Commit(r.Uint32())})
		}
		topic := []byte(draw("a", "b", "", "+", "#", "$"))
		var want *consumer
		for ref, v := range c.all() {
			if r.IntN(20) == 0 {
				c.remove(ref)
			} else if v.scope().Covers(topic) && (want == nil || v.position < want.position || v.position == want.position && v.compare(want.consumerName) < 0) {
				want = c.at(ref)
			}
		}
		if got := c.slowestOf(topic); (got == nil) != (want == nil) || got != nil && got.name != want.name {
			t.Fatalf("the slowest position of %q is %+v, not %+v", topic, got, want)
		}
	}
}
