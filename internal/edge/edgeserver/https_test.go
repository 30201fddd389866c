package edgeserver

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/httpsdoor"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A web calls an edge over HTTPS, checking its address as curl would.
type web struct {
	t      testing.TB
	client *http.Client
	base   string
}

func (e *running) web(credential *pki.Credential) *web {
	config := credential.ClientTLS(pki.RoleEdge)
	config.ServerName = ""
	transport := &http.Transport{TLSClientConfig: config}
	e.t.Cleanup(transport.CloseIdleConnections)
	return &web{t: e.t, client: &http.Client{Transport: transport, Timeout: patience}, base: "https://" + e.https}
}

func (w *web) do(method, path, body string) (*http.Response, []byte) {
	w.t.Helper()
	response, err := w.client.Do(must(http.NewRequestWithContext(w.t.Context(), method, w.base+path, strings.NewReader(body))))
	if err != nil {
		w.t.Fatal(err)
	}
	defer response.Body.Close()
	return response, must(io.ReadAll(response.Body))
}

func (w *web) expect(method, path, body string, status int, result string) map[string]any {
	w.t.Helper()
	response, text := w.do(method, path, body) //nolint:bodyclose // do closes it.
	var fields map[string]any
	if err := json.Unmarshal(text, &fields); err != nil || response.StatusCode != status || fields["result"] != result {
		w.t.Fatalf("%s %s: got %d %s, want %d %s", method, path, response.StatusCode, text, status, result)
	}
	return fields
}

func nonceBody(nonce int, more string) string {
	return fmt.Sprintf(`{"nonce": "%032x"%s}`, nonce, more)
}

// register returns the session's path.
func (w *web) register(nonce int, more string) string {
	w.t.Helper()
	return fmt.Sprint("/v1/sessions/", w.expect("POST", "/v1/sessions", nonceBody(nonce, more), 200, "registered")["session"])
}

type recordLine struct {
	Commit, Offset    uint64
	Session, Request  uint64
	Topic, Credential string
	Payload           []byte
}

func (w *web) records(query string) (lines []recordLine, through string) {
	w.t.Helper()
	response, text := w.do("GET", "/v1/records?"+query, "") //nolint:bodyclose // do closes it.
	if response.StatusCode != http.StatusOK {
		w.t.Fatalf("got %d %s", response.StatusCode, text)
	}
	for line := range bytes.Lines(text) {
		var r recordLine
		if err := json.Unmarshal(line, &r); err != nil || r.Payload == nil {
			w.t.Fatalf("line %.200q: %v", line, err)
		}
		lines = append(lines, r)
	}
	return lines, response.Header.Get("Harrowgate-Through")
}

func (e *running) status() (status Status) {
	e.t.Helper()
	_, text := e.admin.do("GET", "/v1/admin/status", "") //nolint:bodyclose // do closes it.
	if err := json.Unmarshal(text, &status); err != nil {
		e.t.Fatal(err)
	}
	return status
}

func requireField(t *testing.T, fields map[string]any, name string, want any) {
	t.Helper()
	if got, present := fields[name]; !present || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("%s is not %v in %v", name, want, fields)
	}
}

func TestEveryAnswerOfASessionOverHTTPS(t *testing.T) {
	e := startEdge(t)
	g := e.web(e.credential("g", pki.RoleGateway, "a/"))
	s := g.register(0, `, "window": 2`)
	if again := g.register(0, `, "window": 2`); again != s {
		t.Fatalf("a repeated registration got %s, then %s", s, again)
	}

	first := g.expect("PUT", s+"/requests/1?topic=a/1", "one", 200, "applied")
	requireField(t, first, "offset", 0)
	requireField(t, g.expect("PUT", s+"/requests/1?topic=a/1", "one", 200, "replayed"), "commit", first["commit"])
	g.expect("PUT", s+"/requests/1?topic=a/1", "other", 409, "conflict")
	requireField(t, g.expect("PUT", s+"/requests/3?topic=a/1", "three", 409, "gap"), "expected", 2)
	g.expect("PUT", s+"/requests/2?topic=b/1", "two", 403, "refused")
	requireField(t, g.expect("PUT", s+"/requests/1?topic=a/1", "one", 409, "already_applied"), "commit", first["commit"])
	requireField(t, g.expect("PUT", s+"/requests/3?topic=a/1", "three", 200, "applied"), "offset", 1)
	g.expect("PUT", s+"/requests/1?topic=a/1", "one", 409, "stale")
	g.expect("POST", s+"/keep-alive", "", 200, "registered")

	g.expect("DELETE", s, "", 200, "closed")
	g.expect("DELETE", s, "", 200, "closed")
	ended := g.expect("PUT", s+"/requests/4?topic=a/1", "four", 410, "session_ended")
	requireField(t, ended, "applied_through", 3)
	requireField(t, ended, "refused_requests", []int{2})
	stale := g.expect("POST", "/v1/sessions", nonceBody(1, ""), 409, "stale")
	g.expect("POST", "/v1/sessions", nonceBody(2, `, "since": 99999`), 400, "invalid")
	g.register(3, fmt.Sprint(`, "since": `, stale["commit"]))
}

