package raw

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// LoadTLS reads a credential's PEM file.
func LoadTLS(path string) (*tls.Config, error) {
	pem, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(pem, pem)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots, ServerName: "edge.harrowgate", MinVersion: tls.VersionTLS13}, nil
}

// HTTPS calls edges' HTTPS interface under one credential.
type HTTPS struct {
	Groups Groups // needed only for reads and positions
	client http.Client
	log    *history.Writer
}

// NewHTTPS returns a client that records into log.
func NewHTTPS(config *tls.Config, log *history.Writer) *HTTPS {
	return &HTTPS{log: log, client: http.Client{Transport: &http.Transport{
		TLSClientConfig:       config,
		DialContext:           (&net.Dialer{Timeout: patience}).DialContext,
		TLSHandshakeTimeout:   patience,
		ResponseHeaderTimeout: 2 * patience,
	}}}
}

// Close drops the client's connections.
func (h *HTTPS) Close() { h.client.CloseIdleConnections() }

// Fits reports whether a call can be made over HTTPS.
func Fits(c *history.Call) bool {
	return !c.Quiet && c.Tenure == history.Lease && (len(c.Writes) == 0 || len(c.Writes) == 1 && c.Nonce == "")
}

type httpAnswer struct {
	status          int
	Result          string
	Session         uint64
	Commit          uint64
	Offset          uint64
	AppliedThrough  *uint64  `json:"applied_through"`
	RefusedRequests []uint64 `json:"refused_requests"`
	Digest, Cursor  string
	Late            bool
	Error           string
	TimeUnknown     bool    `json:"time_unknown"`
	LastTag         *uint64 `json:"last_tag"`
	LastTagCommit   uint64  `json:"last_tag_commit"`
	Replies         []struct{ Request, Commit, Offset uint64 }
}

func (h *HTTPS) send(ctx context.Context, method, target string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	return h.client.Do(request)
}

