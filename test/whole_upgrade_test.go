package test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// meters are gateways in every group, which publish numbered readings without pause.
type meters struct {
	stop    context.CancelFunc
	writing errgroup.Group

	mu     sync.Mutex
	stored [4][]string // by meter
}

func (c *cluster) startMeters() *meters {
	ctx, stop := context.WithCancel(c.t.Context())
	m := &meters{stop: stop}
	for i := range m.stored {
		gateway := c.client(fmt.Sprint("meter", i, wire.GroupSuffix, i%len(c.Groups)), 1)
		m.writing.Go(func() error {
			for n := 0; ctx.Err() == nil; n++ {
				reading := fmt.Sprint(i, ":", n)
				if _, err := gateway.Publish(c.t.Context(), "meters/kWh", []byte(reading)); err != nil {
					return err
				}
				m.mu.Lock()
				m.stored[i] = append(m.stored[i], reading)
				m.mu.Unlock()
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
	}
	c.t.Cleanup(func() {
		if err := m.writing.Wait(); err != nil {
			c.t.Error("a meter has stopped:", err)
		}
	})
	return m
}

func (m *meters) acknowledged() [][]string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.stored[:])
}

// An installation is a cluster with all that a utility runs around it.
type installation struct {
	*backOffice
	bench   workbench
	store   string
	standby *cluster
	running map[string]func(syscall.Signal) error // the backup, the signer and the sink

	meters   *meters
	kafka    *stockConsumer
	control  *client.Client
	valve    *pki.Credential
	commands int
}

// runAs ends one of the programs beside the cluster, if it runs, and starts it from a binary.
func (in *installation) runAs(binary string, args ...string) {
	if end := in.running[args[0]]; end != nil {
		if err := end(syscall.SIGKILL); err == nil || err.Error() != "signal: killed" {
			in.t.Fatalf("%s had ended by itself: %v", args[0], err)
		}
	}
	in.running[args[0]] = in.backgroundOf(binary, args...)
}

// killAndStartAs goes through nodes as an upgrade does, but gives none the chance to hand over.
func (in *installation) killAndStartAs(binary string, nodes ...*local.Node) {
	for _, n := range nodes {
		in.must(n.Kill())
		n.Command[0] = binary
		in.must(n.Start())
		in.command(argv(longWait))
	}
	in.expectProgress()
}

// expectProgress requires new readings to reach the Kafka group and the table, a command to reach the MQTT valve, and a renewal.
func (in *installation) expectProgress() {
	in.t.Helper()
	before := in.meters.acknowledged()
	in.eventually("every meter writes", func() error {
		for i, now := range in.meters.acknowledged() {
			if len(now) == len(before[i]) {
				return fmt.Errorf("meter %d does not", i)
			}
		}
		return nil
	})
	in.awaitReaders(slices.Concat(in.meters.acknowledged()...))

	in.commands++
	in.publish(in.control, "commands/gw/valve", fmt.Sprint(in.commands))
	valve := in.connectMQTT(in.valve, in.commands%len(in.Edges))
	valve.take(fmt.Sprint(in.commands))
	valve.leave()

	in.eventually("the signer renews a certificate", func() error {
		_, err := in.bench.try("request renewing.pem renewing | est renewing.pem simplereenroll --retry 0 --data-binary @-")
		return err
	})
}

func (in *installation) awaitReaders(readings []string) {
	in.t.Helper()
	in.awaitRows(len(readings))
	in.eventually("the Kafka group has every reading", func() error {
		got := slices.Sorted(slices.Values(in.kafka.values()))
		for _, reading := range readings {
			if _, found := slices.BinarySearch(got, reading); !found {
				return fmt.Errorf("it lacks %s", reading)
			}
		}
		return nil
	})
}

func (r release) install(t *testing.T, groups int) *installation {
	c := r.startAs(t, local.Options{Groups: groups, Replicas: 3, Edges: 2})
	in := &installation{backOffice: c.backOffice(), bench: c.workbench(), store: t.TempDir(), standby: &cluster{t: t}, running: map[string]func(syscall.Signal) error{}}
	r.run(c, argv("retention --keep-at-least 1h --timeout 50s")...) // so that the standby can be read from the start
	r.run(c, argv("kafka add meters --prefix meters/ --shares 2 --timeout 50s")...)
	r.run(c, append(argv("credential issue renewing --role gateway --topics none/ --out"), in.bench.path("renewing.pem"))...)
	in.runAs(r.binary, "signer")
	in.runAs(r.binary, in.sink("meters/", "--follow")...)
	in.runAs(r.binary, "backup", "--follow", "--to", in.store)

	c.awaitBackup(in.store)
	west := filepath.Join(t.TempDir(), "west")
	r.run(c.elsewhere(), "standby", "--from", in.store, "--out", west)
	c.eventually("the standby is launched", func() (err error) {
		in.standby.Cluster, err = local.Launch(local.Options{Binary: r.binary, Dir: west, OnCrash: func(crash local.Crash) { t.Error(crash) }})
		return err
	})
	t.Cleanup(func() { c.must(in.standby.Close()) })

	in.control, in.valve = c.client("control"+wire.GroupSuffix+"0", 1), c.mqttGatewayIn(groups-1, groups, "gw", "commands/gw/")
	valve := c.connectMQTT(in.valve, 0)
	valve.ask(valve.Subscribe(1, 1, valveFilter), mqtt.SubAck)
	valve.leave()
	in.kafka, in.meters = stockConsumers(c)[0], c.startMeters()
	in.kafka.addMember()
	in.expectProgress()
	return in
}

func TestAWholeInstallationIsUpgradedAndRolledBackThroughKills(t *testing.T) {
	for _, groups := range []int{1, 2} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			today, release := localtest.Binary(t), buildRelease(t, releases.Format7)
			in := release.install(t, groups)
			copyAs := func(binary string) {
				for _, n := range in.standby.allNodes() {
					in.must(n.Kill())
					n.Command[0] = binary
					in.must(n.Start())
				}
				in.runAs(binary, "backup", "--follow", "--to", in.store)
				in.standby.awaitStandby(in.awaitBackup(in.store))
			}
			last, others := in.allNodes()[0], in.allNodes()[1:] // the last replica holds the format of every group

			copyAs(today)
			in.killAndStartAs(today, others...)
			in.awaitFormat(wire.Format7)

			back := slices.Clone(others)
			slices.Reverse(back)
			in.killAndStartAs(release.binary, back...)
			copyAs(release.binary)

			copyAs(today)
			in.killAndStartAs(today, append(others, last)...)
			in.awaitFormat(wire.LatestFormat)
			in.expectProgress() // of the release's signer and sink
			in.runAs(today, "signer")
			in.runAs(today, in.sink("meters/", "--follow")...)
			in.killAndStartAs(today, in.Group(groups - 1)[in.primaryOf(groups-1).Index].Node)

			in.meters.stop()
			in.must(in.meters.writing.Wait())
			byMeter := in.meters.acknowledged()
			in.awaitReaders(slices.Concat(byMeter...))
			in.expectPayloads(byMeter...)
			in.standby.awaitStandby(in.awaitBackup(in.store))
			in.standby.command(argv("promote --rehearsal"))
			for _, c := range []*cluster{in.cluster, in.standby} {
				read := strings.Fields(c.command(argv("consume meters/ --timeout 50s")))
				slices.SortStableFunc(read, func(a, b string) int { return int(a[0]) - int(b[0]) })
				if want := slices.Concat(byMeter...); !slices.Equal(read, want) {
					t.Errorf("%s has %d readings, which are not each meter's %d in order", c.Dir, len(read), len(want))
				}
			}
			if crashes := in.Crashes(); len(crashes) > 0 {
				t.Error(crashes)
			}
		})
	}
}
