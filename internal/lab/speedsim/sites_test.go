package speedsim

import (
	_ "embed"
	"testing"

	"corvale.example/harrowgate/internal/lab/slow"
)

//go:embed testdata/site-lost.toml
var siteLost string

func TestCommandsWaitForLittleMoreThanTheElectionWhenASiteIsLost(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	r := run(t, siteLost, Options{Replicas: 5, Edges: 6})
	commands := &r.Groups[0]
	if len(r.Changes) != 4 || len(r.Takeovers) == 0 || commands.Usual < 2*siteDelay {
		t.Fatalf("two replicas and two edges of a far site were not lost:\n%s", printed(r))
	}
	if worst, _ := r.Worst(commands); worst > 200*ms {
		t.Errorf("commands had a p99 of %v:\n%s", worst, printed(r))
	}
}