func (h *HTTPS) call(ctx context.Context, method, target string, body []byte) (httpAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	response, err := h.send(ctx, method, target, body)
	if err != nil {
		return httpAnswer{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	answer := httpAnswer{status: response.StatusCode}
	if err == nil && json.Unmarshal(text, &answer) != nil {
		answer.Result = "not JSON: " + string(text)
	}
	return answer, err
}

func query(w *history.Write) string {
	values := url.Values{"topic": {w.Topic}}
	if w.Tag != 0 {
		values.Set("tag", strconv.FormatUint(w.Tag, 10))
	}
	if w.Deadline != 0 {
		values.Set("deadline", strconv.FormatInt(w.Deadline, 10))
	}
	return values.Encode()
}

// Do makes and records a call that Fits.
func (h *HTTPS) Do(ctx context.Context, addr string, c history.Call) (history.Answer, error) {
	method, target, body := http.MethodPost, fmt.Sprintf("%s/v1/sessions/%d", addr, c.Session), []byte(nil)
	switch {
	case c.Close:
		method = http.MethodDelete
	case c.Nonce != "":
		target, body = addr+"/v1/sessions", fmt.Appendf(nil, `{"nonce":%q,"since":%d,"window":%d`, c.Nonce, c.Since, c.Window)
		if c.Finished != "" {
			body = fmt.Appendf(body, `,"finished":%q`, c.Finished)
		}
		body = append(body, '}')
	case len(c.Writes) == 0:
		target += "/keep-alive"
	default:
		method, body = http.MethodPut, c.Writes[0].Payload
		target += fmt.Sprintf("/requests/%d?%s", c.First, query(&c.Writes[0]))
	}
	c.HTTP = true
	h.log.AddCall(&c)
	got, err := h.call(ctx, method, target, body)
	if err != nil {
		return history.Answer{}, err
	}
	answer := got.translate(&c)
	answer.At = h.log.Now()
	h.log.Add(history.Event{Answer: &answer})
	return answer, nil
}

// offset is that of the binary reply, which for a refusal is its cause.
func (got httpAnswer) offset() uint64 {
	switch {
	case got.Late:
		return history.TooLate
	case got.TimeUnknown:
		return history.TimeUnknown
	case got.Result == "refused" && strings.HasPrefix(got.Error, "commits are slow"):
		return history.TooSlow
	case got.Result == "refused":
		return history.NoRight
	}
	return got.Offset
}

func (got httpAnswer) translate(c *history.Call) history.Answer {
	a := history.Answer{Call: c.ID, Result: got.Result, Word: got.Result, Status: got.status, Session: got.Session, Commit: got.Commit, First: c.First}
	if got.AppliedThrough != nil {
		digest, err := strconv.ParseUint(got.Digest, 16, 64)
		if err != nil {
			a.Result = "malformed"
		}
		a.Receipt = &history.Receipt{Through: *got.AppliedThrough, Digest: digest, Refused: got.RefusedRequests}
		if len(got.Replies) > 0 {
			a.Receipt.Replies = map[uint64]history.Reply{}
		}
		for _, r := range got.Replies {
			result := "already_applied"
			if slices.Contains(got.RefusedRequests, r.Request) {
				result = "refused"
			}
			a.Receipt.Replies[r.Request] = history.Reply{Result: result, Commit: r.Commit, Offset: r.Offset}
		}
	}
	if got.LastTag != nil {
		a.LastTag = &history.LastTag{Tag: *got.LastTag, Commit: got.LastTagCommit}
	}
	switch {
	case got.Result == "forbidden":
		a.Result = history.ShutOut
	case len(c.Writes) == 1 && got.Result != "session_ended" && got.Result != "retry_later":
		a.Result, a.Replies = "ok", []history.Reply{{Result: got.Result, Commit: got.Commit, Offset: got.offset()}}
	case c.Nonce == "" && got.Result == "registered":
		a.Result = "ok"
	}
	return a
}

// Since returns a commit number for a first write.
func (h *HTTPS) Since(ctx context.Context, addr string) (uint64, error) {
	return h.commit(ctx, http.MethodGet, addr+"/v1/since")
}

// Put makes and records a write in one call.
func (h *HTTPS) Put(ctx context.Context, addr, nonce, finished string, since uint64, p history.Put) history.Put {
	target := fmt.Sprintf("%s/v1/writes/%s?%s&since=%d", addr, nonce, query(&p.Write), since)
	if finished != "" {
		target += "&finished=" + finished
	}
	p.At = h.log.Now()
	if got, err := h.call(ctx, http.MethodPut, target, p.Write.Payload); err == nil {
		p.Answered, p.Status, p.Result, p.Commit, p.Offset, p.Through = h.log.Now(), got.status, got.Result, got.Commit, got.offset(), got.AppliedThrough
	}
	h.log.Add(history.Event{Put: &p})
	return p
}

// A Refusal is a result other than ok.
type Refusal string //nolint:errname // it reads better as a result

func (r Refusal) Error() string { return string(r) }

// Position makes a call on a named position, and returns where it then stands.
func (h *HTTPS) Position(ctx context.Context, addr, method, nameAndQuery string) (uint64, error) {
	if method == http.MethodPost {
		nameAndQuery += h.Groups.Opening()
	}
	return h.commit(ctx, method, addr+"/v1/positions/"+nameAndQuery)
}

func (h *HTTPS) commit(ctx context.Context, method, target string) (uint64, error) {
	got, err := h.call(ctx, method, target, nil)
	if err == nil && got.Result != "ok" {
		err = Refusal(got.Result)
	}
	if err == nil && got.Cursor != "" {
		return CommitIn(got.Cursor)
	}
	return got.Commit, err
}

// Admitted reports whether an edge answers the credential as it does a gateway's, about a session that nobody has.
func (h *HTTPS) Admitted(ctx context.Context, addr string) bool {
	got, err := h.call(ctx, http.MethodPost, fmt.Sprintf("%s/v1/sessions/%d/keep-alive", addr, uint64(1)<<50), nil)
	return err == nil && (got.Result == "session_ended" || got.Result == "retry_later")
}

// A Line is a record as HTTPS and "consume --json" give it.
type Line struct {
	history.Record
	Time    time.Time
	Payload []byte
}

// Sighting returns the record as the history keeps it.
func (l *Line) Sighting() history.Record {
	r := l.Record
	id, _, _ := bytes.Cut(l.Payload, []byte("\n"))
	r.ID, r.Sum, r.Time = string(id), Checksum(r.Topic, l.Payload), l.Time.UnixMilli()
	return r
}

// Read reads to the end of the log, from one replica or, for -1, any. The reading
// says what to ask for. With an error, it holds the whole lines that came.
func (h *HTTPS) Read(ctx context.Context, addr, prefix string, replica int, reading history.Reading) (history.Reading, error) {
	reading.Reader, reading.Asked, reading.Through = "any replica", h.log.Now(), reading.After
	target := fmt.Sprintf("%s/v1/records?prefix=%s&%s", addr, url.QueryEscape(prefix+reading.Prefix), h.Groups.At("after", reading.After))
	if reading.Since != 0 {
		target += "&since=" + time.UnixMilli(reading.Since).UTC().Format(time.RFC3339Nano)
	}
	if replica >= 0 {
		reading.Reader = fmt.Sprint("replica ", replica)
		target += fmt.Sprint("&replica=", replica)
	}
	response, err := h.send(ctx, http.MethodGet, target, nil)
	if err != nil {
		return reading, err
	}
	defer response.Body.Close()
	reading.Truncated = response.StatusCode == http.StatusGone
	if reading.Truncated {
		return reading, nil
	}
	through := response.Header.Get("Harrowgate-Through")
	if h.Groups > 1 {
		through = response.Header.Get("Harrowgate-Cursor")
	}
	reading.Header, err = CommitIn(through)
	if response.StatusCode != http.StatusOK || err != nil {
		return reading, fmt.Errorf("reading %s: %s, through %q", reading.Reader, response.Status, through)
	}
	reading.Through, reading.Gone = reading.Header, response.Header.Get("Harrowgate-Released") == "true"
	for decoder := json.NewDecoder(response.Body); ; {
		var line Line
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			reading.Fresh = true
			return reading, nil
		} else if err != nil {
			return reading, err
		}
		reading.Records, reading.Through = append(reading.Records, h.log.Intern(line.Sighting())), line.Commit
	}
}
