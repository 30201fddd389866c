package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An upgrade is a cluster that began as an earlier release, under the load of that
// release's clients and of today's.
type upgrade struct {
	*cluster
	old  *oldClients
	load *load
}

// restartAs restarts a node as the manual says, and requires every client to go on.
func (u *upgrade) restartAs(binary string, n *local.Node) {
	u.t.Helper()
	u.t.Log("restarting", n.Name, "as", binary)
	u.must(n.Stop())
	n.Command[0] = binary
	u.must(n.Start())
	u.ready()
	u.command(argv("status --wait --timeout 1m"))
	u.old.progress()
	u.load.progress()
}

func (u *upgrade) format() error {
	for _, r := range u.Replicas {
		if format := u.status(r).Format; format < int(wire.LatestFormat) {
			return fmt.Errorf("%s is in format %d", r.Name, format)
		}
	}
	return nil
}

// checkpoint writes until every replica has saved a checkpoint from after now.
func (u *upgrade) checkpoint() {
	u.t.Helper()
	op, bulk := u.status(u.Replicas[0]).Op, u.client("bulk", 16)
	for _, r := range u.Replicas {
		u.eventually(r.Name+" saves a checkpoint", func() error {
			if u.status(r).Checkpoint > op {
				return nil
			}
			for range 4 {
				_, err := bulk.Publish(u.ctx(), "bulk", make([]byte, 250<<10))
				u.must(err)
			}
			return errors.New("it has not")
		})
	}
	u.must(bulk.Close(u.ctx()))
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	today, release := localtest.Binary(t), buildRelease(t, releases.Format7)
	c := release.start(t)
	release.run(c, "credential", "revoke", "stolen", "--allow-unknown")
	u := &upgrade{c, release.startClients(c), c.startWriting(lightTraffic)}
	u.load.startReading()
	u.old.progress()

	// All but one edge are upgraded, and the cluster waits for it.
	for _, r := range u.Replicas {
		u.restartAs(today, r.Node)
	}
	u.restartAs(today, u.Edges[0])
	u.checkpoint()
	u.throughout(7*time.Second, func() error {
		if u.format() == nil {
			return errors.New("the cluster left an edge behind")
		}
		return nil
	})
	u.statusSays("format 8 begins once this version runs on every connected edge")

	// So far it can be rolled back, and the release reads what today's build has stored.
	u.restartAs(release.binary, u.Edges[0])
	for _, r := range u.Replicas {
		u.restartAs(release.binary, r.Node)
		if s := u.status(r); !s.Whole || s.Counters.Transfers > 0 {
			t.Errorf("the release did not open %s's folder whole: %+v", r.Name, s)
		}
	}

	// This time one replica comes last, and the rest have a primary of each version.
	for _, r := range u.Replicas[1:] {
		u.restartAs(today, r.Node)
	}
	for _, e := range u.Edges {
		u.restartAs(today, e)
	}
	u.command(argv("handover --to 0"))
	u.old.progress()
	u.command(argv("handover --to 1"))
	u.statusSays("format 8 begins once this version runs on replica-0")
	valve := client.Write{Topic: "valves/7", Payload: []byte("open"), Deadline: time.Now().Add(time.Hour)}
	_, err := u.client("control", 1).PublishWrite(u.ctx(), valve)
	u.must(err)
	u.restartAs(today, u.Replicas[0].Node)
	u.eventually("the cluster is in format 8", u.format)
	u.old.progress()
	release.run(c, "status", "--wait")
	release.run(c, "credential", "revoke", "stolen-later", "--allow-unknown")

	u.expectNoWayBack(release, today)
	u.old.finish()
	u.load.finish()
	u.expectRecords("valves/", "open")

	// Today's client takes over the release's outbox, and knows where it was.
	credential := filepath.Join(u.old.folder, "go.pem")
	var input strings.Builder
	for n := range u.old.sent[0] + 1 {
		fmt.Fprintln(&input, "go", n+1)
	}
	u.pipe("publish", "old/go", "--credential", credential, "--outbox", u.old.outbox(), "--resume").send(input.String()).end().exits(0)
	if got := u.old.read()[0]; got != u.old.sent[0]+1 {
		t.Errorf("resuming after %d lines left %d", u.old.sent[0], got)
	}
}

// expectNoWayBack starts the release on a folder of format 8. It must stop without harm.
func (u *upgrade) expectNoWayBack(release release, today string) {
	if crashes := u.Crashes(); len(crashes) > 0 {
		u.t.Fatal(crashes)
	}
	r := u.Replicas[2]
	u.must(r.Stop())
	r.Command[0] = release.binary
	u.must(r.Start())
	code, err := r.Wait(u.ctx())
	if u.must(err); code == 0 || !strings.Contains(r.LogTail(), "version") {
		u.t.Errorf("the release ended with %d on a folder of format 8:\n%s", code, r.LogTail())
	}
	u.restartAs(today, r.Node)
	if s := u.status(r); !s.Whole || s.Counters.Transfers > 0 {
		u.t.Errorf("the release harmed %s's folder: %+v", r.Name, s)
	}
}
