package httpsdoor

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A call is one HTTPS request.
type call struct {
	*caller
	w     http.ResponseWriter
	r     *http.Request
	query url.Values
	// err is the first thing wrong with the request. The methods that read its
	// parts set it, so that a handler checks once.
	err error
}

// A route is one method on one path.
type route struct {
	method, path string
	parameters   []string
	handle       func(*call) error
}

var allRoutes = []route{
	{http.MethodPost, "/v1/sessions", nil, (*call).register},
	{http.MethodPut, "/v1/sessions/{session}/requests/{request}", []string{"topic"}, (*call).write},
	{http.MethodPost, "/v1/sessions/{session}/keep-alive", nil, (*call).keepAlive},
	{http.MethodDelete, "/v1/sessions/{session}", nil, (*call).closeSession},
	{http.MethodGet, "/v1/records", []string{"prefix", "after", "limit", "wait", "replica", "cluster"}, (*call).records},
	{http.MethodPost, "/v1/positions/{name...}", []string{"prefix", "commit"}, (*call).openPosition},
	{http.MethodPut, "/v1/positions/{name...}", []string{"prefix", "commit"}, (*call).advancePosition},
	{http.MethodDelete, "/v1/positions/{name...}", nil, (*call).deletePosition},
	{http.MethodGet, "/v1/admin/status", nil, (*call).status},
	{http.MethodGet, "/v1/admin/throttled", nil, (*call).throttled},
}

func routes() http.Handler {
	mux := http.NewServeMux()
	methods := make(map[string][]string)
	for _, rt := range allRoutes {
		mux.HandleFunc(rt.method+" "+rt.path, rt.serve)
		methods[rt.path] = append(methods[rt.path], rt.method)
	}
	for path, allowed := range methods {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			allow := strings.Join(allowed, ", ")
			w.Header().Set("Allow", allow)
			respond(w, http.StatusMethodNotAllowed, failure(wire.Invalid, fmt.Sprintf("%q takes %s", r.URL.Path, allow)))
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		respond(w, http.StatusNotFound, failure(wire.NotFound, fmt.Sprintf("there is no call %q", r.URL.Path)))
	})
	return mux
}

func (rt route) serve(w http.ResponseWriter, r *http.Request) {
	c := &call{caller: r.Context().Value(callerKey{}).(*caller), w: w, r: r}
	c.extendWriteDeadline()
	err := c.open()
	if err == nil {
		c.query, err = parseQuery(r.URL.RawQuery, rt.parameters)
	}
	if err == nil {
		err = rt.handle(c)
	}
	if err != nil {
		c.fail(err)
	}
}

func (c *call) extendWriteDeadline() {
	_ = c.tls.SetWriteDeadline(time.Now().Add(httpReadTimeout + writeTimeout))
}

func parseQuery(raw string, known []string) (url.Values, error) {
	if strings.Contains(raw, "+") {
		return nil, errors.New("a + in the query could mean a plus or a space: write %2B or %20")
	}
	query, err := url.ParseQuery(raw)
	if err != nil {
		return nil, fmt.Errorf("the query is malformed: %w", err)
	}
	for key, values := range query {
		if !slices.Contains(known, key) {
			return nil, fmt.Errorf("unknown parameter %q; this call takes %q", key, known)
		}
		if len(values) > 1 {
			return nil, fmt.Errorf("parameter %q is given %d times", key, len(values))
		}
	}
	return query, nil
}

func (c *call) complain(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
}

func (c *call) number(name, text string, least, most uint64) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n < least || n > most {
		c.complain("%s is %.40q, not a number from %d to %d", name, text, least, most)
	}
	return n
}

func (c *call) pathNumber(name string, most uint64) uint64 {
	return c.number(name, c.r.PathValue(name), 1, most)
}

func (c *call) session() uint64 { return c.pathNumber("session", math.MaxUint64) }

// queryNumber returns 0 for a parameter that is absent.
func (c *call) queryNumber(name string, least, most uint64) uint64 {
	if !c.query.Has(name) {
		return 0
	}
	return c.number(name, c.query.Get(name), least, most)
}

func (c *call) prefix() []byte {
	prefix := []byte(c.query.Get("prefix"))
	if len(prefix) > wire.MaxTopic {
		c.complain("a prefix has at most %d bytes, not %d", wire.MaxTopic, len(prefix))
	}
	return prefix
}
