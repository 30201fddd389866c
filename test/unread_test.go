package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

// store publishes so many records, whose payloads are the name and a count, to the topic "t".
func (c *cluster) store(name string, count int) (payloads []string) {
	gateway := c.client(name, 16)
	for i := range count {
		payloads = append(payloads, fmt.Sprint(name, i))
		c.must(gateway.PublishAsync(c.ctx(), client.Write{Topic: "t", Payload: []byte(payloads[i])}, nil))
	}
	c.must(gateway.Close(c.ctx()))
	return payloads
}

// expectConsumed requires consume, with these flags, to print exactly these payloads.
func (c *cluster) expectConsumed(flags string, want ...string) {
	c.t.Helper()
	if got := strings.Fields(c.command(argv("consume " + flags))); strings.Join(got, " ") != strings.Join(want, " ") {
		c.t.Fatalf("consume %s printed %q, want %q", flags, got, want)
	}
}

func TestSinceMovesNoPositionOverUnreadRecords(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.store("read", 1)
	c.expectConsumed("--name n", "read0")
	c.store("old", 1)
	time.Sleep(50 * time.Millisecond)
	since := " --since " + time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(50 * time.Millisecond)
	c.store("new", 1)

	future := " --since 2099-01-01"
	for flags, want := range map[string]string{since: "new0\n", future: ""} {
		out, err := c.tryCommand(argv("consume --name n" + flags)...)
		if out != want || err == nil || !strings.Contains(err.Error(), "the position has not moved") {
			t.Errorf("with%s it printed %q, and ended with %v", flags, out, err)
		}
	}
	c.expectConsumed("--name n --limit 1", "old0")
	c.expectConsumed("--name n --since 1h", "read0", "old0", "new0")
	c.expectConsumed("--name n") // that run passed over nothing, so it moved the position

	c.expectConsumed("--name other --discard"+since, "new0")
	c.expectConsumed("--name other")
	c.expectConsumed("--name other --after 0", "read0", "old0", "new0")
}

func TestAStoppingEdgeSendsWaitingReadsElsewhere(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	const readers = 20
	transport := &http.Transport{TLSClientConfig: c.issue("web", pki.RoleConsumer).ClientTLS(pki.RoleEdge)}
	codes := make(chan int, readers)
	var stopping atomic.Bool
	for range readers {
		request, err := http.NewRequestWithContext(c.ctx(), http.MethodGet, c.HTTP()[0]+"/v1/records?wait=600", http.NoBody)
		c.must(err)
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				code := 0 // for a broken connection, which any caller repeats
				if response, err := transport.RoundTrip(request); err == nil {
					code = response.StatusCode
					_ = response.Body.Close()
				}
				// An edge also sends reads elsewhere while it has lost its links, as on a busy machine.
				if stopping.Load() || request.Context().Err() != nil || code != 0 && code != http.StatusServiceUnavailable {
					codes <- code
					return
				}
			}
		}()
	}
	type status struct{ Reading struct{ Readers int } }
	c.eventually("the reads wait", func() error {
		if answer := admin.AskEdges[status](c.ctx(), c.Admin, "/v1/admin/status")[0]; answer.Value.Reading.Readers < readers {
			return syscall.EAGAIN
		}
		return nil
	})
	stopping.Store(true)
	c.must(c.Edges[0].Stop())
	for range readers {
		if code := <-codes; code != 0 && code != http.StatusServiceUnavailable {
			t.Errorf("a waiting read was answered %d", code)
		}
	}
}

func TestARestoreGivesAFollowerNoRecordsThatItsSinceHadDiscarded(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("old", 1)
	time.Sleep(50 * time.Millisecond) // so that the records' times differ
	kept := c.publish(c.client("first", 1), "t", "kept")
	var record struct{ Time string }
	c.must(json.Unmarshal([]byte(c.command(argv(fmt.Sprint("consume --json --after ", kept.Commit-1)))), &record))
	restore := c.backUp()
	r := c.consumeInto(filepath.Join(t.TempDir(), "saved"), ":", "--follow --name n --discard --since "+record.Time)
	c.awaitStored("n", kept)
	c.awaitStored("n", c.publish(c.client("second", 1), "t", "lost"))
	restore()
	c.awaitStored("n", c.publish(c.client("third", 1), "t", "new"))
	c.must(r.Process.Signal(os.Interrupt), r.Wait(), mentions(fileText(r.out), []string{"kept", "new"}))
	if out := fileText(r.out); strings.Contains(out, "old") {
		t.Errorf("it printed %q", out)
	}
}
