package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"
)

const (
	// nextAddress is how long an address has to itself, before the name's next is tried as well.
	nextAddress = 300 * time.Millisecond
	// connectTimeout bounds a try at one address, for callers that set no limit.
	connectTimeout = 30 * time.Second
)

// Context is like net.Dialer's DialContext, with the addresses of [System].
func Context(ctx context.Context, network, address string) (net.Conn, error) {
	return System.Dial(ctx, network, address)
}

// TLS connects to a host:port and shakes hands. config must name the server.
func TLS(ctx context.Context, address string, config *tls.Config) (*tls.Conn, error) {
	raw, err := Context(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

// WithTimeout is context.WithTimeout for work that dials a host:port. If the host has no known
// address, the time begins when its first look-up has ended. A caller that dials only once needs this,
// since it gains nothing from a look-up that outlives its dial.
func WithTimeout(ctx context.Context, address string, timeout time.Duration) (context.Context, context.CancelFunc) {
	Await(ctx, address)
	return context.WithTimeout(ctx, timeout)
}

// Await returns when the host of each host:port has addresses, or has been looked up once. A dial reports any failure.
func Await(ctx context.Context, addresses ...string) {
	var first []*lookup
	for _, address := range addresses {
		if host, _, err := net.SplitHostPort(address); err == nil {
			if known, l := System.refresh(host, Rest); known == nil && l.first {
				first = append(first, l)
			}
		}
	}
	for _, l := range first {
		select {
		case <-l.done:
		case <-ctx.Done():
		}
	}
}

// HTTPClient returns a client whose connections and handshakes may each take timeout. It keeps so many idle connections to each host.
func HTTPClient(config *tls.Config, timeout time.Duration, idle int) *http.Client {
	connect := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := WithTimeout(ctx, address, timeout)
		defer cancel()
		return Context(ctx, network, address)
	}
	return &http.Client{Transport: &http.Transport{
		DialContext: connect, TLSClientConfig: config, TLSHandshakeTimeout: timeout, MaxIdleConnsPerHost: idle, DisableKeepAlives: idle == 0,
	}}
}

// Split divides a host:port, whose port may be a service's name.
func Split(address string) (host string, port uint16, err error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, err
	}
	number, err := net.LookupPort("tcp", service) // no name server is asked
	return host, uint16(number), err
}

// Dial returns the first connection that any address of a host:port takes. It tries them
// nextAddress apart, and at once any new one that a look-up finds meanwhile.
func (n *Names) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := Split(address)
	var untried []netip.Addr
	var pending *lookup
	if err == nil {
		untried, pending, err = n.await(ctx, host)
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	over := make(chan struct{})
	defer close(over)
	outcomes := make(chan outcome)
	var looked <-chan struct{}
	if pending != nil {
		looked = pending.done
	}
	var tried []netip.Addr
	var failure error
	for running := 0; running > 0 || len(untried) > 0; {
		var next <-chan time.Time
		if len(untried) > 0 {
			go connect(ctx, network, netip.AddrPortFrom(untried[0], port), outcomes, over)
			tried, untried, next = append(tried, untried[0]), untried[1:], time.After(nextAddress)
			running++
		}
		select {
		case <-next:
		case <-looked:
			if looked = nil; pending.err == nil {
				untried = slices.DeleteFunc(slices.Clone(pending.addresses), func(a netip.Addr) bool { return slices.Contains(tried, a) })
			}
		case o := <-outcomes:
			if o.err == nil {
				return o.conn, nil
			}
			failure = cmp.Or(failure, o.err)
			running--
		}
	}
	return nil, failure
}

// An outcome is how a try at one address ended.
type outcome struct {
	conn net.Conn
	err  error
}

// connect reports one try, or closes its connection if the dial is over.
func connect(ctx context.Context, network string, to netip.AddrPort, outcomes chan<- outcome, over <-chan struct{}) {
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, to.String())
	select {
	case outcomes <- outcome{conn, err}:
	case <-over:
		if err == nil {
			_ = conn.Close()
		}
	}
}