func TestAFullTableSaysRetryLater(t *testing.T) {
	e := newCluster(t, 1).start(Options{})
	holder, waiter := e.web(e.credential("holder", pki.RoleGateway)), e.web(e.credential("waiter", pki.RoleGateway))
	s := holder.register(1, "")
	if fields := waiter.expect("POST", "/v1/sessions", nonceBody(1, ""), 503, "retry_later"); fields["retry_after_ms"] == nil {
		t.Fatalf("no retry time in %v", fields)
	}
	holder.expect("DELETE", s, "", 200, "closed")
	eventually(t, "the edge has a credit", func() bool { return e.status().Credits > 0 })
	waiter.register(1, "")
}

func TestALateAnswerNeverReachesTheNextCall(t *testing.T) {
	slow.Skip(t)
	e := startEdge(t)
	g := e.web(e.credential("g", pki.RoleGateway))
	s := g.register(1, "")
	e.locked(func() { e.mute = true })
	g.expect("PUT", s+"/requests/1?topic=t", "one", 503, "retry_later")
	e.locked(func() { e.mute, e.view = false, 1 })
	g.expect("PUT", s+"/requests/1?topic=t", "other", 409, "conflict")
}

func TestRecordsOverHTTPS(t *testing.T) {
	e := startEdge(t)
	g, c := e.web(e.credential("g", pki.RoleGateway)), e.web(e.credential("c", pki.RoleConsumer))
	s := g.register(1, "")
	payloads := []string{"", "\x00\xff\n\"<b>"}
	for i := range 10 { // more than one read brings
		payloads = append(payloads, strings.Repeat(string(rune('a'+i)), wire.MaxPayload))
	}
	for i, payload := range payloads {
		g.expect("PUT", fmt.Sprintf("%s/requests/%d?topic=a%%2F%%22%d", s, i+1, i%2), payload, 200, "applied")
	}

	all, _ := c.records("prefix=&after=0")
	if len(all) != len(payloads) {
		t.Fatalf("%d records, want %d", len(all), len(payloads))
	}
	for i, r := range all {
		if string(r.Payload) != payloads[i] || r.Topic != fmt.Sprint(`a/"`, i%2) || r.Offset != uint64(i/2) ||
			r.Credential != "g" || fmt.Sprint("/v1/sessions/", r.Session) != s || r.Request != uint64(i+1) {
			t.Fatalf("record %d is %.200v", i, r)
		}
	}
	if some, _ := c.records(fmt.Sprint("prefix=a/%221&limit=5&replica=2&after=", all[1].Commit)); len(some) != 5 || some[0].Request != 4 {
		t.Fatalf("%d records", len(some))
	}
	none, through := c.records(fmt.Sprintf("prefix=b&cluster=%x", e.authority.Cluster()))
	if _, last := e.primary.Broker.Applied(); len(none) != 0 || through != fmt.Sprint(last) {
		t.Fatalf("%d records through %s, want none through %d", len(none), through, last)
	}
	c.records("after=" + through)
	c.expect("GET", "/v1/records?after=99999", "", 400, "invalid")
	c.expect("GET", "/v1/records?after=1&cluster=00", "", 400, "invalid")
}

// A primary that has been deposed still serves reads, but commits nothing.
func TestAReadIsNotAnsweredWithoutTheLog(t *testing.T) {
	slow.Skip(t)
	e := startEdge(t)
	c := e.web(e.credential("c", pki.RoleConsumer))
	e.locked(func() { e.mute = true })
	c.expect("GET", "/v1/records", "", 503, "retry_later")
}

func TestPositionsOverHTTPS(t *testing.T) {
	e := startEdge(t)
	e.gateway("g").publish(1, nil)
	c, other := e.web(e.credential("c", pki.RoleConsumer)), e.web(e.credential("other", pki.RoleConsumer))
	const path = "/v1/positions/billing"
	c.expect("PUT", path+"?commit=2", "", 404, "not_found")
	c.expect("POST", path+"?prefix=t", "", 200, "ok")
	c.expect("PUT", path+"?prefix=t&commit=3", "", 200, "ok")
	requireField(t, c.expect("POST", path+"?prefix=t", "", 200, "ok"), "commit", 3)
	c.expect("POST", path+"?prefix=u", "", 409, "conflict")
	other.expect("DELETE", path, "", 403, "forbidden")
	c.expect("DELETE", path, "", 200, "ok")
}

func TestRightsOverHTTPS(t *testing.T) {
	e := startEdge(t)
	owner := e.web(e.credential("owner", pki.RoleGateway))
	s := owner.register(1, "")
	gateway, consumer := e.web(e.credential("g", pki.RoleGateway)), e.web(e.credential("c", pki.RoleConsumer, "a/"))

	gateway.expect("PUT", s+"/requests/1?topic=t", "stolen", 410, "session_ended")
	gateway.do("DELETE", s, "") //nolint:bodyclose // do closes it.
	owner.expect("PUT", s+"/requests/1?topic=t", "own", 200, "applied")

	gateway.expect("GET", "/v1/records", "", 403, "forbidden")
	gateway.expect("POST", "/v1/positions/p", "", 403, "forbidden")
	consumer.expect("GET", "/v1/records?prefix=t", "", 403, "forbidden")
	consumer.expect("POST", "/v1/positions/p?prefix=t", "", 403, "forbidden")
	consumer.expect("POST", "/v1/sessions", nonceBody(1, ""), 403, "forbidden")
	e.web(e.credential("node", pki.RoleEdge)).expect("GET", "/v1/records", "", 403, "forbidden")
	for _, w := range []*web{gateway, consumer} {
		w.expect("GET", "/v1/admin/status", "", 403, "forbidden")
		w.expect("GET", "/v1/admin/throttled", "", 403, "forbidden")
	}
}

