package consume

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/proto/question"
)

const (
	// callRetry is the pause before the next edge is asked or dialled, and callDial how long each has to shake hands.
	callRetry = 200 * time.Millisecond
	callDial  = 3 * time.Second
	// longestLine is more than a record takes as JSON.
	longestLine = 1 << 20
)

// An answerTaker reads the answer to a call that has succeeded. It is told when that call was made.
type answerTaker func(response *http.Response, asked time.Time) error

// intoJSON returns the answerTaker for an answer that is one JSON object.
func intoJSON(answer any) answerTaker {
	return func(response *http.Response, _ time.Time) error {
		return json.NewDecoder(io.LimitReader(response.Body, longestLine)).Decode(answer)
	}
}

// A callRefusalError is an edge's answer to a call that has failed.
type callRefusalError struct {
	status int
	Reason string `json:"error"`
}

func (e *callRefusalError) Error() string {
	return fmt.Sprintf("%d %s: %s", e.status, http.StatusText(e.status), e.Reason)
}

// call makes an HTTP call at the edges' binary ports, until one gives a final answer or the timeout has passed.
func (r *reading) call(ctx context.Context, path, query string, take answerTaker) error {
	for turn, end := 0, time.Now().Add(r.ReachWithin); ; turn++ {
		again, err := r.callOnce(ctx, turn, &url.URL{Path: path, RawQuery: query}, take)
		if !again || ctx.Err() != nil {
			return err
		} else if time.Now().After(end) && (turn+1 >= len(r.cfg.Edges) || errors.Is(err, errNoEdge)) {
			return fmt.Errorf("no answer in %v: %w", r.ReachWithin, err)
		}
		time.Sleep(callRetry)
	}
}

// A patientConn fails a read that brings nothing for so long.
type patientConn struct {
	net.Conn
	patience time.Duration
}

func (c patientConn) Read(b []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.patience)) // the read meets the same error
	return c.Conn.Read(b)
}

var errNoEdge = errors.New("no edge can be reached")

// dial returns the first edge that shakes hands. It begins with the one whose turn it is, and adds another after each
// callRetry, so that a frozen edge costs no more than that. Every connection is closed when ctx ends.
func (r *reading) dial(ctx context.Context, turn int) (_ net.Conn, edge string, _ error) {
	type attempt struct {
		conn *tls.Conn
		edge string
		err  error
	}
	settings := r.cfg.Credential.TLSConfig()
	settings.NextProtos = []string{question.Protocol}
	racing, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan attempt, len(r.cfg.Edges))
	for i := range r.cfg.Edges {
		a := attempt{edge: r.cfg.Edges[(turn+i)%len(r.cfg.Edges)]}
		start := time.AfterFunc(time.Duration(i)*callRetry, func() {
			limited, cancel := dial.WithTimeout(racing, a.edge, max(callDial, r.ReachWithin/3))
			defer cancel()
			if a.conn, a.err = dial.TLS(limited, a.edge, settings); a.err == nil {
				context.AfterFunc(ctx, func() { _ = a.conn.Close() })
			}
			ended <- a
		})
		context.AfterFunc(racing, func() { start.Stop() })
	}
	var a attempt
	for range r.cfg.Edges {
		if a = <-ended; a.err == nil {
			return a.conn, a.edge, nil
		}
	}
	return nil, "", fmt.Errorf("%w: %s: %w", errNoEdge, a.edge, a.err)
}

// callOnce asks one edge, and reports whether it is worth asking again. take has not been called if so.
func (r *reading) callOnce(ctx context.Context, turn int, target *url.URL, take answerTaker) (again bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, edge, err := r.dial(ctx, turn)
	if err != nil {
		return true, err
	}
	asked, request := time.Now(), &http.Request{Host: "edge.harrowgate", URL: target}
	if err := request.Write(conn); err != nil {
		return true, fmt.Errorf("%s: %w", edge, err)
	}
	response, err := http.ReadResponse(bufio.NewReader(patientConn{conn, r.ReachWithin}), request)
	if err != nil {
		return true, fmt.Errorf("%s: %w", edge, err)
	}
	defer func() { _, _ = conn.Close(), response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		refusal := &callRefusalError{status: response.StatusCode}
		_ = intoJSON(refusal)(response, asked) // the status says enough
		return response.StatusCode == http.StatusServiceUnavailable, fmt.Errorf("%s answered %w", edge, refusal)
	}
	return false, take(response, asked)
}
