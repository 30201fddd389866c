package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// lines makes one read. It returns whether that told of a loss, the whole lines that arrive, and whether the response ended well.
func (w *webReader) lines(query string) (told bool, commits []uint64, whole bool) {
	w.eventually("the read is answered", func() error {
		request, err := http.NewRequestWithContext(w.ctx(), http.MethodGet, w.HTTP()[0]+"/v1/records?"+query, http.NoBody)
		w.must(err)
		response, err := (&http.Transport{TLSClientConfig: w.credential.ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
		w.must(err)
		defer response.Body.Close()
		if response.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("it was answered %s", response.Status)
		}
		lines := bufio.NewScanner(response.Body)
		for lines.Buffer(nil, 1<<20); lines.Scan(); {
			var line struct{ Commit uint64 }
			if json.Unmarshal(lines.Bytes(), &line) == nil && response.StatusCode == http.StatusOK {
				commits = append(commits, line.Commit)
			}
		}
		told, whole = response.StatusCode == http.StatusGone || response.Header.Get("Harrowgate-Released") != "", lines.Err() == nil
		return nil
	})
	return told, commits, whole
}

func TestAnHTTPSReaderGetsWhatLiesBeforeADiscardAndIsThenTruncated(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway, web := c.client("gw", 1), c.webReader("web", "")
	after := web.open()
	before := c.publish(gateway, "kept", "before")
	c.publish(gateway, "junk", "lost")
	c.publish(gateway, "kept", "later")
	c.command(argv("topics junk --delete --discard"))

	if _, commits, whole := web.lines(fmt.Sprint("after=", after)); whole || len(commits) != 1 || commits[0] != before.Commit {
		t.Errorf("the first call gave records %v, and ended well: %t", commits, whole)
	}
	if _, _, code := web.read(before.Commit, 0); code != http.StatusGone {
		t.Errorf("the next call was answered %d", code)
	}
}

// The loss lies beyond the first answer from the cluster, which is all that the headers can speak of.
func TestAnHTTPSResponseDoesNotPassALossThatItsHeadersLack(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway, web := c.client("gw", 1), c.webReader("web", "")
	c.publish(gateway, "t", "old")
	time.Sleep(50 * time.Millisecond)
	since := "since=" + time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(50 * time.Millisecond)
	c.publishAt(c.Gateways()[0], "meter", 30, 100<<10)
	lost := c.publish(gateway, "junk", "lost")
	c.publish(gateway, "t", "later")
	c.command(argv("topics junk --delete --discard"))

	for query := since; ; {
		told, commits, whole := web.lines(query)
		if told {
			return
		}
		if whole || len(commits) == 0 || commits[len(commits)-1] > lost.Commit {
			t.Fatalf("with no word of record %d, %s gave %v, and ended well: %t", lost.Commit, query, commits, whole)
		}
		query = fmt.Sprint("after=", commits[len(commits)-1])
	}
}

// distant returns an address that leads to another, with a delay in each direction.
func (c *cluster) distant(to string, delay time.Duration) string {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	carry := func(from, to net.Conn) {
		way := make(chan piece, 1024)
		defer close(way)
		go func() {
			defer to.Close()
			for p := range way {
				time.Sleep(time.Until(p.due))
				_, _ = to.Write(p.bytes) // the other direction meets any error
			}
		}()
		buffer := make([]byte, 16<<10)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			way <- piece{slices.Clone(buffer[:n]), time.Now().Add(delay)}
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	c.t.Cleanup(func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("tcp", to); err != nil {
				near.Close()
			} else {
				go carry(near, far)
				go carry(far, near)
			}
		}
	}()
	return l.Addr().String()
}

// Each read of group 1 needs two round trips of 300 ms, while group 0 has its records at once.
func TestAnHTTPSReaderWaitsForAGroupThatIsSlowToAnswer(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	want := len(c.report("a", 0, 1))
	file := filepath.Join(c.Config.EdgeDir(0), "node.toml")
	text := fileText(file)
	for _, r := range c.Group(1) {
		link := c.Config.Replicas[r.Index].Link
		text = strings.ReplaceAll(text, link, c.distant(link, 150*time.Millisecond))
	}
	c.must(c.Edges[0].Kill(), os.WriteFile(file, []byte(text), 0o600), c.Edges[0].Start())
	c.ready()
	c.eventually("a response has both groups", func() error {
		if call := c.webOK(http.MethodGet, "records?cursor=0"); len(call.lines) != want {
			return fmt.Errorf("it has %d of %d records, and lacks groups %q", len(call.lines), want, call.header.Get("Harrowgate-Missing"))
		}
		return nil
	})
}

func TestAStoredWriteIsNoConflictThoughItsSessionWentOn(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	caller := c.caller(c.issue("gw", pki.RoleGateway))
	write := fmt.Sprintf("/v1/writes/%032x?topic=t&since=%d", 1, c.expectCall(caller, http.MethodGet, "/v1/since", "ok").Commit)
	session := fmt.Sprint("/v1/sessions/", c.expectCall(caller, http.MethodPut, write, "applied").Session)
	c.expectCall(caller, http.MethodPut, session+"/requests/2?topic=other", "applied")
	c.expectCall(caller, http.MethodDelete, session, "closed")
	c.expectCall(caller, http.MethodPut, write, "stale")
}

func TestAPartOfABodyIsNotStoredAsAWholeRecord(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	credential := c.issue("gw", pki.RoleGateway)
	write := fmt.Sprintf("%s/v1/writes/%032x?topic=t&since=%d", c.HTTP()[0], 1, c.expectCall(c.caller(credential), http.MethodGet, "/v1/since", "ok").Commit)
	request, err := http.NewRequestWithContext(c.ctx(), http.MethodPut, write, strings.NewReader("1.5 kWh"))
	c.must(err)
	request.Header.Set("Content-Range", "bytes 10-16/17")
	response, err := (&http.Transport{TLSClientConfig: credential.ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
	if c.must(err); response.StatusCode != http.StatusBadRequest {
		t.Errorf("the write was answered %s", response.Status)
	}
	c.must(response.Body.Close())
}
