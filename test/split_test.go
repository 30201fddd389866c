package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// movedName returns a name that the first split of a cluster of one group gives to the child.
func movedName(name string) string {
	for m := (&wire.Map{Roots: 1}).With(wire.GroupSplit{}); wire.Owner(m, name) == 0; {
		name += "x"
	}
	return name
}

func (c *cluster) expectGroups(want int) {
	c.t.Helper()
	if got := commandJSON[struct{ Groups []json.RawMessage }](c, "status", "--wait", "--timeout", "50s"); len(got.Groups) != want {
		c.t.Errorf("status shows %d groups, not %d", len(got.Groups), want)
	}
}

func TestMovedGatewaysKeepTheirConnectionsSessionsTicketsAndCommands(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Lease: localtest.Patience})
	// The control room's key would move, but the register shows that it writes commands.
	file := filepath.Join(t.TempDir(), "control.pem")
	c.command([]string{"credential", "issue", movedName("control"), "--role", "gateway", "--topics", "commands/", "--out", file})
	credential, err := pki.Load(file)
	c.must(err)
	control, valve := c.connectMQTT(credential, 0), c.connectMQTT(c.mqttGatewayIn(0, 1, movedName("gw"), "commands/gw/"), 0)
	send := func(payload string) {
		control.ask(control.Publish(nil, 1, 1, "commands/gw/valve", []byte(payload)), mqtt.PubAck)
	}
	valve.ask(valve.Subscribe(1, 1, valveFilter), mqtt.SubAck)
	reading := valve.Publish(nil, 2, 7, "valve", []byte("once"))
	valve.ask(reading, mqtt.PubRec)
	send("before")
	unconfirmed := valve.expectMessage("before")

	meter := c.sealer(c.issue(movedName("meter"), pki.RoleGateway))
	meter.session = meter.submit(0, meter.registration(1)).Session
	sealed := meter.submit(0, meter.writes(1, "a")).Replies[0]
	c.command(argv("credential revoke --allow-unknown " + movedName("thief")))
	made := c.planResize("split 0")
	stream := c.client(movedName("stream"), 1)
	first, before := c.publish(stream, "t", "a"), stream.Stats()

	c.must(local.Each(made, (*local.Replica).Start))
	c.finishResize()

	if second := c.publish(stream, "t", "b"); second.Offset != first.Offset+1 || stream.Stats().Connects != before.Connects {
		t.Errorf("the gateway got %+v after %+v, and has %+v", second, first, stream.Stats())
	}
	meter.expectSameReply(meter.expectReplies(meter.submit(0, meter.writes(1, "a")), wire.Replayed)[0], sealed)
	valve.send(valve.Ack(nil, mqtt.PubAck, unconfirmed))
	valve.ask(reading, mqtt.PubRec)
	valve.ask(valve.Ack(nil, mqtt.PubRel, 7), mqtt.PubComp)
	send("after")
	valve.take("after")
	if next := c.publish(stream, "valve", "next"); next.Offset != 1 {
		t.Errorf("the MQTT message was stored %d times", next.Offset)
	}
	c.command(argv("credential inspect "+movedName("thief")), "revoked", "group 1")
	c.command([]string{"consume", "$audit/", "--limit", "4"}, `"split":{"group":0,"plan"`)

	// The child needs its parent no longer, and the edge remembers it.
	c.must(local.Each(c.Group(0), (*local.Replica).Kill), c.Edges[0].Stop(), c.Edges[0].Start())
	c.publish(stream, "t", "c")
}

