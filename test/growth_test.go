package test

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestLimitsGrowAsFarAsTheSmallestReplicaAllows(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	made := 0
	addTopics := func(count int) {
		for range count {
			made++
			c.publish(c.client(fmt.Sprint("gw", made), 1), fmt.Sprint("meters/", made), "reading")
		}
	}
	shows := func(line, text string) {
		c.eventually(line+" shows "+text, func() error {
			if out := c.output(argv(line)); !strings.Contains(out, text) {
				return fmt.Errorf("it shows %s", out)
			}
			return nil
		})
	}
	setMemory := func(size config.Size) {
		for _, r := range c.Replicas[1:] { // whichever leads, a backup is among them
			cfg, err := config.LoadReplica(c.Config.ReplicaDir(r.Index))
			cfg.TableMemory = size * config.Size(r.Index)
			c.must(err, cfg.Save(), r.Kill(), r.Start())
			c.ready()
		}
	}
	c.command(argv("limits --topics 8"))
	addTopics(7)
	shows("status", "7 of the 8 topics are in use. At that limit writes to new topics are refused. It cannot grow, because an operator has set it")

	setMemory(100)
	c.commandFails(argv("limits --topics -1"), `a count, or "auto"`)
	c.command(argv("limits --topics auto"))
	shows("status", "replica 1 has 100")
	if got := commandJSON[admin.Limits](c, "limits"); got.Topics != 8 {
		t.Errorf("without memory, the limits became %+v", got)
	}

	setMemory(0)
	shows("limits --json", `"topics":28`)
	addTopics(7)
	if out := c.output(argv("status")); strings.Contains(out, "cannot grow") {
		t.Errorf("status still warns: %s", out)
	}
}
