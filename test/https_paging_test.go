package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/recordline"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnHTTPSReaderPagesFromZeroThroughSeveralGroupsPastADiscard(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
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
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway, web := c.client("gw", 1), c.webReader("web", "")
	c.publish(gateway, "alarms", "first")
	c.publish(gateway, "junk", "lost")
	c.command(argv("topics junk --delete --discard"))
	_, last, _ := web.page("0", 0)
	c.publish(gateway, "alarms", "second")
	if got, _, code := web.page(last, 0); code != http.StatusOK || !slices.Equal(got, []string{"second"}) {
		t.Fatalf("after its last line it got %d and %q", code, got)
	}

	web = c.webReader("web", "a")
	c.publish(gateway, "ash", "lost")
	c.command(argv("topics ash --delete --discard"))
	_, last, _ = web.page("0", 0)
	c.publish(gateway, "ash", "lost later")
	c.command(argv("topics ash --delete --discard"))
	if _, _, code := web.page(last, 0); code != http.StatusGone {
		t.Errorf("after a later discard it got %d", code)
	}
}

// page reads after a cursor. It returns the last line's, or that of a refusal, or with neither the one that it was given.
func (w *webReader) page(cursor string, limit int) (payloads []string, next string, code int) {
	path := "records?prefix=" + w.prefix + "&cursor=" + cursor
	if limit > 0 {
		path += fmt.Sprint("&limit=", limit)
	}
	code, body := w.call(http.MethodGet, path)
	for text := range bytes.Lines(body) {
		var line webLine
		w.must(json.Unmarshal(text, &line))
		if cursor = line.Cursor; code == http.StatusOK {
			payloads = append(payloads, string(line.Payload))
		}
	}
	return payloads, cursor, code
}

// discardBehind discards the record that follows a reader's, and has another caller look at the oldest record.
func (c *cluster) discardBehind(gateway *client.Client, start string) (web *webReader, first recordline.Record[string], cursors [2]string) {
	web = c.webReader("web", "m/")
	look := func(i int) {
		code, body := web.call(http.MethodGet, "records?prefix=m/&limit=1&"+start)
		var line struct{ Cursor string }
		if code != http.StatusOK || json.Unmarshal(body, &line) != nil || json.Unmarshal(body, &first) != nil {
			c.t.Fatalf("a read from the start was answered %d: %s", code, body)
		}
		cursors[i] = line.Cursor
	}
	c.publish(gateway, "m/a", "one")
	look(0)
	c.publish(gateway, "m/gone", "two")
	c.publish(gateway, "m/a", "three")
	c.command(argv("topics m/gone --delete --discard"))
	look(1)
	return web, first, cursors
}

func TestAnotherCallerHidesNoDiscardFromAnHTTPSReaderWithACursor(t *testing.T) {
	for groups := 1; groups <= 2; groups++ {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: groups})
			web, _, cursors := c.discardBehind(c.client(inGroup("meter", groups-1), 1), "cursor=0")
			for i, want := range []int{http.StatusGone, http.StatusOK} {
				if code, body := web.call(http.MethodGet, "records?prefix=m/&cursor="+cursors[i]); code != want {
					t.Errorf("caller %d was answered %d, not %d: %s", i, code, want, body)
				}
			}
		})
	}
}

func TestAnotherCallerHidesNoDiscardFromAnHTTPSReaderWithANumber(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	web, first, _ := c.discardBehind(c.client("meter", 1), "after=0")
	var refusal struct {
		Cursor string
		Unsure bool `json:"may_have_missed"`
	}
	code, body := web.call(http.MethodGet, fmt.Sprint("records?prefix=m/&after=", first.Commit))
	if code != http.StatusGone || json.Unmarshal(body, &refusal) != nil || refusal.Unsure {
		t.Fatalf("the reader that missed a record got %d: %s", code, body)
	}
	if got, _, code := web.page(refusal.Cursor, 0); code != http.StatusOK || !slices.Equal(got, []string{"three"}) {
		t.Errorf("with the refusal's cursor it got %d and %q", code, got)
	}
}

func TestASinceOfAnotherGroupIsRefusedWithItsCause(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	web := &webReader{cluster: c, credential: c.issue(inGroup("valve", 1), pki.RoleGateway)}
	code, body := web.call(http.MethodPut, fmt.Sprintf("writes/%x?topic=t&since=%d", wire.KeyOf("nonce"), uint64(1)<<60))
	if code != http.StatusBadRequest || !strings.Contains(string(body), "another group's") {
		t.Errorf("it was answered %d: %s", code, body)
	}
}