func TestASplitOfAllLeavesGroup0OnlyCommands(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Lease: localtest.Patience})
	unmoved := func(name string) string { // by a split of half
		for m := (&wire.Map{Roots: 1}).With(wire.GroupSplit{}); wire.Owner(m, name) == 1; {
			name += "x"
		}
		return name
	}
	file := filepath.Join(t.TempDir(), "control.pem")
	c.command([]string{"credential", "issue", unmoved("control"), "--role", "gateway", "--topics", "commands/", "--out", file})
	credential, err := pki.Load(file)
	c.must(err)
	control, valve := c.connectMQTT(credential, 0), c.connectMQTT(c.mqttGatewayIn(0, 1, unmoved("gw"), "commands/gw/"), 0)
	valve.ask(valve.Subscribe(1, 1, valveFilter), mqtt.SubAck)
	meter, survivor := c.client(unmoved("meter"), 1), c.Replicas[0]
	first := c.publish(meter, "t", "before")
	c.agree()
	early := c.copyDisk(survivor)

	c.resize("split 0 --all")
	control.ask(control.Publish(nil, 1, 1, "commands/gw/valve", []byte("open")), mqtt.PubAck)
	valve.take("open")
	second := c.publish(meter, "t", "after")
	c.command(argv("credential inspect "+unmoved("control")), "group 0")
	c.command(argv("consume t --limit 2"), "before", "after")
	c.command(argv("split 0 --all"), "already")
	c.commandFails(argv("split 0 --into 2"), "only commands")
	c.commandFails(argv("split 1 --all"), "only for group 0")

	// The edge's own file says who moved, and so does the log of a parent that has gone back in time.
	c.must(local.Each(c.Group(0), (*local.Replica).Kill), c.Edges[0].Stop(), c.Edges[0].Start())
	if third := c.publish(meter, "t", "alone"); second.Offset != first.Offset+1 || third.Offset != second.Offset+1 {
		t.Errorf("the meter's writes got %+v, %+v and %+v", first, second, third)
	}
	c.must(survivor.RestoreDisk(early))
	_, err = c.Salvage(c.ctx(), survivor)
	c.must(err)
	c.expectGroups(2)
	c.eventually("the parent refuses to answer for the meter", func() error {
		_, err := c.Admin.InspectPrimary(c.ctx(), unmoved("meter"))
		return mentions(fmt.Sprint(err), []string{"in group 1"})
	})
}

func TestASplitCanBeRepeatedAndCalledOff(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Groups: 2, Edges: 1})
	other := c.copyWithAuthority()
	made := c.planResize("split 1")
	if again := c.planResize("split 1"); len(made) != 3 || len(again) > 0 {
		t.Fatalf("it made %d folders, and then %d more", len(made), len(again))
	}
	c.awaitStatus("being split", "does not answer")
	other.commandFails(argv("split 1"), "another operator is splitting")
	other.commandFails(argv("split 0"), "group 1 is being split")
	c.commandFails(argv("resize 5 --group 1"), "being split")
	c.commandFails(argv("replace 1-1"), "being split")
	c.commandFails(argv("move 1-1 --host 127.0.0.2"), "or split")

	var log strings.Builder
	first := exec.CommandContext(c.ctx(), made[0].Command[0], made[0].Command[1:]...)
	first.Stderr = &log
	c.must(first.Start())
	c.awaitStatus("new replica 1, on 127.0.0.1, does not answer")
	c.command(argv("split 1 --call-off"), "called off")
	if _ = first.Wait(); first.ProcessState.ExitCode() != 3 || !strings.Contains(log.String(), "called off") {
		t.Errorf("a new replica ended with %v: %s", first.ProcessState, &log)
	}
	c.command(argv("split 1 --call-off"), "keeps its gateways")
	c.expectGroups(2)
	unaware := c.Groups[1]
	c.resize("split 1")
	_, err := unaware.Commit(c.ctx(), admin.Change{Revoke: []admin.Revocation{{Name: "thief", IssuedBefore: 1}}})
	c.must(mentions(fmt.Sprint(err), []string{"group 2 has split from this one"}))
	c.command(argv("handover --to replica-2-1.2"))
	c.commandFails(argv("split 1 --call-off"), "too late")
	other.expectGroups(3)
}

