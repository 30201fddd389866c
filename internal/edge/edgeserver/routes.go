package edgeserver

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	maxJSONBody = 4 << 10
	// maxDiscarded is how much of an oversized body is read before the answer.
	// Many clients read nothing until they have sent it all, and would see only a reset.
	maxDiscarded = 32 << 20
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

func (s *server) routes() http.Handler {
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

func (c *call) body(limit int64) []byte {
	var body bytes.Buffer
	var err error = &http.MaxBytesError{}
	if c.r.ContentLength <= limit {
		body.Grow(int(min(max(c.r.ContentLength, 0), 16<<10)) + bytes.MinRead)
		_, err = body.ReadFrom(http.MaxBytesReader(c.w, c.r.Body, limit))
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge && c.err == nil {
		c.err = &wire.Error{Code: wire.CodeTooLarge, Text: fmt.Sprintf("the body is over the limit of %d bytes", limit)}
		if c.r.ContentLength <= maxDiscarded && c.r.Header.Get("Expect") == "" {
			_, _ = io.CopyN(io.Discard, c.r.Body, maxDiscarded)
		}
	} else if err != nil {
		c.complain("read the body: %w", err)
	}
	return body.Bytes()
}

func (c *call) jsonBody(into any) {
	text, err := textfile.Decode(c.body(maxJSONBody))
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		if err = decoder.Decode(into); err == nil && !errors.Is(decoder.Decode(new(any)), io.EOF) {
			err = errors.New("more follows the object")
		}
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		// Its own text names Go types.
		err = fmt.Errorf("%s cannot be a JSON %s", cmp.Or(wrong.Field, "it"), wrong.Value)
	} else if errors.Is(err, io.EOF) {
		err = errors.New("it is empty")
	}
	if err != nil {
		c.complain("the body is not the JSON object that this call takes: %w", err)
	}
}

// ask sends the core a frame, if the request was sound.
func (c *call) ask(frame []byte) (outcome, error) {
	if c.err != nil {
		return outcome{}, c.err
	}
	return c.call(c.r.Context(), frame)
}

func (c *call) requireAdmin() error {
	if id := &c.identity; id.Role != edge.Admin {
		return &wire.Error{Code: wire.CodeForbidden, Text: fmt.Sprintf("only an admin may ask this, and %q has the role %s", id.Name, id.Role)}
	}
	return nil
}
