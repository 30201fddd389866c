package test

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/config"
)

// pythonOffer prints the cursor with which the Python consumer goes on from a lost one.
const pythonOffer = `import sys
from harrowgate import Consumer, OtherClusterError
edge, credential, name, cursor = sys.argv[1:]
for _ in range(2):
    try:
        Consumer([edge], credential, name=name, cursor=cursor).next(60)
    except OtherClusterError as error:
        cursor = error.cursor
print(cursor, end="")
`

// offerToPython runs that with the client in a release's source.
func (c *cluster) offerToPython(source, name string, lost client.Cursor) client.Cursor {
	python := exec.CommandContext(c.ctx(), "python3", "-E", "-c", pythonOffer, c.Gateways()[0], c.readerFile("python"), name, string(lost))
	python.Dir, python.Stderr = source+"/clients/python", c.t.Output()
	printed, err := python.Output()
	c.must(err)
	return client.Cursor(printed)
}

// offers returns the cursor that each kind of reader is offered for a lost one. The first refusal of each is for the cluster's id.
func (c *cluster) offers(lost client.Cursor, round string) map[string]client.Cursor {
	c.t.Helper()
	offers := map[string]client.Cursor{}
	for _, name := range []string{"", round} {
		at := lost
		for range 2 {
			err := failure(c.ctx(), c.consumer(client.ConsumerConfig{Name: name, Cursor: new(at)}))
			var ok bool
			if at, ok = client.ResumeAt(err); !ok {
				c.t.Fatalf("a lost cursor gave %v", err)
			}
		}
		offers["Go "+name] = at
		offers["Python "+name] = c.offerToPython("..", strings.Repeat(name, 2), lost)
	}
	web := c.webReader("web", "")
	_, moved, _ := web.page(string(lost), 0)
	_, at, code := web.page(moved, 0)
	if code != http.StatusBadRequest {
		c.t.Fatalf("over HTTPS a lost cursor was answered %d", code)
	}
	offers["HTTPS"] = client.Cursor(at)
	return offers
}

// All replicas restart in the lost history, so the cluster can only send its readers back to the oldest record.
func TestAReaderThatIsSentBackToTheOldestRecordPassesNoLossOfUnreadOnes(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	discard := func() { o.command(argv("topics t --delete --discard")) }
	o.store("gone", 2)
	discard()
	kept := o.store("kept", 2)
	restore := o.backUp()
	o.must(o.EachReplica((*local.Replica).Kill), o.EachReplica((*local.Replica).Start))
	lost := o.store("lost", 2)
	o.command(o.sink())
	_, read := o.readUntil(o.consumer(client.ConsumerConfig{}), lost[1])
	restore()
	unread := o.store("unread", 2)

	early := o.offers(read.Cursor, "early")
	for reader, at := range early {
		if got, _ := o.readUntil(o.consumer(client.ConsumerConfig{Cursor: &at}), unread[1]); !slices.Equal(got, slices.Concat(kept, unread)) {
			t.Errorf("%s: after a loss that it knew of, %s gave %q", reader, at, got)
		}
	}
	discard()
	later := o.store("later", 2)
	for when, offers := range map[string]map[string]client.Cursor{"before": early, "after": o.offers(read.Cursor, "late")} {
		for reader, at := range offers {
			if err := failure(o.ctx(), o.consumer(client.ConsumerConfig{Cursor: &at})); !errors.Is(err, client.ErrTruncated) {
				t.Errorf("%s: %s, offered %s the loss, gave %v", reader, at, when, err)
			}
		}
	}
	o.commandFails(o.sink("--other-cluster"), "--skip-released")
	o.expectPayloads(kept, lost)
	o.command(o.sink("--other-cluster", "--skip-released"), fmt.Sprintf(": %d\n", len(later)))
	o.expectPayloads(kept, lost, later)
}

// That client takes no date from the refusal of a read. Its Go client has the same rule.
func TestAClientOfFormat7ThatIsSentBackToTheOldestRecordIsToldOfLaterLosses(t *testing.T) {
	source := string(releases.Unpack(t, releases.Format7))
	for _, earlierLoss := range []bool{false, true} {
		t.Run(fmt.Sprint(earlierLoss), func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
			if earlierLoss {
				c.dropAll(c.publish(c.client("gone", 1), "t", "gone").Commit)
			}
			c.store("kept", 1)
			restore := c.backUp()
			c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
			_, read := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("lost", 1)[0])
			restore()
			unread := c.store("unread", 1)[0]
			offers := []client.Cursor{c.offerToPython(source, "", read.Cursor), c.offerToPython(source, "named", read.Cursor)}
			for _, at := range offers {
				if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{Cursor: &at}), unread); !slices.Contains(got, "kept0") {
					t.Errorf("%s has skipped a record", at)
				}
			}
			c.command(argv("topics t --delete --discard"))
			for _, at := range offers {
				if err := failure(c.ctx(), c.consumer(client.ConsumerConfig{Cursor: &at})); !errors.Is(err, client.ErrTruncated) {
					t.Errorf("after a loss, %s gave %v", at, err)
				}
			}
		})
	}
}