func TestASplitThatBreaksTheRulesChangesNothing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.Config.Sites = config.Sites{"a": {"127.0.0.2", "127.0.0.3"}, "b": {"127.0.0.4"}, "c": {"127.0.0.5"}}
	c.must(c.Config.Save())
	for line, reason := range map[string]string{
		"1":                     "no group",
		"0":                     "list all 3 hosts",
		"0 --replicas @2,@4":    "5 replicas or 3",
		"0 --replicas @2,@2,@4": "given twice",
		"0 --replicas @2,@3,@4": "site a would have 2",
		"0 --replicas @2,@4,@8": "no site has the host",
	} {
		c.commandFails(argv("split "+strings.ReplaceAll(line, "@", "127.0.0.")), reason)
	}
	c.command(append(argv("credential issue room --role gateway --topics commands/ --follow reports/ --out"), filepath.Join(t.TempDir(), "room.pem")))
	c.commandFails(argv("split 0 --replicas 127.0.0.2,127.0.0.4,127.0.0.5"), `"room"`, "--commands")
	if made, err := c.Successors(); err != nil || len(made) > 0 || c.agree().Lineups.Given != 0 {
		t.Errorf("%d folders were made, or a plan was logged: %v", len(made), err)
	}
}

func TestAnEdgeAndAnOperatorThatWereAwayFindEveryGroup(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	edge, night := c.Edges[1], c.anotherOperator("night")
	file := filepath.Join(edge.Dir, config.NodeFile)
	settings, err := os.ReadFile(file)
	c.must(err, edge.Kill())
	c.resize("split 0", "--except", edge.Name)
	old := c.Replicas
	for group := range 2 {
		c.resize(fmt.Sprint("resize 5 --group ", group), "--except", edge.Name)
	}
	c.must(local.Each(old, (*local.Replica).Kill), os.WriteFile(file, settings, 0o600), edge.Start())
	night.expectGroups(2) // which needs every edge to be ready for both
}

// This is what "up" does when a start takes long.
func TestAClusterThatLearnsOfItsSplitOnlyAfterItsLaunchGetsReady(t *testing.T) {
	c := start(t, local.Options{Dir: t.TempDir(), Replicas: 3, Edges: 1})
	c.resize("split 0")
	c.must(c.WaitReady(c.ctx()))
}

func TestUpStartsTheReplicasOfASplit(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "demo")
	u, c := up(t, dir, "--replicas", "3")
	c.Dir = dir
	before := c.publish(c.client(movedName("meter"), 1), "t", "before")
	c.command(argv("split 0"))
	c.expectGroups(2)
	file, err := config.LoadCluster(dir)
	c.must(err)
	localtest.SetAside(t, file.AfterSplitting())
	u.stop(t, syscall.SIGINT)
	u, c = up(t, dir)
	c.Dir = dir
	c.expectGroups(2)
	if after := c.publish(c.client(movedName("meter"), 1), "t", "after"); after.Offset != before.Offset+1 {
		t.Errorf("the child has lost its parent's log: %+v follows %+v", after, before)
	}
	u.stop(t, syscall.SIGINT)
}

func TestAParentThatIsSalvagedFromBeforeItsSplitDoesNotTakeItsGatewaysBack(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	moved, survivor := c.client(movedName("meter"), 1), c.Replicas[0]
	c.publish(moved, "t", "before")
	c.agree()
	early := c.copyDisk(survivor)
	c.resize("split 0")
	second := c.publish(moved, "t", "after")

	c.must(local.Each(c.Group(0), (*local.Replica).Kill), survivor.RestoreDisk(early))
	_, err := c.Salvage(c.ctx(), survivor) // only the child can tell it that the split has happened
	c.must(err)
	c.expectGroups(2)
	c.command(argv("restore finish"))
	if third := c.publish(moved, "t", "salvaged"); third.Offset != second.Offset+1 {
		t.Errorf("the gateway's write got %+v after %+v", third, second)
	}
	c.eventually("the parent refuses to answer for the gateway", func() error {
		_, err := c.Admin.InspectPrimary(c.ctx(), movedName("meter"))
		return mentions(fmt.Sprint(err), []string{"in group 1"})
	})
}