func TestBadCallsAreExplained(t *testing.T) {
	e := startEdge(t)
	g := e.web(e.credential("g", pki.RoleGateway))
	s := g.register(1, "")
	for _, test := range []struct {
		method, path, body string
		status             int
		text               string
	}{
		{"POST", "/v1/sessions", "", 400, "JSON object that this call takes: it is empty"},
		{"POST", "/v1/sessions", "[]", 400, "it cannot be a JSON array"},
		{"POST", "/v1/sessions", nonceBody(1, `, "since": "7"`), 400, "since cannot be a JSON string"},
		{"POST", "/v1/sessions", `{"nonce": "abc"}`, 400, "32 hex digits"},
		{"POST", "/v1/sessions", nonceBody(1, `, "window": 257`), 400, "window is 257"},
		{"POST", "/v1/sessions", nonceBody(1, `, "windw": 2`), 400, "windw"},
		{"POST", "/v1/sessions", nonceBody(1, "") + "{}", 400, "more follows"},
		{"GET", "/v1/sessions", "", 405, "POST"},
		{"PUT", s + "/requests/0?topic=t", "", 400, "request is"},
		{"PUT", "/v1/sessions/0/requests/1?topic=t", "", 400, "session is"},
		{"PUT", s + "/requests/1", "", 400, "topic"},
		{"PUT", s + "/requests/1?topic=" + strings.Repeat("t", 300), "", 400, "not 300"},
		{"PUT", s + "/requests/1?topic=a%0Ab", "", 400, "control character"},
		{"PUT", s + "/requests/1?topic=a&topic=b", "", 400, "2 times"},
		{"PUT", s + "/requests/1?topic=t", strings.Repeat("x", wire.MaxPayload+1), 413, "limit"},
		{"GET", "/v1/records?after=-1", "", 400, "after is"},
		{"GET", "/v1/records?prefx=a", "", 400, "prefx"},
		{"GET", "/v1/records?prefix=" + strings.Repeat("p", 256), "", 400, "not 256"},
		{"GET", "/v1/records?replica=3", "", 400, "from 0 to 2"},
	} {
		fields := g.expect(test.method, test.path, test.body, test.status, "invalid")
		if !strings.Contains(fmt.Sprint(fields["error"]), test.text) {
			t.Errorf("%s %s: the error %q lacks %q", test.method, test.path, fields["error"], test.text)
		}
	}
	g.expect("GET", "/v2/records", "", 404, "not_found")
	g.expect("POST", "/v1/sessions", "\ufeff"+nonceBody(1, "")+"\r\n", 200, "registered")
	g.expect("PUT", s+"/requests/1?topic=t", "", 200, "applied")
}

func TestAClientThatSendsAllOfAHugeBodyFirstIsAnswered(t *testing.T) {
	e := startEdge(t)
	dialer := tls.Dialer{Config: e.credential("g", pki.RoleGateway).ClientTLS(pki.RoleEdge)}
	conn := must(dialer.DialContext(t.Context(), "tcp", e.https))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	url, body := "https://"+e.https+"/v1/sessions/2/requests/1?topic=t", strings.Repeat("x", httpsdoor.MaxDiscarded)
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(body)))
	if err := request.Write(conn); err != nil {
		t.Fatal(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("got %s", response.Status)
	}
}

func TestTheOperatorSeesABabbler(t *testing.T) {
	e := startEdge(t)
	babbler, honest := e.gateway("babbler"), e.gateway("honest")
	var a wire.Answer
	for a.Result != wire.RetryLater {
		babbler.send((&wire.Submit{Session: babbler.session}).Append(nil))
		babbler.receive(wire.TypeAnswer, &a)
	}
	honest.publish(1, nil)
	_, text := e.admin.do("GET", "/v1/admin/throttled", "") //nolint:bodyclose // do closes it.
	if !bytes.HasPrefix(text, []byte(`[{"name":"babbler","cause":"babbling"`)) || bytes.Contains(text, []byte("honest")) {
		t.Fatalf("got %s", text)
	}
}

func TestPlainHTTPIsToldToUseTLS(t *testing.T) {
	e := startEdge(t)
	plain := e.web(e.credential("g", pki.RoleGateway))
	plain.base = "http://" + e.https
	if _, text := plain.do("GET", "/v1/records", ""); !bytes.Contains(text, []byte("https://")) { //nolint:bodyclose // do closes it.
		t.Fatalf("got %q", text)
	}
}
