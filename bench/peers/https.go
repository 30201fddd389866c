package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"corvale.example/harrowgate/internal/proto/pki"
)

// httpsPeer is Harrowgate with gateways that make one HTTPS call at a time, each
// on a connection of its own.
type httpsPeer struct{ *harrowgatePeer }

func (p httpsPeer) prepare(w workload, _ []int) (func() (result, error), error) {
	if w.Depth > 1 || w.Event != noEvent {
		return nil, errors.New("HTTPS runs only W1 and lone")
	}
	edges := p.cluster.HTTP()
	return remoteLoad(w, func(conn int) (writer, error) {
		credential, err := p.cluster.Authority.Issue(pki.Identity{Name: "gateway-" + strconv.Itoa(conn), Role: pki.RoleGateway})
		if err != nil {
			return nil, err
		}
		stream, err := tls.Dial("tcp", strings.TrimPrefix(edges[conn%len(edges)], "https://"), credential.ClientTLS(pki.RoleEdge))
		if err != nil {
			return nil, err
		}
		c := caller{stream: stream, reader: bufio.NewReader(stream)}
		body, err := c.call("POST /v1/sessions", fmt.Appendf(nil, `{"nonce": "%032x"}`, 1))
		var granted struct{ Session, done uint64 }
		if err == nil {
			err = json.Unmarshal(body, &granted)
		}
		return func(_ context.Context, _ uint64, payload []byte) error {
			_, err := c.call(fmt.Sprintf("PUT /v1/sessions/%d/requests/%d?topic=bench/0", granted.Session, granted.done+1), payload)
			if err == nil {
				granted.done++
			}
			return err
		}, err
	})
}

// A caller costs the machine less than an http.Client, which has two goroutines a connection.
type caller struct {
	stream *tls.Conn
	reader *bufio.Reader
	out    []byte
}

func (c *caller) call(target string, body []byte) ([]byte, error) {
	c.out = append(fmt.Appendf(c.out[:0], "%s HTTP/1.1\r\nHost: edge\r\nContent-Length: %d\r\n\r\n", target, len(body)), body...)
	if _, err := c.stream.Write(c.out); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s got %s", target, text)
	}
	return text, err
}