func TestOperatorsShareTheSitesOfHostsInUse(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	other := c.copyWithAuthority()
	for _, operator := range []*cluster{c, other} {
		file, err := config.LoadCluster(operator.Dir)
		file.Sites = config.Sites{"a": {"127.0.0.2"}, "b": {"127.0.0.3"}, "c": {"127.0.0.4"}}
		site := map[*cluster]string{c: "a", other: "b"}[operator]
		file.Sites[site] = append(file.Sites[site], "127.0.0.1")
		c.must(err, file.Save())
	}
	c.command(argv("split 0 --replicas 127.0.0.2,127.0.0.3,127.0.0.4 --timeout 50s"))
	c.eventually("the other operator's file is found to disagree", func() error {
		_, err := other.tryCommand("resize", "3")
		return mentions(fmt.Sprint(err), []string{"has 127.0.0.1 at site a"})
	})
}

func TestTopicsAreListedOnceAndPublishKeepsItsOrderAcrossASplit(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	file, lines := filepath.Join(t.TempDir(), "line"), ""
	publish := func(line string) {
		c.must(os.WriteFile(file, []byte(line), 0o600))
		c.command([]string{"publish", "runs", file, "--timeout", "50s"})
		lines += line
	}
	for run := range 8 { // a hash of their names would move half of these
		publish(fmt.Sprintln("before", run))
	}
	moved, kept := c.client(movedName("meter"), 1), c.client("room@group-0", 1)
	for _, topic := range []string{"both", "idle", "kept", "moved"} {
		c.publish(moved, topic, "before")
	}
	c.resize("split 0")
	publish("after\n")
	c.publish(moved, "moved", "after")
	c.publish(moved, "both", "after")
	c.publish(kept, "both", "after")
	c.publish(kept, "kept", "after")

	type row struct {
		Name           string
		Group, Records int
	}
	want := []row{{"both", 0, 2}, {"both", 1, 2}, {"idle", 0, 1}, {"kept", 0, 2}, {"moved", 1, 2}, {"runs", 0, 9}}
	if got := commandJSON[struct{ Topics []row }](c, "topics").Topics; !slices.Equal(got, want) {
		t.Errorf("the topics are %v, not %v", got, want)
	}
	c.command(argv("topics"), "before the split")
	if out := c.command(argv("topics moved")); strings.Contains(out, "split") {
		t.Errorf("a topic with one row has a note:\n%s", out)
	}
	// Only one group can give an order, so the other must not be needed.
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	if got := c.command(argv("consume runs --limit 9 --timeout 50s")); got != lines {
		t.Errorf("the runs are read as %q", got)
	}
}

func TestASalvageLearnsOfASplitThatOnlyItsDiskKnows(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	unaware := c.copyWithAuthority()
	c.resize("split 0")
	c.publish(c.client("room@group-0", 1), "t", "after")
	c.agree()
	c.must(local.Each(c.Replicas, (*local.Replica).Kill), c.Edges[0].Kill())
	salvage := []string{"salvage", "0", "--data", c.Config.DataDir(0)}
	unaware.commandFails(append(salvage, "--out", filepath.Join(t.TempDir(), "new")), "2 groups", "now lists")
	unaware.command(salvage, "Group 0 has its records")
}

func TestASplitThatOnlyGroup0HasLoggedGivesWayToAResize(t *testing.T) {
	for _, next := range []string{"split 1 --call-off", "split 1"} {
		t.Run(next, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Groups: 2, Edges: 1})
			hosts := c.Config.FreeAddresses(argv("127.0.0.2 127.0.0.3 127.0.0.4"))
			plan := c.Config.GroupMap().With(config.Split{Parent: 1, ID: c.Config.History(1), Lineup: config.Lineup{Number: 1, Since: 1, Replicas: hosts}})
			_, err := c.Groups[0].Commit(c.ctx(), admin.Change{Split: &admin.Split{Plan: &plan}}) // and then its command was killed
			c.must(err)
			c.resize("resize 5 --group 1")
			c.commandFails(argv("split 0"), "split 1 --call-off")
			c.command(argv(next), "called off")
			c.command(argv("split 1"), "AND RUN THERE")
		})
	}
}
