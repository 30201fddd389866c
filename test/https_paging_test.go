package test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnHTTPSReaderPagesFromZeroThroughSeveralGroupsPastADiscard(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	var want []string
	for group := range 2 {
		gateway := c.client(inGroup("meter", group), 1)
		for i, topic := range strings.Fields("m/a m/a m/a m/gone m/b m/b") {
			payload := fmt.Sprint(group, i)
			if c.publish(gateway, topic, payload); topic != "m/gone" {
				want = append(want, payload)
			}
		}
	}
	c.command(argv("topics m/gone --delete --discard"))
	for _, query := range []string{"limit=7", "limit=8&since=1h", "limit=2", "limit=1&since=1h"} {
		var got []string
		for cursor := "0"; len(got) < len(want); {
			for _, line := range c.webOK(http.MethodGet, "records?prefix=m/&"+query+"&cursor="+cursor).lines {
				got, cursor = append(got, string(line.Payload)), line.Cursor
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s gave %q", query, got)
		}
	}
}

func TestAnHTTPSReaderFromZeroPassesTheNewestRecordsDiscardButNoLaterOne(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	gateway, web := c.client("gw", 1), c.webReader("web", "")
	c.publish(gateway, "alarms", "first")
	c.publish(gateway, "junk", "lost")
	c.command(argv("topics junk --delete --discard"))
	_, last, _ := web.read(0, 0)
	c.publish(gateway, "alarms", "second")
	if got, _, code := web.read(last, 0); code != http.StatusOK || !slices.Equal(got, []string{"second"}) {
		t.Fatalf("after its last line it got %d and %q", code, got)
	}

	web = c.webReader("web", "a")
	c.publish(gateway, "ash", "lost")
	c.command(argv("topics ash --delete --discard"))
	_, last, _ = web.read(0, 0)
	c.publish(gateway, "ash", "lost later")
	c.command(argv("topics ash --delete --discard"))
	if _, _, code := web.read(last, 0); code != http.StatusGone {
		t.Errorf("after a later discard it got %d", code)
	}
}

func TestASinceOfAnotherGroupIsRefusedWithItsCause(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	web := &webReader{cluster: c, credential: c.issue(inGroup("valve", 1), pki.RoleGateway)}
	code, body := web.call(http.MethodPut, fmt.Sprintf("writes/%x?topic=t&since=%d", wire.KeyOf("nonce"), uint64(1)<<60))
	if code != http.StatusBadRequest || !strings.Contains(string(body), "another group's") {
		t.Errorf("it was answered %d: %s", code, body)
	}
}
