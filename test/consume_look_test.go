package test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestLookingAtANameChangesNothing(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	want := c.store("r", 3)
	first := commandJSON[struct{ Cursor string }](c, "consume", "--limit", "1")
	c.must(c.consumeInto(os.DevNull, ":", "--name new --after "+first.Cursor).Wait(), c.consumeInto(os.DevNull, ":", "--name newer").Wait())
	if names := c.command(argv("consumers")); strings.Contains(names, "new") {
		t.Errorf("the looks have made a position:\n%s", names)
	}

	config := client.ConsumerConfig{Name: "s", Share: client.Share{Count: 1}, AllGroups: true}
	worker := c.consumerAs("consume", config)
	_, batch := c.readUntil(worker, want[2])
	c.must(c.consumeInto(os.DevNull, ":", "--name s --share 0/1").Wait(), worker.CommitCursor(c.ctx(), batch.Cursor))
	if position, err := c.consumerAs("consume", config).Position(c.ctx()); err != nil || position == "" || !strings.HasSuffix(string(batch.Cursor), string(position)) {
		t.Errorf("an onlooker finds the share at %q, not %q: %v", position, batch.Cursor, err)
	}
}

func TestABusyGroupDoesNotFillEveryPageOverHTTPS(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	c.store(inGroup("busy", 0), 4)
	c.store(inGroup("quiet", 1), 1)
	reader := c.issue("reader", pki.RoleConsumer)
	for range 40 {
		if strings.Contains(c.askEdge(reader, "/v1/records?cursor=0&limit=2", "", http.StatusOK), "quiet") {
			return
		}
	}
	t.Error("no page had the quiet group's record")
}
