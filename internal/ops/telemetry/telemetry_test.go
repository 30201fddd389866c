package telemetry

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

func TestEndpoints(t *testing.T) {
	var stuck, unready error
	own := &pki.Credential{Identity: pki.Identity{Name: "edge-0", Role: pki.RoleEdge}, Expires: time.Unix(1234, 0)}
	handler := newHandler(own, Source[uint64]{
		Read:    func(context.Context) (uint64, error) { return 42, stuck },
		Ready:   func(uint64) error { return unready },
		Metrics: func(n uint64) []Metric { return []Metric{Counter("things_total", "Things.", n)} },
	}, nil)
	expect := func(from, path string, code int, text string) string {
		t.Helper()
		request, answer := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.RemoteAddr = from
		handler.ServeHTTP(answer, request)
		if answer.Code != code || !strings.Contains(answer.Body.String(), text) {
			t.Errorf("%s gave %d %.200q; want %d with %q", path, answer.Code, answer.Body, code, text)
		}
		return answer.Body.String()
	}
	const here, elsewhere = "127.0.0.1:9", "192.0.2.1:9"

	expect(elsewhere, "/metrics", http.StatusOK, "\nharrowgate_things_total 42\n")
	expect(elsewhere, "/metrics", http.StatusOK, "\nharrowgate_certificate_expiry_timestamp_seconds 1234\n")
	expect(elsewhere, "/readyz", http.StatusOK, "ok")
	expect(here, "/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")
	for _, path := range []string{"goroutine", "profile", "trace"} {
		expect(elsewhere, "/debug/pprof/"+path, http.StatusForbidden, "own machine")
	}

	unready = errors.New("no primary")
	expect(here, "/readyz", http.StatusServiceUnavailable, "no primary")
	expect(here, "/healthz", http.StatusOK, "ok")

	stuck = context.DeadlineExceeded
	expect(here, "/healthz", http.StatusServiceUnavailable, "deadline")
	if strings.Contains(expect(here, "/metrics", http.StatusOK, "\nharrowgate_healthy 0\n"), "things_total") {
		t.Error("a node that did not answer reported readings")
	}
}

func TestLoggerKeepsNamesAsText(t *testing.T) {
	for _, format := range []string{"json", "text"} {
		var out strings.Builder
		log, err := NewLogger(&out, format, "warn")
		if err != nil {
			t.Fatal(err)
		}
		log.Info("hidden")
		log.Warn("refused", "topic", "a\nlevel=ERROR \x1b[2J")
		if text := out.String(); strings.Count(text, "\n") != 1 || strings.Contains(text, "\x1b") || strings.Contains(text, "hidden") {
			t.Errorf("%s: %q", format, text)
		}
	}
	if _, err := NewLogger(nil, "xml", "info"); err == nil {
		t.Error("an unknown format was accepted")
	}
}
