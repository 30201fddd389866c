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

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A call is one HTTPS request.
type call struct {
	*caller
	w      http.ResponseWriter
	r      *http.Request
	query  url.Values
	group  int            // that its next read or position is of
	upload *upload.Upload // holds a large body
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
	{http.MethodPut, "/v1/writes/{nonce}", []string{"topic", "since", "finished", "tag", "deadline", "timeout", "expires", "expires_in", "header"}, (*call).writeOnce},
	{http.MethodGet, "/v1/since", nil, (*call).firstSince},
	{http.MethodGet, question.TimePath, nil, (*call).tellTime},
	{http.MethodPost, "/v1/sessions", nil, (*call).register},
	{http.MethodPut, "/v1/sessions/{session}/requests/{request}", []string{"topic", "tag", "deadline", "timeout", "expires", "expires_in", "header"}, (*call).write},
	{http.MethodPost, "/v1/sessions/{session}/keep-alive", nil, (*call).keepAlive},
	{http.MethodDelete, "/v1/sessions/{session}", nil, (*call).closeSession},
	{http.MethodGet, "/v1/records", []string{"prefix", "after", "since", "limit", "wait", "replica", "cluster", "cursor", "share", "holder", "notices"}, (*call).records},
	{http.MethodPost, "/v1/positions/{name...}", []string{"prefix", "commit", "cursor", "share", "holder"}, (*call).openPosition},
	{http.MethodPut, "/v1/positions/{name...}", []string{"prefix", "commit", "cursor", "share", "holder", "skipped"}, (*call).advancePosition},
	{http.MethodDelete, "/v1/positions/{name...}", nil, (*call).deletePosition},
	{http.MethodPut, "/v1/commands/{id}", []string{"expires", "expires_in"}, (*call).sendCommand},
	{http.MethodGet, "/v1/commands/{id}", []string{"list", "sender"}, (*call).commandStatus},
	{http.MethodDelete, "/v1/commands/{id}", []string{"sender"}, (*call).cancelCommand},
	{http.MethodGet, question.LastPath, []string{"prefix"}, (*call).lastRecords},
	{http.MethodGet, question.SettledPath, []string{"before"}, (*call).settled},
	{http.MethodPost, "/v1/gateways/silent", []string{"for"}, (*call).silentGateways},
	{http.MethodGet, "/v1/gateways/tag", []string{"name", "tag"}, (*call).storedTag},
	{http.MethodGet, "/v1/admin/status", nil, (*call).status},
	{http.MethodGet, groupsPath, nil, (*call).whereGroupsAre},
	{http.MethodGet, "/v1/admin/throttled", nil, (*call).throttled},
	{http.MethodGet, refusals.HistoryPath, []string{"name"}, (*call).latestRefusals},
	{http.MethodGet, refusals.RefusedPath, nil, ranking((*refusals.Book).Refused)},
	{http.MethodGet, refusals.FlappingPath, nil, ranking((*refusals.Book).Flapping)},
	{http.MethodPost, admin.PathCertificate, nil, (*call).takeCertificate},
	{http.MethodGet, renewal.PostdatedPath, nil, (*call).postdated},
	{http.MethodPost, renewal.UsesPath, nil, (*call).uses},
	{http.MethodPost, renewal.ExchangePath, nil, (*call).exchangeWithSigner},
	{http.MethodPost, renewal.BindPath, nil, (*call).bind},
	{http.MethodGet, estPath + "cacerts", nil, (*call).authorities},
	{http.MethodGet, estPath + "signedcacerts", nil, (*call).signedAuthorities},
	{http.MethodGet, estPath + "csrattrs", nil, (*call).noAttributes},
	{http.MethodPost, estPath + "simpleenroll", nil, (*call).enrol},
	{http.MethodPost, estPath + "simplereenroll", nil, (*call).enrol},
}

func routes() http.Handler {
	mux := http.NewServeMux()
	methods := make(map[string][]string)
	for _, rt := range allRoutes {
		mux.HandleFunc(rt.method+" "+rt.path, serving(rt.serve))
		methods[rt.path] = append(methods[rt.path], rt.method)
	}
	for path, allowed := range methods {
		mux.HandleFunc(path, serving(func(c *call) error {
			allow := strings.Join(allowed, ", ")
			c.w.Header().Set("Allow", allow)
			c.charge()
			c.respond(http.StatusMethodNotAllowed, failure(wire.Invalid, fmt.Sprintf("%q takes %s", c.r.URL.Path, allow)))
			return nil
		}))
	}
	mux.HandleFunc("/", serving(func(c *call) error {
		c.charge()
		c.respond(http.StatusNotFound, failure(wire.NotFound, fmt.Sprintf("there is no call %q", c.r.URL.Path)))
		return nil
	}))
	return mux
}

// serving makes a handler of a function that answers a call, or returns why not.
func serving(handle func(*call) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{caller: r.Context().Value(callerKey{}).(*caller), w: w, r: r}
		defer c.endUpload()
		c.extendWriteDeadline() // for "100 Continue"
		err := c.refusalOf(r)
		if err != nil {
			w.Header().Set("Connection", "close")
		} else if err = handle(c); err != nil {
			c.charge()
		}
		if err != nil && r.Context().Err() != nil && edge.Reason(err).Code != wire.CodeBusy {
			// Whatever broke the call off is not the caller's mistake, and another edge can serve it.
			// An upload that was pushed out also ends its context, and already gives its own reason.
			w.Header().Set("Connection", "close")
			err = &wire.Error{Code: wire.CodeBusy, Text: "this edge is stopping; the request may still run, so repeat it at another edge"}
		}
		if err != nil {
			c.fail(err)
		}
	}
}

func (rt route) serve(c *call) (err error) {
	if c.onlyLast && !slices.Contains(sidePaths, rt.path) {
		return errors.New("make this call at the edge's HTTPS port")
	}
	if c.query, err = parseQuery(c.r.URL.RawQuery, rt.parameters); err != nil {
		return err
	}
	return rt.handle(c)
}

// charge has the credential pay for a call that achieved nothing.
func (c *call) charge() {
	if c.conn != nil {
		h, now := c.seat.Lock()
		pause := h.Core.Wasted(now, c.conn)
		h.Unlock()
		time.Sleep(pause)
	}
}

// extendWriteDeadline must come before each piece of a response.
func (c *call) extendWriteDeadline() { _ = c.tls.SetWriteDeadline(time.Now().Add(c.door.Patience)) }

// formEncoded reports whether a parameter's slashes are escaped. An encoder that
// escapes those escapes a plus too, so a bare + from it is a space.
func formEncoded(pair string) bool {
	return !strings.Contains(pair, "/") && strings.Contains(strings.ToUpper(pair), "%2F")
}

func parseQuery(raw string, known []string) (url.Values, error) {
	for pair := range strings.SplitSeq(raw, "&") {
		if strings.Contains(pair, "+") && !formEncoded(pair) {
			return nil, errors.New("a + in the query could mean a plus or a space: write %2B or %20")
		}
	}
	query, err := url.ParseQuery(raw)
	if err != nil {
		return nil, fmt.Errorf("the query is malformed: %w", err)
	}
	for key, values := range query {
		if !slices.Contains(known, key) {
			return nil, fmt.Errorf("unknown parameter %q; this call takes %q", key, known)
		}
		if len(values) > 1 && key != "header" {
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

func (c *call) session() wire.SessionID {
	return wire.SessionID(c.pathNumber("session", math.MaxUint64))
}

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
