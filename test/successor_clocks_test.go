package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/clock"
)

// A rebuild on a spare revokes the replica's name by the cluster's date, which the operator's clock need not have reached.
func TestASuccessorsReplicasAreDatedAfterTheRevocationsThatItInherits(t *testing.T) {
	for way, goBack := range map[string]func(c *cluster, to string) *cluster{
		"restore": func(c *cluster, to string) *cluster { return c.restoreFrom(to) },
		"salvage": func(c *cluster, _ string) *cluster {
			out := filepath.Join(c.t.TempDir(), "next")
			c.must(c.Replicas[1].Kill())
			c.elsewhere().command(listOf("salvage", "1", "--data", c.Replicas[1].Data, "--out", out))
			return c.launchSuccessor(out)
		},
		"promote": func(c *cluster, to string) *cluster {
			west := c.warmStandby(to)
			west.awaitStandby(c.awaitBackup(to))
			west.command(argv("promote --rehearsal --timeout 50s"))
			return west
		},
	} {
		t.Run(way, func(t *testing.T) {
			c, to := startCalm(t, oneSmallGroup), t.TempDir()
			stored := c.store("before", 3)
			c.background("backup", "--follow", "--to", to)
			c.awaitBackup(to)
			c.must(c.Replicas[0].Kill())
			ahead := admin.Revocation{Name: "replica-0", IssuedBefore: uint64(time.Now().Add(30 * 24 * time.Hour).UnixNano())}
			_, err := c.Admin.Commit(c.ctx(), admin.Change{Revoke: []admin.Revocation{ahead}, Postdated: true})
			c.must(err)
			c.awaitBackup(to)

			next := goBack(c, to)
			next.ready()
			next.expectSorted("t", stored, next.store("after", 3))
			if way != "promote" { // whose folder may not be the one on the replica's host
				old, err := pki.Load(next.Config.CredentialPath("replica-0"))
				next.must(err, next.Replicas[0].Kill())
				next.awaitSuccessor(next.Replicas[0])
				next.command(argv("replace 0 --timeout 50s"), "is revoked")
				next.must(next.Replicas[0].Start())
				next.command(argv("status --wait --timeout 50s"))
				if before := next.primaryOf(0).ShutOut["replica-0"]; before <= old.Issued {
					t.Errorf("the old machine's certificate is dated %d, and revoked only before %d", old.Issued, before)
				}
			}
		})
	}
}

// withFastClock runs a function in which time.Now is ahead, and stands still. That function must use no network.
func withFastClock(t *testing.T, ahead time.Duration, run func()) {
	shown := time.Now().Add(ahead)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(shown))
		run()
	})
}

func TestAFastClockExpiresNoCommandInASalvageOfFormat7(t *testing.T) {
	c := buildRelease(t, releases.Format7).startAs(t, smallCluster)
	valve := c.valve()
	c.send(c.client("control", 1), commandFor("valid", 30*time.Minute))
	c.store("later", 1) // which shows that the command was committed
	c.agree()
	c.must(c.Close())
	out := filepath.Join(t.TempDir(), "next")
	var err error
	withFastClock(t, time.Hour, func() { _, _, err = salvage.Run(c.Config, salvage.Survivor{Data: c.Replicas[0].Data}, out, true) })
	c.must(err)
	valve.cluster = c.launchSuccessor(out)
	valve.ready()
	valve.command(argv("restore finish --deliver-commands --without-names --timeout 50s"))
	valve.expectRead(valve.listen(), `by="go" [valid]`)
}

// The other group and the edge still run the release, so the salvaged group must stay in its format.
func TestAGroupsSalvageTakesTheDateFromTheOtherGroups(t *testing.T) {
	c := buildRelease(t, releases.Format7).startAs(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	groups, err := admin.OpenGroups(c.Config)
	c.must(err)
	defer groups.Close()
	told := groups[:1].Lags(c.ctx())
	if len(told) != 1 {
		t.Fatalf("group 0 told %v", told)
	}
	run := func(ahead time.Duration) (report salvage.Report, err error) {
		survivor := salvage.Survivor{Place: 3, Data: c.Group(1)[0].Data, Lags: salvage.Lags{told[0] + ahead}}
		withFastClock(t, ahead, func() { report, err = salvage.RunGroup(new(c.Config), survivor, nil, false) })
		return report, err
	}
	if _, err := run(48 * time.Hour); err == nil || !strings.Contains(err.Error(), "this machine's clock is") {
		t.Fatalf("with a clock that is two days fast: %v", err)
	}
	report, err := run(time.Hour)
	c.must(err)
	if date := time.UnixMilli(int64(report.Head.Clock)); time.Until(date) > time.Minute || report.Head.Format != uint8(wire.Format7) {
		t.Errorf("the seam has the date %v, and format %d", date, report.Head.Format)
	}
}

func TestAGroupsSalvageSaysThatItHasSwitchedTheFormat(t *testing.T) {
	c := buildRelease(t, releases.Format7).startAs(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.store("old", 1)
	c.must(c.Close())
	c.command(argv("salvage 1-0"), "Group 1 is now in format 8", "upgrade every edge")
}

// The command sees the same as with a right clock and data that is two days old.
func TestASalvageWithAClockThatIsTwoDaysFastMakesValidCertificates(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.agree()
	c.must(c.Close())
	var next config.Cluster
	var err error
	withFastClock(t, 48*time.Hour, func() {
		next, _, err = salvage.Run(c.Config, salvage.Survivor{Data: c.Replicas[0].Data}, filepath.Join(t.TempDir(), "next"), true)
	})
	c.must(err)
	credential, err := pki.Load(next.CredentialPath("replica-0"))
	if c.must(err); !credential.ValidAt(time.Now()) {
		err = errors.New("the new replicas refuse each other until tomorrow")
	}
	knownbug.Expect(t, err)
}

// New certificates are what the replicas' first error suggests.
func TestASalvageWithAClockThatIsThreeDaysFastExpiresNoCommandAfterARenewal(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	valve := c.valve()
	c.send(c.client("control", 1), commandFor("valid", 30*time.Minute))
	c.store("later", 1) // which shows that the command was committed
	c.agree()
	c.must(c.Close())
	run := func(ahead time.Duration) *cluster {
		out := filepath.Join(t.TempDir(), "next")
		var err error
		withFastClock(t, ahead, func() { _, _, err = salvage.Run(c.Config, salvage.Survivor{Data: c.Replicas[0].Data}, out, true) })
		c.must(err)
		(&cluster{&local.Cluster{Dir: out}, t}).command(argv("renew"))
		return c.launchSuccessor(out)
	}
	fast := run(72 * time.Hour)
	fast.eventually("status says why the cluster does not start", func() error {
		said, err := fast.tryCommand("status")
		return mentions(fmt.Sprint(said, err), listOf("waiting commands would expire"))
	})
	time.Sleep(2 * clock.Patience) // for which every first primary waits
	fast.commandFails(argv("status"), "waiting commands would expire")
	fast.must(fast.Close())
	valve.cluster = run(0)
	valve.ready()
	valve.command(argv("restore finish --deliver-commands --without-names --timeout 50s"))
	valve.expectRead(valve.listen(), `by="go" [valid]`)
}
