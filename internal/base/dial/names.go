// Package dial makes every connection that goes by a host name, so that none depends on a name server
// once its name has been looked up.
//
// A look-up runs apart from the dials that need it, and outlives them. Until it succeeds, they use the
// addresses that the name last had. .golangci.yml forbids the product any other way to dial by name.
package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Rest is the least time between the end of one look-up of a name and the start of the next.
	Rest = 2 * time.Second
	// grace is how long after a look-up's start a dial waits for it, if the name has addresses already.
	// A sound name server answers within it, so an address that has changed is not dialled at all.
	grace = 200 * time.Millisecond
	// lookupTimeout leaves a resolver the time to try each of its servers.
	lookupTimeout = 30 * time.Second

	// maxNames bounds the names that are kept. The one that was needed longest ago makes room.
	maxNames = 1024
	// maxAddresses bounds the addresses that are kept for one name.
	maxAddresses = 64
)

// Names holds the addresses that host names last had. It is safe for concurrent use.
type Names struct {
	resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu     sync.Mutex
	byHost map[string]*name
	file   keptFile
}

// A name is what is known of one host name. Names.mu guards it.
type name struct {
	addresses []netip.Addr // never changed in place
	found     time.Time    // when a look-up last succeeded; zero if the addresses are from the file
	needed    time.Time
	latest    *lookup // nil before the first
}

// A lookup is one question to the resolver. Its outcome is set before done is closed.
type lookup struct {
	first        bool // of its name
	began, ended time.Time
	addresses    []netip.Addr // nil if it failed
	err          error
	done         chan struct{}
}

// System is the process's Names, which asks the system's resolver.
var System = NewNames(func(ctx context.Context, network, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, network, host)
})

// NewNames returns a Names that looks hosts up with resolve, which is as net.Resolver.LookupNetIP.
func NewNames(resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)) *Names {
	return &Names{resolve: resolve, byHost: map[string]*name{}}
}

// Lookup returns the addresses at which to dial a host now, in the resolver's order. It fails only
// if the host has never had any. The caller must not change the slice.
func (n *Names) Lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	addresses, _, err := n.await(ctx, host)
	return addresses, err
}

// Known returns a host's last addresses, or nil, without waiting. If they are older
// than maxAge, it also has the host looked up. The caller must not change the slice.
func (n *Names) Known(host string, maxAge time.Duration) []netip.Addr {
	addresses, _ := n.refresh(host, maxAge)
	return addresses
}

// await is Lookup. It also returns the look-up that is still running, if any.
func (n *Names) await(ctx context.Context, host string) ([]netip.Addr, *lookup, error) {
	addresses, l := n.refresh(host, Rest)
	if l == nil {
		return addresses, nil, nil
	}
	var impatient <-chan time.Time
	if addresses != nil {
		impatient = time.After(time.Until(l.began.Add(grace)))
	}
	select {
	case <-ctx.Done():
		return nil, nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "the name server has not answered yet", Name: host, IsTimeout: true}
	case <-impatient:
		return addresses, l, nil
	case <-l.done:
		if l.addresses != nil {
			addresses = l.addresses
		} else if addresses == nil {
			return nil, nil, l.err
		}
		return addresses, nil, nil
	}
}

// refresh returns a host's addresses and its latest look-up, which it begins if one is due.
// A host that is an address has none.
func (n *Names) refresh(host string, maxAge time.Duration) ([]netip.Addr, *lookup) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip.Unmap()}, nil
	}
	host = cmp.Or(host, "localhost")
	n.mu.Lock()
	defer n.mu.Unlock()
	now, e := time.Now(), n.entry(host)
	e.needed = now
	rested := e.latest == nil || !e.latest.ended.IsZero() && now.Sub(e.latest.ended) >= Rest
	if rested && now.Sub(e.found) >= maxAge {
		e.latest = &lookup{first: e.latest == nil, began: now, done: make(chan struct{})}
		go n.lookUp(host, e, e.addresses, e.latest)
	}
	return e.addresses, e.latest
}

// entry finds or adds a host. The caller holds mu.
func (n *Names) entry(host string) *name {
	if e, ok := n.byHost[host]; ok {
		return e
	}
	if len(n.byHost) >= maxNames {
		var oldest string
		for other, e := range n.byHost {
			if oldest == "" || e.needed.Before(n.byHost[oldest].needed) {
				oldest = other
			}
		}
		delete(n.byHost, oldest)
	}
	n.byHost[host] = new(name)
	return n.byHost[host]
}

// lookUp keeps the old addresses after any failure. Even "no such host" is what a misconfigured name server says.
func (n *Names) lookUp(host string, e *name, had []netip.Addr, l *lookup) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	answer, err := n.resolve(ctx, "ip", host)
	if len(answer) > 0 {
		answer = slices.Concat(answer, n.missingFamily(ctx, host, had, answer))
	}
	addresses := usable(answer)
	if err == nil && addresses == nil {
		err = &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	l.ended, l.err = time.Now(), err
	if err == nil {
		l.addresses = addresses
		changed := len(addresses) != len(e.addresses) || slices.ContainsFunc(addresses, func(a netip.Addr) bool { return !slices.Contains(e.addresses, a) })
		if e.addresses, e.found = addresses, l.ended; changed || n.file.outdated {
			n.saveSoon()
		}
	}
	close(l.done)
}

// missingFamily returns a host's IPv4 or IPv6 addresses, if it had some and an answer has none. The resolver
// reports no error if only one family's question fails, so that one is asked again, and the old addresses stay if it fails too.
func (n *Names) missingFamily(ctx context.Context, host string, had, answer []netip.Addr) []netip.Addr {
	missing := slices.DeleteFunc(slices.Clone(had), func(old netip.Addr) bool {
		return slices.ContainsFunc(answer, func(a netip.Addr) bool { return a.Unmap().Is4() == old.Is4() })
	})
	if len(missing) == 0 {
		return nil
	}
	network := "ip6"
	if missing[0].Is4() {
		network = "ip4"
	}
	found, err := n.resolve(ctx, network, host)
	if failure, is := errors.AsType[*net.DNSError](err); is && !failure.IsNotFound {
		return missing
	}
	return found
}

// usable returns the first maxAddresses different addresses, or nil if there are none.
func usable(all []netip.Addr) (addresses []netip.Addr) {
	for _, a := range all {
		if a = a.Unmap(); a.IsValid() && len(addresses) < maxAddresses && !slices.Contains(addresses, a) {
			addresses = append(addresses, a)
		}
	}
	return addresses
}

// maxHint bounds the addresses of one host that a node passes on.
const maxHint = 4

// Hint returns some of the addresses that a name last had, for a node that may be unable to look it up. It asks no name server.
func (n *Names) Hint(host string) []netip.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	if e := n.byHost[host]; e != nil {
		return slices.Clone(e.addresses[:min(len(e.addresses), maxHint)])
	}
	return nil
}

// Suggest takes another node's Hint, if the name has no addresses here. The next look-up that succeeds replaces it.
// A false one only makes a handshake fail.
func (n *Names) Suggest(host string, hint []netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if hint = usable(hint); hint != nil && host != "" {
		if e := n.entry(host); e.addresses == nil {
			e.addresses, e.needed = hint, time.Now()
			n.saveSoon()
		}
	}
}
