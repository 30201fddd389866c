package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/wire"
)

// everydayCommands use all of an operator's ordinary calls. NAME and DIR are new in each round.
const everydayCommands = `credential issue NAME --role gateway --topics t/ --follow commands/NAME/ --out DIR/NAME.pem
credential inspect NAME --timeout 50s
credential list
credential revoke NAME --timeout 50s
limits --lease 10m --timeout 50s
retention --max-size 100MiB --keep-at-least 1h --timeout 50s
consume t --name NAME --timeout 50s
consumers --timeout 50s
consumers delete NAME --timeout 50s
topics --timeout 50s
gateways --silent 1h --timeout 50s
kafka add NAME --prefix NAME/ --shares 1 --timeout 50s
heal --after 1h --timeout 50s
heal --timeout 50s
authority status --timeout 50s
renew replica-1 edge-0
backup --to STORE --timeout 50s
restore --from STORE --out DIR/restored
status --wait --timeout 50s`

func TestEitherVersionsCommandsWorkAtEachStageOfAnUpgrade(t *testing.T) {
	today, last := release{binary: localtest.Binary(t)}, buildRelease(t, releases.Format7)
	c, store, round := last.startAs(t, smallCluster), t.TempDir(), 0
	var stored []string
	operate := func(programs ...release) {
		for _, program := range programs {
			round++
			stored = append(stored, c.store(fmt.Sprint("round", round, "-"), 2)...)
			words := strings.NewReplacer("NAME", fmt.Sprint("name", round), "DIR", t.TempDir(), "STORE", filepath.Join(store, "backup"))
			for line := range strings.Lines(everydayCommands) {
				if c.primaryOf(0).Format == int(wire.LatestFormat) && program == last && strings.Contains(line, "STORE") {
					continue // it cannot read the log
				}
				program.run(c, argv(words.Replace(line))...)
			}
		}
	}
	others := c.allNodes()[1:]
	operate(today, last)
	c.restartAs(today.binary, others...)
	c.command(argv("handover --to 1"))
	operate(today, last)
	c.restartAs(last.binary, others[2], others[1], others[0])
	operate(last)
	c.restartAs(today.binary, c.allNodes()...)
	c.awaitFormat(wire.LatestFormat)
	operate(last, today)
	c.expectSorted("t", stored)
	if crashes := c.Crashes(); len(crashes) > 0 {
		t.Error(crashes)
	}
}
