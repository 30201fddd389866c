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
	"strconv"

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
	return !c.Quiet && (len(c.Writes) == 0 || len(c.Writes) == 1 && c.Nonce == "")
}

type httpAnswer struct {
	status          int
	Result          string
	Session         uint64
	Commit          uint64
	Offset          uint64
	Pressure        bool
	AppliedThrough  *uint64  `json:"applied_through"`
	RefusedRequests []uint64 `json:"refused_requests"`
	Digest          string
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
		target += fmt.Sprintf("/requests/%d?topic=%s", c.First, url.QueryEscape(c.Writes[0].Topic))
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

func (got httpAnswer) translate(c *history.Call) history.Answer {
	a := history.Answer{Call: c.ID, Result: got.Result, Word: got.Result, Status: got.status, Session: got.Session, Commit: got.Commit, Pressure: got.Pressure}
	if got.AppliedThrough != nil {
		digest, err := strconv.ParseUint(got.Digest, 16, 64)
		if err != nil {
			a.Result = "malformed"
		}
		a.Receipt = &history.Receipt{Through: *got.AppliedThrough, Digest: digest, Refused: got.RefusedRequests}
	}
	switch {
	case len(c.Writes) == 1 && got.Result != "session_ended" && got.Result != "retry_later":
		a.Result, a.Replies = "ok", []history.Reply{{Result: got.Result, Commit: got.Commit, Offset: got.Offset}}
	case c.Nonce == "" && got.Result == "registered":
		a.Result = "ok"
	}
	return a
}

// Position makes a call on a named position, and returns where it then stands.
func (h *HTTPS) Position(ctx context.Context, addr, method, nameAndQuery string) (uint64, error) {
	got, err := h.call(ctx, method, addr+"/v1/positions/"+nameAndQuery, nil)
	if err == nil && got.Result != "ok" {
		err = errors.New(got.Result)
	}
	return got.Commit, err
}

// Admitted reports whether an edge answers the credential as it does a gateway's, about a session that nobody has.
func (h *HTTPS) Admitted(ctx context.Context, addr string) bool {
	got, err := h.call(ctx, http.MethodPost, fmt.Sprintf("%s/v1/sessions/%d/keep-alive", addr, uint64(1)<<50), nil)
	return err == nil && (got.Result == "session_ended" || got.Result == "retry_later")
}

// Sighting returns a record as the history keeps it.
func Sighting(r history.Record, payload []byte) history.Record {
	id, _, _ := bytes.Cut(payload, []byte("\n"))
	r.ID, r.Sum = string(id), Checksum(r.Topic, payload)
	return r
}

// Read reads to the end of the log, from one replica or, for -1, the primary.
// With an error, the reading holds the whole lines that came.
func (h *HTTPS) Read(ctx context.Context, addr, prefix string, after uint64, replica int) (history.Reading, error) {
	reading := history.Reading{Reader: "the primary", Asked: h.log.Now(), After: after, Through: after}
	target := fmt.Sprintf("%s/v1/records?prefix=%s&after=%d", addr, url.QueryEscape(prefix), after)
	if replica >= 0 {
		reading.Reader = fmt.Sprint("replica ", replica)
		target += fmt.Sprint("&replica=", replica)
	}
	response, err := h.send(ctx, http.MethodGet, target, nil)
	if err != nil {
		return reading, err
	}
	defer response.Body.Close()
	through, err := strconv.ParseUint(response.Header.Get("Harrowgate-Through"), 10, 64)
	if response.StatusCode != http.StatusOK || err != nil {
		return reading, fmt.Errorf("reading %s: %s, through %q", reading.Reader, response.Status, response.Header.Get("Harrowgate-Through"))
	}
	for decoder := json.NewDecoder(response.Body); ; {
		var line struct {
			history.Record
			Payload []byte
		}
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			reading.Through, reading.Fresh = max(reading.Through, through), true
			return reading, nil
		} else if err != nil {
			return reading, err
		}
		reading.Records = append(reading.Records, h.log.Intern(Sighting(line.Record, line.Payload)))
		reading.Through = max(reading.Through, line.Commit)
	}
}
