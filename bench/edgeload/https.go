package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

// A caller is a gateway that makes HTTPS calls on one connection.
type caller struct {
	conn    net.Conn
	reader  *bufio.Reader
	topic   string
	session uint64
	out     []byte
}

func dialHTTPS(ctx context.Context, address string, credential *pki.Credential, topic string) (*caller, error) {
	conn, err := dialTLS(ctx, address, credential)
	if err != nil {
		return nil, err
	}
	c := &caller{conn: conn, reader: bufio.NewReader(conn), topic: topic}
	body, err := c.call("POST /v1/sessions", fmt.Sprintf(`{"nonce": "%032x"}`, 1))
	if err != nil {
		return nil, err
	}
	var answer struct{ Session uint64 }
	err = json.Unmarshal(body, &answer)
	c.session = answer.Session
	return c, err
}

func (c *caller) call(target, body string) ([]byte, error) {
	c.out = fmt.Appendf(c.out[:0], "%s HTTP/1.1\r\nHost: edge\r\nContent-Length: %d\r\n\r\n%s", target, len(body), body)
	if _, err := c.conn.Write(c.out); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s got %s", target, text)
	}
	return text, err
}

func (c *caller) run(ctx context.Context, share float64, done func(due time.Time)) error {
	context.AfterFunc(ctx, func() { _ = c.conn.Close() })
	payload, schedule := strings.Repeat("x", *payloadSize), newSchedule(share)
	for n := 1; ; n++ {
		schedule.wait(ctx)
		due := schedule.take(time.Now())
		if _, err := c.call(fmt.Sprintf("PUT /v1/sessions/%d/requests/%d?topic=%s", c.session, n, c.topic), payload); err != nil {
			return err
		}
		done(due)
	}
}
