package drill

import (
	"io"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/scenario"
)

func TestAnAbsentConsumerGetsEveryRecordThroughAFailingArchive(t *testing.T) {
	t.Parallel()
	p, err := NewPlan("archive", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	var said strings.Builder
	r, err := Run(t.Context(), p, Options{Binary: localtest.Binary(t), Progress: io.MultiWriter(&said, t.Output())})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(r.Summary())
	expectAllAcknowledged(t, r)
	if len(r.Faults) != len(p.Events) || !strings.Contains(said.String(), "MiB from the archive") {
		t.Errorf("it has %d faults, and nothing may have been archived", len(r.Faults))
	}
}
