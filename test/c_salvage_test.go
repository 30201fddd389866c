package test

import (
	"os"
	"testing"

	"corvale.example/harrowgate/internal/lab/cmeter"
	"corvale.example/harrowgate/internal/lab/local"
)

// All replicas restart in the lost history, so the cluster cannot say where the meter's place left its own.
func TestACMeterWithNewFlashRunsNoConfirmedCommandAfterASalvage(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	d := c.cDevice(cmeter.BuildSanitized(t, cmeter.OpenSSL), "m")
	hearAndConfirm := func(payload string) {
		c.publish(c.client("control-"+payload, 1), "commands/m/valve", payload)
		p := d.listen("udp")
		d.awaitPosition(d.hear(p, "command", payload).Commit)
		d.cutPower(p)
	}
	hearAndConfirm("disconnect")
	c.must(os.Remove(d.file("state")))
	restore := c.backUp()
	c.must(c.EachReplica((*local.Replica).Stop), c.EachReplica((*local.Replica).Start), local.Each(c.Edges, (*local.Node).Stop), local.Each(c.Edges, (*local.Node).Start))
	c.ready()
	d.stores("lost", "--follow", "commands/m/")
	restore()
	hearAndConfirm("reconnect")
}

func TestACMeterIsToldOfCommandsThatARestoreHasCancelled(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	d := c.cDevice(cmeter.BuildSanitized(t, cmeter.OpenSSL), "m")
	command := func(payload string) { c.publish(c.client("control-"+payload, 1), "commands/m/valve", payload) }
	command("first")
	p := d.listen("udp")
	d.awaitPosition(d.hear(p, "command", "first").Commit)
	d.cutPower(p)
	command("cancelled")
	c.store("other", 3)
	c.copyGroup(0)()
	c.goBack(0)
	c.command(argv("restore finish --cancel-commands"))
	command("next")
	p = d.listen("udp")
	d.hear(p, "command", "next")
	d.cutPower(p)
	c.must(mentions(p.Log(), listOf("may have been missed")))
}
