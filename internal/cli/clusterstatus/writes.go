package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

// longestAnswer is how long an edge's writes may await the primary before status speaks of it.
// Every node can look well meanwhile, since heartbeats and pings are small.
const longestAnswer = 3 * time.Second

// unansweredWrites describes the edges, apart from some, whose writes the primary does not answer.
func (s Report) unansweredWrites(except []string) (troubles []string) {
	for _, e := range s.Edges {
		name := pki.EdgeName(e.Index)
		if s.Primary == nil || e.Status == nil || slices.Contains(except, name) {
			continue
		}
		if waited := time.Duration(e.UnansweredMillis) * time.Millisecond; waited > longestAnswer {
			troubles = append(troubles, fmt.Sprintf("writes at %s have had no answer from the primary for %v", name, waited.Round(time.Second)))
		}
	}
	return troubles
}
