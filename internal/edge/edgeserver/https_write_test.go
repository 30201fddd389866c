package edgeserver

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
)

func writePath(nonce int, since any, more string) string {
	return fmt.Sprintf("/v1/writes/%032x?topic=a/1&since=%v%s", nonce, since, more)
}

func finished(nonce int) string { return fmt.Sprintf("&finished=%032x", nonce) }

func TestAWriteIsOneCallThatNeedsNoClose(t *testing.T) {
	for _, holder := range []string{"yields", "leases"} {
		e := newCluster(t, 1).start(Options{})
		g, other := e.web(e.credential("g", pki.RoleGateway, "a/")), e.web(e.credential("other", pki.RoleGateway))
		if holder == "leases" {
			other.register(1, "")
		}
		since := g.expect("GET", "/v1/since", "", 200, "ok")["commit"]
		first := g.expect("PUT", writePath(1, since, ""), "one", 200, "applied")
		if holder == "yields" {
			requireField(t, g.expect("PUT", writePath(1, since, ""), "one", 200, "replayed"), "commit", first["commit"])
			other.register(1, "") // which takes the slot
		}

		again := g.expect("PUT", writePath(1, since, ""), "one", 409, "already_applied")
		for _, field := range []string{"session", "commit", "offset"} {
			requireField(t, again, field, first[field])
		}
		g.expect("PUT", writePath(1, since, ""), "another", 409, "conflict")
		ended := g.expect("PUT", fmt.Sprintf("/v1/sessions/%v/requests/2?topic=a/1", first["session"]), "two", 410, "session_ended")
		requireField(t, ended, "replies", fmt.Sprintf("[map[commit:%v offset:0 request:1]]", first["commit"]))

		g.expect("PUT", writePath(2, first["commit"], ""), "two", 503, "retry_later")
		requireField(t, g.expect("PUT", writePath(3, since, finished(1)), "two", 409, "stale"), "applied_through", 0)
		second := g.expect("PUT", writePath(4, first["commit"], finished(1)), "two", 200, "applied")
		forbidden := fmt.Sprintf("/v1/writes/%032x?topic=b&since=%v%s", 5, second["commit"], finished(4))
		refused := g.expect("PUT", forbidden, "", 403, "refused")
		g.expect("PUT", writePath(6, refused["commit"], finished(5)), "three", 200, "applied")
		g.expect("PUT", forbidden, "", 403, "refused") // though its reply has gone
	}
}

func TestAWriteInOneCallNeedsItsParameters(t *testing.T) {
	e := startEdge(t)
	g := e.web(e.credential("g", pki.RoleGateway))
	for _, path := range []string{
		fmt.Sprintf("/v1/writes/%032x?topic=a", 1), writePath(1, 0, ""), writePath(1, 1, "&finished=1"),
		"/v1/writes/1?topic=a&since=1", fmt.Sprintf("/v1/writes/%032x?since=1", 1), writePath(1, 1<<40, ""),
	} {
		g.expect("PUT", path, "x", 400, "invalid")
	}
	e.web(e.credential("c", pki.RoleConsumer)).expect("GET", "/v1/since", "", 403, "forbidden")
}

func TestAVoucherProvesThatAWriteNeverRan(t *testing.T) {
	e := startEdge(t)
	g := e.web(e.credential("g", pki.RoleGateway))
	const writer = "0badcafe76636823"
	first := g.expect("PUT", fmt.Sprintf("/v1/writes/%s%016x?topic=a&since=%v", writer, 1, g.expect("GET", "/v1/since", "", 200, "ok")["commit"]), "one", 200, "applied")
	if term := fmt.Sprintf("%.0f", first["voucher_s"]); term != "3024000" && term != "3024001" {
		t.Errorf("35 days are %s s", term)
	}
	last, before := first, fmt.Sprintf("&finished=%s%016x", writer, 1)
	for nonce := 1; nonce <= 4; nonce++ {
		last, before = g.expect("PUT", writePath(nonce, last["commit"], before), "another program's", 200, "applied"), finished(nonce)
	}
	requireField(t, g.expect("PUT", writePath(9, first["commit"], ""), "two", 409, "stale"), "applied_through", nil)
	requireField(t, g.expect("PUT", fmt.Sprintf("/v1/writes/%s%016x?topic=a&since=%v", writer, 2, first["commit"]), "two", 409, "stale"), "applied_through", 0)
}
