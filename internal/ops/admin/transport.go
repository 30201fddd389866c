package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	maxAnswerBytes = 256 << 20
	// idleConnections to each node are kept, so that questions asked side by side cost no handshakes.
	idleConnections = 8
)

// An Answer is one node's answer, or why there is none.
type Answer[T any] struct {
	Value T
	Err   error
}

// errHungUp is the error of a node that has proved who it is, and then ended the connection.
var errHungUp = errors.New("is running, but hung up, as it does if admin.pem has expired")

// remoteError carries a node's own words and the identity of its error.
type remoteError struct {
	text string
	is   error
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.is }

// nodes are the servers of one role.
type nodes struct {
	homes []*home
	http  *http.Client
	tls   *tls.Config
}

func newNodes(config *tls.Config, addresses []string) nodes {
	n := nodes{http: dial.HTTPClient(config, handlerTimeout, idleConnections), tls: config}
	for _, address := range addresses {
		n.homes = append(n.homes, &home{address: address})
	}
	return n
}

// AwaitNames has the hosts of a cluster's nodes looked up, so that a slow name server uses up none of a command's time limits.
func AwaitNames(ctx context.Context, cluster config.Cluster) {
	addresses := slices.Clone(cluster.HTTPSAddresses())
	for group := range cluster.GroupCount() {
		addresses = append(addresses, cluster.AdminAddresses(group)...)
	}
	dial.Await(ctx, addresses...)
}

// ask sends one request to one node: a POST if it has a body, and a GET otherwise.
func ask[T any](ctx context.Context, n nodes, index int, timeout time.Duration, path string, body any) (T, error) {
	return askAt[T](ctx, n, n.homes[index].current(), timeout, path, body)
}

func askAt[T any](ctx context.Context, n nodes, address string, timeout time.Duration, path string, body any) (T, error) {
	var value T
	dial.Await(ctx, address)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer from %s in %v", address, timeout))
	defer cancel()
	method, encoded := http.MethodGet, new(bytes.Buffer)
	if body != nil {
		method = http.MethodPost
		if err := json.NewEncoder(encoded).Encode(body); err != nil {
			return value, err
		}
	}
	// In TLS 1.3 a server refuses a certificate only after the client has finished its handshake.
	var greeted atomic.Bool
	trace := &httptrace.ClientTrace{TLSHandshakeDone: func(_ tls.ConnectionState, err error) { greeted.Store(err == nil) }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), method, "https://"+address+path, encoded)
	if err != nil {
		return value, err
	}
	response, err := n.http.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		if greeted.Load() && ctx.Err() == nil {
			return value, fmt.Errorf("%s %w: %w", address, errHungUp, failed.Err)
		}
		return value, failed.Err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes))
	if response.StatusCode != http.StatusOK {
		return value, decodeError(response, decoder)
	}
	err = decoder.Decode(&value)
	if status, ok := any(&value).(*Status); ok {
		peer, _ := pki.PeerIdentity(*response.TLS) // the handshake has read it
		if status.CertificateIssued = peer.Issued; peer.Spare != nil {
			status.Spare, status.SpareName = peer.Spare.Peer, peer.Spare.Name
		}
	}
	return value, err
}

func decodeError(response *http.Response, decoder *json.Decoder) error {
	var body errorBody
	if err := decoder.Decode(&body); err != nil || body.Error == "" {
		body.Error = fmt.Sprintf("%s answered %s", response.Request.URL, response.Status)
		if response.StatusCode != http.StatusNotFound { // which is how an older node meets a newer call
			return errors.New(body.Error)
		}
	}
	remote := &remoteError{text: body.Error}
	for _, known := range errorCodes {
		if known.code == response.StatusCode {
			remote.is = known.err
		}
	}
	return remote
}

// askAll asks every node at once, so that a frozen one costs one timeout.
func askAll[T any](ctx context.Context, n nodes, timeout time.Duration, path string, body any) []Answer[T] {
	answers := make([]Answer[T], len(n.homes))
	var wg sync.WaitGroup
	for i := range answers {
		wg.Go(func() { answers[i].Value, answers[i].Err = ask[T](ctx, n, i, timeout, path, body) })
	}
	wg.Wait()
	return answers
}
