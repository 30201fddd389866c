package test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A fleetLedger holds payloads by gateway, in the order in which they were written or read.
type fleetLedger map[string][]string

func (l fleetLedger) add(payload string) {
	gateway, _, _ := strings.Cut(payload, ":")
	l[gateway] = append(l[gateway], payload)
}

func (l fleetLedger) addAll(payloads ...string) fleetLedger {
	for _, payload := range payloads {
		l.add(payload)
	}
	return l
}

func (l fleetLedger) count() (records int) {
	for _, payloads := range l {
		records += len(payloads)
	}
	return records
}

func (c *cluster) expectLedger(what string, got, want fleetLedger) {
	c.t.Helper()
	if !maps.EqualFunc(got, want, slices.Equal) {
		c.t.Fatalf("%s has %v,\nwant %v", what, got, want)
	}
}

// report has four gateways of each of these groups write five records each, and returns the payloads.
func (c *cluster) report(round string, groups ...int) (payloads []string) {
	for _, group := range groups {
		for i := range 4 {
			name := inGroup(fmt.Sprint("meter", i), group)
			gateway := c.client(name, 16)
			for n := range 5 {
				payloads = append(payloads, fmt.Sprint(name, ":", round, n))
				c.must(gateway.PublishAsync(c.ctx(), client.Write{Topic: "meters/t", Payload: []byte(payloads[len(payloads)-1])}, nil))
			}
			c.must(gateway.Close(c.ctx()))
		}
	}
	return payloads
}

// drain reads until the consumer has caught up, or with count above 0 until it has so many records.
func (c *cluster) drain(consumer *client.Consumer, count int) (got fleetLedger, batch client.Batch) {
	c.t.Helper()
	got = fleetLedger{}
	for ctx := c.ctx(); count == 0 && !batch.CaughtUp || got.count() < count; {
		var err error
		batch, err = consumer.Next(ctx)
		c.must(err)
		for _, r := range batch.Records {
			got.add(string(r.Payload))
		}
	}
	return got, batch
}

// A webCall is the outcome of one HTTPS call.
type webCall struct {
	status int
	header http.Header
	body   string
	fields struct{ Result, Cursor, Holder string }
	lines  []webLine
}

type webLine struct {
	Payload []byte
	Cursor  string
}

