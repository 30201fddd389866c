package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/cmeter"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestTheLastReleasesCMetersWorkThroughAnUpgradeAndARollback(t *testing.T) {
	today, release := localtest.Binary(t), buildRelease(t, releases.Format7)
	program, c := cmeter.BuildRelease(t, release.source), release.startAs(t, local.Options{Replicas: 3, Edges: 2})
	control, running := c.client("control", 1), map[*cDevice]*cmeter.Process{}
	for _, wake := range argv("udp tcp") {
		d := c.cDevice(program, "by-"+wake)
		running[d] = d.listen(wake)
	}
	var readings []string
	exchange := func() {
		readings = append(readings, fmt.Sprint("line ", len(readings)))
		line := readings[len(readings)-1]
		for d, p := range running {
			d.store(p, line)
			c.publish(control, "commands/"+d.name+"/valve", line)
			d.hear(p, "command", line)
		}
	}
	others := c.allNodes()[1:]
	back := slices.Clone(others)
	slices.Reverse(back)
	exchange()
	c.restartAs(today, others...)
	exchange()
	c.restartAs(release.binary, back...)
	exchange()
	c.restartAs(today, c.allNodes()...)
	c.awaitFormat(wire.LatestFormat)
	exchange()
	for d := range running {
		c.awaitPayloads(d.topic(), strings.Join(readings, "\n")+"\n")
	}
}
