package test

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

// expectUnknown requires inspect to say nothing that would make an operator send a request again.
func (c *cluster) expectUnknown(flags string) (out string) {
	c.t.Helper()
	out = c.command(argv("credential inspect " + flags))
	if !strings.Contains(out, "unknown") || strings.Contains(out, "did not run") || strings.Contains(out, "has not run") {
		c.t.Errorf("inspect %s printed:\n%s", flags, out)
	}
	return out
}

func TestInspectDeniesNothingFromAStaleReplica(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Faults: true})
	meter, steady := c.gateway("meter").register(1), c.gateway("steady").register(1)
	meter.write(1, "early", wire.Applied)
	ended := meter.session
	meter.since = meter.insist(&wire.Close{Session: ended}).Commit
	c.agree()

	primary, backups := c.roles()
	c.cut(c.Partition, backups[0])
	meter.register(2).expectReplies(meter.insist(meter.writes(1, "one", "two")), wire.Applied, wire.Applied)
	steady.write(1, "one", wire.Applied)
	c.command(argv("credential revoke steady"))
	c.must(primary.Kill(), backups[1].Kill())

	c.expectUnknown("meter --request 2")
	if out := c.expectUnknown(fmt.Sprint("steady --request 1 --session ", steady.session)); strings.Contains(out, "show nothing against") {
		t.Errorf("a revoked credential was cleared:\n%s", out)
	}
	c.command(argv(fmt.Sprint("credential inspect meter --request 2 --session ", ended)), "did not run, and never will")
}

func TestInspectDoesNotTakeABatchNumberForARequest(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	meter := c.gateway("meter").register(2)
	meter.expectReplies(meter.insist(meter.writes(1, "batch 4410", "batch 4411")), wire.Applied, wire.Applied)
	meter.since = meter.insist(&wire.Close{Session: meter.session}).Commit
	c.expectUnknown("meter --request 4411")

	meter.register(1).write(1, "batch 4412", wire.Applied)
	c.expectUnknown("meter --request 2")
}

func TestInspectFindsAnExpiredCredentialWithoutItsFile(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	c.issueByCommand("meter --role gateway --topics meters/ --lifetime 1s")
	c.eventually("the certificate's second has passed", func() error {
		return mentions(c.command(argv("credential inspect meter")), []string{"its certificate expired"})
	})

	c.issueByCommand("meter --role gateway --lifetime 1h")
	c.command(argv("credential inspect meter"), "one of its certificates expired")
}

func TestInspectDoesNotClearAMistypedName(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	c.issueByCommand("gw-7 --role gateway --topics meters/")
	c.gateway("unrecorded").register(1)
	for _, name := range []string{"gw-7", "unrecorded", "edge-0"} {
		c.command(argv("credential inspect "+name), "show nothing against")
	}
	c.command(argv("credential inspect gw7"), "no credential is known to have this name")
}

func TestInspectClaimsNothingOfACertificateThatItsFolderDidNotIssue(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	c.issueByCommand("unused --role gateway --topics meters/")
	c.gateway("writer").register(1)
	support := c.anotherOperator("support")
	for _, name := range []string{"unused", "writer"} {
		support.command(argv("credential inspect "+name), "this folder has no record of its certificate")
	}
}
