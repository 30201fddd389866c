package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
)

// The tests that use startCalm cannot see a needless election. This one does not run beside them,
// since a primary that they keep from its disk or its processors is right to give way.
func TestALoadedClusterWithDefaultTimeoutsKeepsItsPrimary(t *testing.T) {
	const rate, seconds = 2000, 20
	c := &cluster{localtest.Start(t, local.Options{}), t}
	view := c.primaryOf(0).View
	c.background("backup", "--follow", "--to", t.TempDir())
	l := c.startLoad(traffic{gateways: 120, rate: rate, release: true})
	for second := range int64(seconds) {
		c.eventually("the load has advanced", func() error {
			if acked := l.acked.Load(); acked < (second+1)*rate {
				return fmt.Errorf("%d writes are acknowledged", acked)
			}
			return nil
		})
		c.command(argv([]string{"status", "topics", "consumers", "session list"}[second%4]))
	}
	if now := c.primaryOf(0).View; now != view {
		c.must(fmt.Errorf("without any fault, view %d gave way to view %d", view, now))
	}
	l.finish()
}
