package test

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/presence"
)

// These tests show what holds at the limits of going back in time, and how their remedies work.

func TestAfterASalvageAnMQTTClientFinishesItsMessageAndSubscribesAgain(t *testing.T) {
	c := start(t, oneSmallGroup)
	credential, _ := c.issueByCommand("pump --role gateway --all-topics --follow commands/pump/")
	p := c.connectWithWill(credential, 0, "device", mqttclient.Will{Topic: "status/pump", Payload: "offline"})
	message := p.Publish(nil, 2, 1, "t", []byte("pulse"))
	p.ask(message, mqtt.PubRec)
	c.agree()
	putBack := c.copyGroup(0)
	putBack()
	name := regexp.MustCompile(`dropped-wills\S+`).FindString(c.goBack(0))
	wills, err := os.ReadFile(filepath.Join(c.Config.Dir, name))
	c.must(err, mentions(string(wills), listOf(`{"credential":"pump","topic":"status/pump","payload_base64":"b2ZmbGluZQ==","retain":false}`)))
	c.finishRestore()

	var connected mqttclient.Packet
	c.eventually("the client is connected again", func() (err error) {
		p = c.dialMQTT(credential, 0)
		connected, err = p.Ask(p.Connect("device", true, 0), mqtt.ConnAck)
		return err
	})
	if !connected.Present {
		t.Error("the CONNACK says that no session is present, so the client must drop its unfinished messages")
	}

	p.ask(mqttclient.MarkRepeat(message), mqtt.PubRec)
	p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
	if got, err := p.Receive(); err == nil {
		t.Fatalf("the edge sends %+v, and does not close the connection", got)
	}
	c.eventually("the client is told to subscribe again", func() (err error) {
		_ = p.Close()
		p = c.dialMQTT(credential, 0)
		if connected, err = p.Ask(p.Connect("device", true, 0), mqtt.ConnAck); connected.Present {
			return errors.New("its session is present")
		}
		return err
	})
	// The lost history may have had its PUBREL, after which these packets would be a new message.
	c.expectRecords("t", "pulse", "pulse")
}

func TestAClientThatIsSentAwayAfterASalvageHasTimeToComeBackBeforeItsWill(t *testing.T) {
	c := start(t, oneSmallGroup)
	credential, _ := c.issueByCommand("pump --role gateway --all-topics --follow commands/pump/")
	will := mqttclient.Will{Topic: "status/pump", Payload: "offline"}
	p := c.connectWithWill(credential, 0, "device", will)
	p.ask(p.Publish(nil, 1, 1, "t", []byte("pulse")), mqtt.PubAck)
	p.leave()
	c.agree()
	c.copyGroup(0)()
	c.goBack(0)
	c.finishRestore()
	monitor := c.connectMQTT(c.issue("monitor", pki.RoleConsumer), 0)
	monitor.ask(monitor.Subscribe(1, 1, "status/#"), mqtt.SubAck)

	began := time.Now()
	p = c.connectWithWill(credential, 0, "device", will)
	if got, err := p.Receive(); err == nil {
		t.Fatalf("the edge sends %+v, and does not close the connection", got)
	}
	_ = p.Close()
	monitor.expectMessage("offline")
	if took := time.Since(began); took < presence.MoveTime {
		t.Errorf("the will is stored %v after the CONNECT", took)
	}
}

// It looks like a power cut, so the cluster serves.
func TestAfterARollbackThatNothingOutlivedAReaderOfTheLostWritesIsStopped(t *testing.T) {
	c := start(t, oneSmallGroup)
	kept := c.store("kept", 1)
	c.agree()
	putBack := c.backUpMachines()
	lost, err := c.client("lost", 1).Publish(c.ctx(), "t", []byte("lost"))
	c.must(err, c.Edges[0].Kill())
	putBack()
	c.must(c.EachReplica((*local.Replica).Start), c.Edges[0].Start())
	c.ready()
	c.expectConsumed("t", append(kept, c.store("later", 1)...)...)
	c.commandFails(argv(fmt.Sprint("consume t --after ", lost.Commit)), "a history that the cluster does not have")
}

func TestWhatAReplacedClusterTookBeforeAnythingReachedItCanBeExported(t *testing.T) {
	parent, store, out := start(t, oneSmallGroup), t.TempDir(), filepath.Join(t.TempDir(), "successor")
	parent.command([]string{"backup", "--to", store})
	parent.must(parent.Edges[0].Kill(), parent.EachReplica((*local.Replica).Kill))
	parent.elsewhere().command([]string{"restore", "--replace-parent", "--from", store, "--out", out})
	parent.must(parent.EachReplica((*local.Replica).Start), parent.Edges[0].Start())
	parent.ready()
	p := parent.connectMQTT(parent.issue("gw", pki.RoleGateway), 0)
	p.ask(p.Publish(nil, 1, 1, "t", []byte("pulse")), mqtt.PubAck)
	parent.agree()
	parent.must(parent.Edges[0].Kill(), parent.EachReplica((*local.Replica).Kill))
	next := parent.launchSuccessor(out)
	next.ready()
	next.command([]string{"export", "t", "--data", parent.Replicas[0].Data, "--timeout", "50s"}, "pulse")
}

