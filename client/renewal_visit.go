package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

// A renewalRoute is one client's way to the edges, for the messages of a renewal.
type renewalRoute struct {
	transport  TLSTransport
	succession *succession
	addrs      []string
}

// keepRenewing has a credential, which may be nil, renewed through these edges. It returns what renewer.use does.
func (e *edges) keepRenewing(cred *Credential) (leave func(patience time.Duration)) {
	if cred == nil {
		return func(time.Duration) {}
	}
	route := &renewalRoute{TLSTransport{Config: cred.TLSConfig(), renews: true}, e.succession, e.addrs}
	if t, is := e.transport.(interface{ overTLS() *TLSTransport }); is {
		route.transport.DialContext = t.overTLS().DialContext
	}
	return cred.renewer.use(route)
}

func (t *TLSTransport) overTLS() *TLSTransport { return t }

// A visit is a route to one edge.
type visit struct {
	*renewalRoute
	addr string
}

// findEdge asks the edges for the date, each soon after the one before, and returns the first that answers.
func (r *renewer) findEdge(ctx context.Context, route *renewalRoute) (visit, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type finding struct {
		visit
		skew time.Duration
		err  error
	}
	findings := make(chan finding, len(route.addrs))
	order := rand.Perm(len(route.addrs))
	for asked, failed := 0, 0; ; {
		if asked < len(order) {
			v := visit{route, route.addrs[order[asked]]}
			asked++
			go func() {
				answer, _, err := v.ask(ctx, renewal.Ask{})
				findings <- finding{v, time.Until(time.UnixMilli(answer.Date)), err}
			}()
		}
		select {
		case f := <-findings:
			if f.err == nil {
				r.learnSkew(f.skew)
			}
			if failed++; f.err == nil || failed == len(order) {
				return f.visit, f.err
			}
		case <-time.After(slowHandshake):
		}
	}
}

// ask makes one connection, and returns the answer and who gave it.
func (v visit) ask(ctx context.Context, ask renewal.Ask) (answer renewal.Answer, edge pki.Identity, err error) {
	ctx, cancel := context.WithCancel(v.succession.within(ctx))
	defer cancel()
	conn, err := v.transport.open(ctx, v.addr)
	if err == nil {
		context.AfterFunc(ctx, func() { closeConn(conn) })
		edge, _ = pki.PeerIdentity(conn.stream.ConnectionState()) // the handshake has read it
		err = json.NewEncoder(conn.stream).Encode(ask)
	}
	if err == nil {
		err = json.NewDecoder(io.LimitReader(conn.stream, renewal.MaxMessage)).Decode(&answer)
	}
	if err == nil && answer.Error != "" {
		err = errors.New(answer.Error)
	}
	if err != nil {
		err = fmt.Errorf("renew at edge %s: %w", v.addr, err)
	}
	return answer, edge, err
}