func (c *cluster) web(method, path string) (call webCall) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.ctx(), method, c.HTTP()[0]+"/v1/"+path, http.NoBody)
	c.must(err)
	response, err := (&http.Transport{TLSClientConfig: c.issue("web", pki.RoleConsumer).ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
	c.must(err)
	body, err := io.ReadAll(response.Body)
	c.must(err, response.Body.Close())
	call = webCall{status: response.StatusCode, header: response.Header, body: string(body)}
	if response.Header.Get("Content-Type") == "application/json" {
		c.must(json.Unmarshal(body, &call.fields))
		return call
	}
	for text := range strings.Lines(call.body) {
		var line webLine
		c.must(json.Unmarshal([]byte(text), &line))
		call.lines = append(call.lines, line)
	}
	return call
}

// webOK repeats a call while it is told to, and requires that it succeeds.
func (c *cluster) webOK(method, path string) (call webCall) {
	c.t.Helper()
	c.eventually(path+" is answered", func() error {
		if call = c.web(method, path); call.status == http.StatusServiceUnavailable {
			return errors.New(call.body)
		}
		return nil
	})
	if call.status != http.StatusOK {
		c.t.Fatalf("%s %s: %d %s", method, path, call.status, call.body)
	}
	return call
}

// next adds the call's records to a ledger, and returns the cursor to go on from.
func (call *webCall) next(got fleetLedger) string {
	cursor := call.header.Get("Harrowgate-Cursor")
	for _, line := range call.lines {
		got.add(string(line.Payload))
		cursor = line.Cursor
	}
	return cursor
}

func (c *cluster) positionsIn(group int, name string) []admin.Consumer {
	positions, err := c.Groups[group].ConsumersOf(c.ctx(), name, "")
	c.must(err)
	return positions
}

func TestOneCursorReadsEveryGroupOnce(t *testing.T) {
	c := startCalm(t, threeGroups)
	want := fleetLedger{}.addAll(c.report("a", 0, 1, 2)...)

	// Each run of this program takes seven records, and keeps nothing but a cursor.
	got, place := fleetLedger{}, client.Cursor("")
	for got.count() < want.count() {
		consumer := c.consumer(client.ConsumerConfig{Cursor: &place})
		var batch client.Batch
		for len(batch.Records) == 0 {
			var err error
			batch, err = consumer.Next(c.ctx())
			c.must(err)
		}
		for i := range min(7, len(batch.Records)) {
			got.add(string(batch.Records[i].Payload))
			place = batch.CursorAt(&batch.Records[i])
		}
		c.must(consumer.Close())
	}
	c.expectLedger("a Go consumer", got, want)

	got, cursor := fleetLedger{}, "0"
	for range want.count()/7 + 2 {
		call := c.webOK(http.MethodGet, "records?limit=7&cursor="+cursor)
		if cursor = call.next(got); len(call.lines) > 7 {
			t.Fatalf("a limit of 7 gave %d lines", len(call.lines))
		}
	}
	c.expectLedger("an HTTPS caller", got, want)

	got = fleetLedger{}
	for range 3 {
		got.addAll(strings.Fields(c.command(argv("consume --name n --limit 17")))...)
	}
	c.expectLedger("consume", got.addAll(strings.Fields(c.command(argv("consume --name n")))...), want)

	// Each goes on from where another stopped.
	later := fleetLedger{}.addAll(c.report("b", 0, 2)...)
	got, _ = c.drain(c.consumer(client.ConsumerConfig{Cursor: new(client.Cursor(cursor))}), 0)
	c.expectLedger("a Go consumer", got, later)
	c.expectLedger("consume", fleetLedger{}.addAll(strings.Fields(c.command(argv("consume --after "+string(place))))...), later)
	var line webLine
	c.must(json.Unmarshal([]byte(c.command(argv("consume --name n --json --limit 1"))), &line))
	call := c.webOK(http.MethodGet, "records?cursor="+line.Cursor)
	got = fleetLedger{}.addAll(string(line.Payload))
	call.next(got)
	c.expectLedger("an HTTPS caller", got, later)

	c.command(argv("consume --name n --delete"))
	for group := range c.Groups {
		if left := c.positionsIn(group, "n"); len(left) > 0 {
			t.Errorf("group %d still has %+v", group, left)
		}
	}
}

func TestAReaderWithoutACursorIsGivenNoPart(t *testing.T) {
	c := startCalm(t, threeGroups)
	c.report("a", 0, 1)
	for want, config := range map[error][]client.ConsumerConfig{
		client.ErrGroups:       {{}, {Name: "n"}, {After: 3}},
		client.ErrOtherCluster: {{Cursor: new(client.Cursor("3"))}, {Cursor: new(client.Cursor("3.3"))}, {Cursor: new(client.Cursor("1.1.999999"))}},
	} {
		for _, config := range config {
			consumer := c.consumer(config)
			var err error
			for batch := (client.Batch{}); err == nil && !batch.CaughtUp; {
				batch, err = consumer.Next(c.ctx())
			}
			if !errors.Is(err, want) {
				t.Errorf("%+v ended with %v, want %v", config, err, want)
			}
		}
	}
	if err := c.consumer(client.ConsumerConfig{Name: "n", AllGroups: true}).Commit(c.ctx(), 3); !errors.Is(err, client.ErrGroups) {
		t.Errorf("a commit of one number ended with %v", err)
	}
	for _, call := range []string{"GET records", "GET records?after=3", "GET records?cursor=3", "GET records?cursor=3.3", "POST positions/n", "PUT positions/n?commit=3"} {
		method, path, _ := strings.Cut(call, " ")
		if answer := c.web(method, path); answer.fields.Result != "invalid" || !strings.Contains(answer.body, "groups") {
			t.Errorf("%s was answered %s", call, answer.body)
		}
	}
	for group := range c.Groups {
		if made := c.positionsIn(group, "n"); len(made) > 0 {
			t.Errorf("group %d has %+v", group, made)
		}
	}
}

func TestAStoppedGroupHoldsUpOnlyItsOwnRecords(t *testing.T) {
	c := start(t, threeGroups)
	named := client.ConsumerConfig{Name: "billing", AllGroups: true}
	c.report("a", 0, 1, 2)
	running := c.consumer(named)
	_, batch := c.drain(running, 0)
	c.must(running.CommitCursor(c.ctx(), batch.Cursor), running.Flush(c.ctx()))
	cursor := string(batch.Cursor)
	unread := c.report("b", 0)
	c.drain(running, len(unread))

	// The first group is also the one that greets consumers.
	c.must(local.Each(c.Group(0), (*local.Replica).Pause))
	others := fleetLedger{}.addAll(c.report("c", 1, 2)...)
	got, batch := c.drain(running, others.count())
	c.expectLedger("a running consumer", got, others)
	restarted := c.consumer(named)
	got, _ = c.drain(restarted, others.count())
	c.expectLedger("a restarted consumer", got, others)
	c.must(running.CommitCursor(c.ctx(), batch.Cursor))

	got = fleetLedger{}
	call := c.webOK(http.MethodGet, "records?cursor="+cursor)
	cursor = call.next(got)
	c.expectLedger("an HTTPS caller", got, others)
	if missing := call.header.Get("Harrowgate-Missing"); missing != "0" {
		t.Errorf("the response lacks groups %q", missing)
	}

	// Nobody is told that there is no more, and a new name must wait for every group.
	if call = c.web(http.MethodGet, "records?cursor="+cursor); call.status != http.StatusServiceUnavailable {
		t.Errorf("a call that found nothing was answered %d %s", call.status, call.body)
	}
	if call = c.web(http.MethodPost, "positions/new?cursor=0"); call.status != http.StatusServiceUnavailable {
		t.Errorf("an open was answered %d %s", call.status, call.body)
	}
	c.commandFails(argv("consume --timeout 3s"), "group 0")
	newcomer := c.consumer(client.ConsumerConfig{Name: "audit", AllGroups: true})
	brief, cancel := context.WithTimeout(c.ctx(), time.Second)
	defer cancel()
	if batch, err := newcomer.Next(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a new name was given %d records, and %v", len(batch.Records), err)
	}
	if err := running.Flush(brief); err == nil {
		t.Error("a frozen group stored a position")
	}

	c.must(local.Each(c.Group(0), (*local.Replica).Resume), running.Flush(c.ctx()))
	got = fleetLedger{}
	call = c.webOK(http.MethodGet, "records?cursor="+cursor)
	call.next(got)
	c.expectLedger("an HTTPS caller", got, fleetLedger{}.addAll(unread...))
	if got, _ = c.drain(newcomer, 0); got.count() != 6*20 {
		t.Errorf("the new name read %d records", got.count())
	}
	if got, _ = c.drain(c.consumer(named), 0); got.count() != 0 {
		t.Errorf("after all was committed, %v is unread", got)
	}
}

func TestAWaitingCallGetsTheNextRecordOfAnyGroup(t *testing.T) {
	c := startCalm(t, threeGroups)
	cursor := c.webOK(http.MethodPost, "positions/n?cursor=0").fields.Cursor
	for group := range c.Groups {
		gateway, got := c.client(inGroup("meter", group), 1), fleetLedger{}
		published := make(chan error)
		go func() {
			time.Sleep(200 * time.Millisecond)
			_, err := gateway.Publish(c.ctx(), "t", []byte("x"))
			published <- err
		}()
		call := c.webOK(http.MethodGet, "records?wait=600&cursor="+cursor)
		cursor = call.next(got)
		c.must(<-published)
		c.expectLedger("a waiting call", got, fleetLedger{}.addAll("x"))
	}
	c.webOK(http.MethodPut, "positions/n?cursor="+cursor)
	if call := c.webOK(http.MethodGet, "records?wait=1&cursor="+c.webOK(http.MethodPost, "positions/n?cursor=0").fields.Cursor); len(call.lines) > 0 {
		t.Errorf("after a commit there is %s", call.body)
	}
}

func onOneGroupAndOnThree(t *testing.T, test func(t *testing.T, c *cluster, groups []int)) {
	t.Parallel()
	t.Run("one group", func(t *testing.T) { test(t, start(t, local.Options{Replicas: 3, Edges: 1}), []int{0}) })
	t.Run("three groups", func(t *testing.T) { test(t, start(t, threeGroups), []int{0, 1, 2}) })
}

func TestSharesDivideAPrefixAmongAnyKindOfWorker(t *testing.T) {
	onOneGroupAndOnThree(t, func(t *testing.T, c *cluster, groups []int) {
		want := fleetLedger{}.addAll(c.report("a", 0, 1, 2, 3, 4, 5)...)
		worker := func(share string) fleetLedger {
			return fleetLedger{}.addAll(strings.Fields(c.command(argv("consume meters/ --name billing --share " + share)))...)
		}
		first := worker("1/3")
		for _, group := range groups {
			if made := c.positionsIn(group, "billing"); len(made) != 3 || made[0].Share != "0/3" || made[0].Lag == 0 || made[1].Lag != 0 {
				t.Fatalf("after one worker, group %d has %+v", group, made)
			}
		}
		c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
		c.ready()
		shares, got := []fleetLedger{worker("0/3"), first, worker("2/3")}, fleetLedger{}
		for index, share := range shares {
			if again := worker(fmt.Sprint(index, "/3")); len(share) == 0 || len(again) > 0 {
				t.Errorf("share %d has %d gateways, and then %d again", index, len(share), len(again))
			}
			for _, payloads := range share {
				got.addAll(payloads...)
			}
			library, _ := c.drain(c.consumer(client.ConsumerConfig{Share: client.Share{Index: index, Count: 3}, AllGroups: true}), 0)
			c.expectLedger("a Go worker", library, share)
			call, web := c.webOK(http.MethodGet, fmt.Sprint("records?cursor=0&share=", index, "/3")), fleetLedger{}
			call.next(web)
			c.expectLedger("an HTTPS worker", web, share)
		}
		c.expectLedger("the shares together", got, want)

		for flags, why := range map[string]string{"--share 0/2": "number of shares", "": "number of shares", "--share 3/3": "not a share", "--share 0/257": "not a share"} {
			c.commandFails(argv(strings.TrimSpace("consume meters/ --name billing "+flags)), why)
		}
		c.command(argv("consumers"), "2/3")
		c.command(argv("consumers delete billing"))
		for _, group := range groups {
			if left := c.positionsIn(group, "billing"); len(left) > 0 {
				t.Errorf("group %d still has %+v", group, left)
			}
		}
	})
}

func TestASecondReaderOfAShareFencesTheFirst(t *testing.T) {
	onOneGroupAndOnThree(t, func(t *testing.T, c *cluster, groups []int) {
		config := client.ConsumerConfig{Name: "billing", Share: client.Share{Index: 0, Count: 1}, AllGroups: true}
		early := fleetLedger{}.addAll(c.report("a", groups...)...)
		first := c.consumer(config)
		_, batch := c.drain(first, 0)
		second := c.consumer(config)
		got, _ := c.drain(second, 0)
		c.expectLedger("the second reader", got, early)
		late := fleetLedger{}.addAll(c.report("b", groups...)...)
		if err := first.CommitCursor(c.ctx(), batch.Cursor); !errors.Is(err, client.ErrFenced) {
			t.Errorf("the first reader's commit ended with %v", err)
		}
		if err := failure(c.ctx(), first); !errors.Is(err, client.ErrFenced) {
			t.Errorf("the first reader: %v", err)
		}
		got, _ = c.drain(second, late.count())
		c.expectLedger("the second reader", got, late)

		open := "positions/web?share=0/2&cursor=0"
		old, current := c.webOK(http.MethodPost, open).fields, c.webOK(http.MethodPost, open).fields
		for method, path := range map[string]string{http.MethodGet: "records?share=0/2&cursor=0", http.MethodPut: open} {
			if call := c.web(method, path+"&holder="+old.Holder); call.status != http.StatusConflict || call.fields.Result != "fenced" {
				t.Errorf("%s by the first holder was answered %d %.200s", method, call.status, call.body)
			}
			c.webOK(method, path+"&holder="+current.Holder)
		}

		line := c.folderArgs("consume", "--name", "cli", "--share", "0/1", "--follow", "--discard", "--exec", "cat")
		worker, complaint := exec.CommandContext(c.ctx(), line[0], line[1:]...), &strings.Builder{}
		worker.Stderr = complaint
		out, err := worker.StdoutPipe()
		c.must(err, worker.Start())
		_, err = bufio.NewReader(out).ReadString('\n')
		c.must(err)
		c.command(argv("consume --name cli --share 0/1"))
		_, _ = io.Copy(io.Discard, out)
		if err := worker.Wait(); err == nil || !strings.Contains(complaint.String(), "another reader has taken") {
			t.Errorf("the first worker ended with %v: %s", err, complaint)
		}
	})
}

func TestAnotherClustersCursorMovesNoPosition(t *testing.T) {
	onOneGroupAndOnThree(t, func(t *testing.T, c *cluster, groups []int) {
		want := fleetLedger{}.addAll(c.report("a", groups...)...)
		_, end := c.drain(c.consumer(client.ConsumerConfig{AllGroups: true}), 0)
		foreign := client.Cursor(strings.Repeat("f", len(end.Cluster))) + end.Cursor[len(end.Cluster):]
		named := c.consumer(client.ConsumerConfig{Name: "billing", AllGroups: true})
		if err := errors.Join(named.CommitCursor(c.ctx(), foreign), named.Flush(c.ctx())); !errors.Is(err, client.ErrOtherCluster) {
			t.Errorf("the commit ended with %v", err)
		}
		got, _ := c.drain(c.consumer(client.ConsumerConfig{Name: "billing", AllGroups: true}), 0)
		c.expectLedger("the name", got, want)
		c.must(named.CommitCursor(c.ctx(), end.Cursor), named.Flush(c.ctx()))
	})
}

func TestAnHTTPSWorkerWithOneHolderForTwoNamesIsFenced(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	for _, open := range []string{"billing?share=0/2&holder=a", "alerts?share=0/2&holder=a", "billing?share=0/2&holder=b"} {
		c.webOK(http.MethodPost, "positions/"+open)
	}
	c.webOK(http.MethodGet, "records?share=0/2&holder=b")
	if _, _, code := c.webReader("web", "&share=0/2&holder=a").read(0, 0); code != http.StatusConflict {
		t.Errorf("a read of the worker that was replaced was answered %d", code)
	}
}

func TestAHolderOfTwoSharesIsFencedFromTheOneThatIsTaken(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	for _, claim := range []string{"share=0/2&holder=a", "share=1/2&holder=a", "share=1/2&holder=b"} {
		c.webOK(http.MethodPost, "positions/billing?"+claim)
	}
	c.webOK(http.MethodGet, "records?share=0/2&holder=a")
	if _, _, code := c.webReader("web", "&share=1/2&holder=a").read(0, 0); code != http.StatusConflict {
		t.Errorf("a read of the share that was taken was answered %d", code)
	}
}
