package links

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

func TestANewEdgeServesAGroupOnlyOnceItHasAskedTheOthers(t *testing.T) {
	cfg := config.Edge{Replicas: []string{"a:1", "b:1", "c:1"}}
	cfg.Dir = t.TempDir()
	book, err := cfg.OpenBook(0)
	if err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	for name, test := range map[string]struct {
		told, failed       []int
		lastFrame, elapsed time.Duration
		serves             bool
	}{
		"no answer yet":              {},
		"a minority has answered":    {told: []int{0, 0}, failed: []int{0, 1}},
		"a majority has answered":    {told: []int{0, 2}, serves: true},
		"the last one has answered":  {told: []int{1}, failed: []int{0, 2}, serves: true},
		"the group is down":          {failed: []int{0, 1, 2}, serves: true},
		"the group is silent":        {elapsed: dialTimeout + 1, serves: true},
		"revocations are on the way": {lastFrame: time.Second, elapsed: dialTimeout + 1},
	} {
		own, other := new(Links), new(Links)
		own.Groups = func() []*Links { return []*Links{own, other} }
		other.current.Store(&lineup{book: book})
		own.poll.extend(start)
		other.poll.extend(start.Add(test.lastFrame))
		for _, replica := range test.told {
			other.poll.noteState(replica)
		}
		for _, replica := range test.failed {
			other.poll.noteFailure(replica)
		}
		if got := own.othersPolled(start.Add(test.elapsed)); got != test.serves {
			t.Errorf("%s: the edge serves: %v", name, got)
		}
	}
}
