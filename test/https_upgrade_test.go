package test

import (
	"net/http"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
)

func TestAnHTTPSReaderPagesOverAnEarlierDiscardDuringTheUpgrade(t *testing.T) {
	c := buildRelease(t, releases.Format4).startAs(t, local.Options{Replicas: 3, Edges: 1})
	upgradeNode := func(n *local.Node) {
		c.must(n.Stop())
		n.Command[0] = localtest.Binary(t)
		c.must(n.Start())
		c.ready()
		c.command(argv("status --wait --timeout 1m"))
	}
	gateway, web, cursor := c.client("gw", 1), c.webReader("web", ""), "0"
	for _, topic := range []string{"a", "b", "c", "d", "junk", "e", "f", "junk"} {
		c.publish(gateway, topic, topic)
	}
	c.command(argv("topics junk --delete --discard"))
	expect := func(want string) {
		t.Helper()
		got, next, code := web.page(cursor, 1)
		if code != http.StatusOK || !slices.Equal(got, []string{want}) {
			t.Fatalf("after %s it got %d and %q, want %q", cursor, code, got, want)
		}
		cursor = next
	}
	expect("a")
	marked := cursor
	upgradeNode(c.Edges[0])
	expect("b")
	expect("c") // from a replica of the release, after a cursor of today's edge
	for _, r := range c.Replicas {
		upgradeNode(r.Node)
	}
	c.eventually("the cluster is in the latest format", (&upgrade{cluster: c}).format)
	expect("d")
	expect("e")
	cursor = marked
	expect("b")

	c.command(argv("topics b --delete --discard"))
	if _, _, code := web.page(marked, 1); code != http.StatusGone {
		t.Errorf("after a later discard, the release's cursor got %d", code)
	}
}