func TestAConsumerThatIsNewerThanABackupMissesNothingIfItStartsBeforeTheFinish(t *testing.T) {
	c, store := start(t, oneSmallGroup), t.TempDir()
	before := c.store("before", 1)
	c.expectConsumed("t --name billing", before...)
	c.command([]string{"backup", "--to", store})
	c.expectConsumed("t --name latecomer", before...)
	c.must(c.Edges[0].Kill(), c.EachReplica((*local.Replica).Kill))
	next := c.restoreFrom(store)
	after := next.store("after", 1)
	next.expectConsumed("t --name billing", after...)
	next.expectConsumed("t --name latecomer", slices.Concat(before, after)...)
	next.command(argv("restore finish --timeout 50s"))
	next.command(argv("consumers"), "latecomer")
}

func TestAfterAChangeOfAuthorityAStandbyIsPromotedOnlyWithANewerCopyOfTheFolder(t *testing.T) {
	east, west, to := startWithStandby(t, oneSmallGroup)
	east.command(argv("authority rotate --timeout 50s"))
	west.eventually("the standby has learnt of that", func() error {
		_, err := west.tryCommand("standby", "status")
		return mentions(fmt.Sprint(err), listOf("newer authority"))
	})
	west.awaitStandby(east.awaitBackup(to))
	west.commandFails(argv("promote --rehearsal"), "newer authority")
	west.command([]string{"promote", "--rehearsal", "--parent", east.elsewhere().Dir})
}

func TestTheSignerAndAnAddedEdgeStopTheParentAfterARetirement(t *testing.T) {
	for _, by := range []string{"signer", "restore finish", "added edge", "a further successor's edge"} {
		t.Run(by, func(t *testing.T) {
			parent := startParent(t)
			dir := parent.restoreWithEditedAddresses("authority/*").Dir
			parent.must(parent.Edges[0].Kill(), os.Remove(filepath.Join(dir, "edge-0", config.ParentEdgesFile))) // so the first edge makes no visits
			next := parent.launchSuccessor(dir)
			next.ready()
			next.replaceAuthorityByForce()
			next.replaceAuthorityByForce()
			visitors, err := folders.Visitors(next.Config)
			if next.must(err); len(visitors) != 1 || slices.Contains(visitors[0].Certificate().ExtKeyUsage, x509.ExtKeyUsageServerAuth) {
				t.Errorf("there are %d visitors, or one could pose as an edge", len(visitors))
			}
			parent.must(parent.Edges[0].Start())
			parent.ready()
			switch by {
			case "signer":
				next.background(by)
			case "restore finish":
				next.command(argv("restore finish --timeout 50s"))
			case "added edge":
				added := commandJSON[struct{ Name string }](next, "add-edge", "127.0.1.1").Name
				moved, err := config.LoadEdge(filepath.Join(dir, added))
				moved.Listen = next.Config.Edges[0] // whose ports are set aside
				next.must(err, moved.Save(), next.Edges[0].Kill())
				daemon := exec.CommandContext(t.Context(), next.folderArgs()[0], "edge", "--dir", filepath.Join(dir, added))
				next.must(daemon.Start())
				t.Cleanup(func() { _ = daemon.Wait() })
			default:
				store := t.TempDir()
				next.command([]string{"backup", "--to", store, "--timeout", "50s"})
				next.must(next.Close())
				next.restoreInEarnest(store)
			}
			parent.awaitReplaced(1)
		})
	}
}

// The command finds group 0's primary, and that is gone by the time that group 1 has one.
func TestRestoreFinishOutlastsAnElection(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	c.issueByCommand("pump --role gateway --all-topics --follow commands/pump/")
	c.storeWidely("kept")
	c.command(argv("status --wait --timeout 50s"))
	c.goBack(1)
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	finished := make(chan error, 1)
	go func() {
		_, err := c.tryCommand(argv("restore finish --without-names --timeout 50s")...)
		finished <- err
	}()
	time.Sleep(time.Second) // if either pause is too short, the command merely meets no election
	c.must(local.Each(c.Group(0)[:2], (*local.Replica).Kill), local.Each(c.Group(1), (*local.Replica).Start))
	_, err := c.Groups[1].Primary(c.ctx())
	time.Sleep(time.Second)
	c.must(err, local.Each(c.Group(0)[:2], (*local.Replica).Start), <-finished)
}
