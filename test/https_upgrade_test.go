package test

import (
	"net/http"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
)

func TestAnHTTPSReaderPagesOverAnEarlierDiscardAcrossTheUpgrade(t *testing.T) {
	release := buildRelease(t, releases.Format4)
	c := release.startAs(t, local.Options{Replicas: 3, Edges: 1})
	gateway, web, cursor := c.client("gw", 1), c.webReader("web", ""), "0"
	for _, topic := range []string{"a", "b", "c", "d", "junk", "e", "f", "junk"} {
		c.publish(gateway, topic, topic)
	}
	release.run(c, argv("topics junk --delete --discard")...)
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
	c.upgradeWithAStop()
	expect("b")
	expect("c")
	expect("d")
	// A cursor of format 4 has no date, so it cannot say that its reader began after the discard.
	_, cursor, code := web.page(cursor, 1)
	if code != http.StatusGone {
		t.Fatalf("at the discard it got %d", code)
	}
	expect("e")
	expect("f")
	cursor = marked
	expect("b")

	c.command(argv("topics b --delete --discard"))
	if _, _, code := web.page(marked, 1); code != http.StatusGone {
		t.Errorf("after a later discard, the release's cursor got %d", code)
	}
}
