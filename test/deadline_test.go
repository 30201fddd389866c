package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// expectBody repeats a call until it is decided, and requires words of its answer.
func (c *cluster) expectBody(who *pki.Credential, method, path, body string, words ...string) (text string) {
	c.t.Helper()
	c.eventually(method+" "+path+" is decided", func() error {
		request, err := http.NewRequestWithContext(c.ctx(), method, c.HTTP()[0]+"/v1/"+path, strings.NewReader(body))
		c.must(err)
		response, err := (&http.Transport{TLSClientConfig: who.ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if text = string(answer); response.StatusCode == http.StatusServiceUnavailable {
			return errors.New(text)
		}
		return err
	})
	for _, word := range words {
		if !strings.Contains(text, word) {
			c.t.Errorf("%s %s was answered %s, without %s", method, path, text, word)
		}
	}
	return text
}

func TestCommandsDoNotRunAfterAnOutage(t *testing.T) {
	for name, outage := range map[string]func(c *cluster) (end func(*local.Replica) error){
		"no quorum": func(c *cluster) func(*local.Replica) error {
			_, backups := c.roles()
			c.must(backups[0].Pause(), backups[1].Pause())
			return (*local.Replica).Resume
		},
		"all down": func(c *cluster) func(*local.Replica) error {
			c.must(c.EachReplica((*local.Replica).Kill))
			return (*local.Replica).Start
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 1})
			valve := func(payload string, within time.Duration) client.Write {
				return client.Write{Topic: "valves/7", Payload: []byte(payload), Deadline: time.Now().Add(within)}
			}
			control, web := c.client("control", 4), c.issue("web", pki.RoleGateway)
			_, err := control.PublishWrite(c.ctx(), valve("go in time", time.Minute))
			c.must(err)
			publish := c.pipe("publish", "valves/7", "--deadline", "3s", "--json").send("publish in time\n")
			c.awaitPayloads("valves/", "go in time\npublish in time\n")
			var now struct {
				Time   int64 `json:"time_ms"`
				Commit uint64
			}
			for _, path := range argv("since time") {
				c.must(json.Unmarshal([]byte(c.expectBody(web, http.MethodGet, path, "")), &now))
			}

			end := outage(c)
			time.Sleep(100 * time.Millisecond)
			publish.send("publish late\n").end()
			outcomes := make(chan error, 2)
			for _, w := range []client.Write{valve("go late", time.Second), valve("go patient", time.Minute)} {
				c.must(control.PublishAsync(c.ctx(), w, func(_ client.Result, err error) { outcomes <- err }))
			}
			ended := make(chan error)
			time.AfterFunc(4*time.Second, func() { ended <- c.EachReplica(end) })
			put := fmt.Sprintf("writes/%032x?topic=valves/7&since=%d&deadline=%d", 1, now.Commit, now.Time+2000)
			c.expectBody(web, http.MethodPut, put, "https late", `"refused"`, `"late":true`)

			if late, patient := <-outcomes, <-outcomes; !errors.Is(late, client.ErrLate) || patient != nil {
				t.Errorf("the Go client's writes gave %v and %v", late, patient)
			}
			publish.exits(1, "did_not_run", "deadline")
			c.must(<-ended)
			c.expectRecords("valves/", "go in time", "publish in time", "go patient")
		})
	}
}

func TestLastTagOutlivesItsGatewayAndARestart(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	web, file := c.issueByCommand("gw --role gateway --all-topics")
	c.command(argv("credential inspect gw"), "None of its records has a tag")
	c.pipe("publish", "batches", "--credential", file, "--tag", "4410").send("a\nb\n").end().exits(0)
	c.command(argv("consume batches --json"), `"tag":4410`, `"tag":4411`)
	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.ready()
	c.command(argv("credential inspect gw"), "Its last tag is 4411")

	reborn := c.client("gw", 1)
	last, err := reborn.LastAppliedTag(c.ctx())
	if c.must(err); last != 4411 {
		t.Errorf("a gateway without its outbox is told %d", last)
	}
	result, err := reborn.PublishWrite(c.ctx(), client.Write{Topic: "batches", Tag: last + 1})
	c.must(err, reborn.Close(c.ctx()))
	c.command(argv("credential inspect gw --json"), `"last_tag":4412`, fmt.Sprint(`"last_tag_commit":`, result.Commit))
	c.expectBody(web, http.MethodPost, "sessions", fmt.Sprintf(`{"nonce": "%032x", "since": %d}`, 1, result.Commit), `"last_tag":4412`)

	// A replica that is left alone cannot know that nothing newer has landed.
	c.must(c.Replicas[0].Kill(), c.Replicas[1].Kill())
	c.command(argv("credential inspect gw"), "Its last tag is not known")
}
