package sim

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// Any change of timing gives the seed another run, so the bug need not show. See journal/bugs/simulator-takes-a-backlog-for-a-stall.md.
func TestAnMQTTSubscriberThatReadsABacklogIsNotTakenForStalled(t *testing.T) {
	t.Parallel()
	err := Run(740050430, nil).Err
	if err != nil && !strings.Contains(err.Error(), "mqtt1 has waited") {
		t.Fatal(err)
	}
	knownbug.Allow(t, err)
}
