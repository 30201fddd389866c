package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// addressLife is how long datagrams go to a name's addresses before it is looked up
	// again, while they are answered. A lookup costs about as many bytes as a reading.
	addressLife = time.Hour
	// doubtedLife takes its place once an address has failed.
	doubtedLife = 2 * time.Second
	// lookupTimeout bounds a lookup that no dial waits for.
	lookupTimeout = 30 * time.Second
)

// hostNames is shared by a process's clients. It has a *hostName for each
// host:port with a name that any of them was given.
var hostNames sync.Map

// lookUpHost is replaced in tests.
var lookUpHost = func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}

// A hostName is what is known of the addresses behind one host:port.
type hostName struct {
	addr       string
	latest     atomic.Pointer[lookup] // nil until one has succeeded
	refreshing atomic.Bool
}

type lookup struct {
	addresses []netip.AddrPort // sorted, so those of IPv4 come first
	at        time.Time
}

func hostNameOf(addr string) *hostName {
	name, found := hostNames.Load(addr)
	if !found {
		name, _ = hostNames.LoadOrStore(addr, &hostName{addr: addr})
	}
	return name.(*hostName)
}

// resolve returns the addresses of a host:port as they are now. If the name cannot be
// looked up, it returns those that the name last had.
func resolve(ctx context.Context, addr string) ([]netip.AddrPort, error) {
	if to, err := netip.ParseAddrPort(addr); err == nil {
		return []netip.AddrPort{unmapped(to.Addr(), to.Port())}, nil
	}
	name := hostNameOf(addr)
	err := name.lookUp(ctx)
	if known := name.latest.Load(); known != nil {
		return known.addresses, nil
	}
	return nil, err
}

func unmapped(ip netip.Addr, port uint16) netip.AddrPort { return netip.AddrPortFrom(ip.Unmap(), port) }

func (n *hostName) lookUp(ctx context.Context) error {
	host, service, err := net.SplitHostPort(n.addr)
	if err != nil {
		return err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return err
	}
	ips, err := lookUpHost(ctx, cmp.Or(host, "localhost"))
	if err != nil {
		return err
	}
	found := &lookup{at: time.Now()}
	for _, ip := range ips {
		found.addresses = append(found.addresses, unmapped(ip, uint16(port)))
	}
	slices.SortFunc(found.addresses, netip.AddrPort.Compare)
	found.addresses = slices.Compact(found.addresses)
	n.latest.Store(found)
	return nil
}

// known returns the latest addresses, or nil. If they are older than life, it
// also has the name looked up in the background.
func (n *hostName) known(life time.Duration) []netip.AddrPort {
	latest := n.latest.Load()
	if latest == nil {
		return nil
	}
	if time.Since(latest.at) > life && n.refreshing.CompareAndSwap(false, true) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
			defer cancel()
			if n.lookUp(ctx) != nil {
				time.Sleep(doubtedLife) // the old addresses serve meanwhile
			}
			n.refreshing.Store(false)
		}()
	}
	return latest.addresses
}

// anyOf returns the index of a random address of the first one's family, so that a
// fleet spreads over them.
func anyOf(addresses []netip.AddrPort) int {
	n := 1
	for n < len(addresses) && addresses[n].Addr().Is4() == addresses[0].Addr().Is4() {
		n++
	}
	return rand.IntN(n)
}

// choices holds the address to which one client's datagrams go, for each name.
type choices struct {
	mu     sync.Mutex
	byName map[string]netip.AddrPort
}

// of returns the chosen address, unless the name has yet to be looked up.
func (c *choices) of(addr string) (to netip.AddrPort, ok bool) {
	if to, err := netip.ParseAddrPort(addr); err == nil {
		return unmapped(to.Addr(), to.Port()), true
	}
	addresses := hostNameOf(addr).known(addressLife)
	if addresses == nil {
		return to, false
	}
	c.mu.Lock()
	to = c.byName[addr]
	c.mu.Unlock()
	if !slices.Contains(addresses, to) {
		to = addresses[anyOf(addresses)]
		c.set(addr, to)
	}
	return to, true
}

func (c *choices) set(addr string, to netip.AddrPort) {
	if _, err := netip.ParseAddrPort(addr); err == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byName == nil {
		c.byName = map[string]netip.AddrPort{}
	}
	c.byName[addr] = to
}

// moveOn leaves a name's chosen address for the next, and reports whether that is another.
func (c *choices) moveOn(addr string) bool {
	from, ok := c.of(addr)
	if _, err := netip.ParseAddrPort(addr); err == nil || !ok {
		return false
	}
	addresses := hostNameOf(addr).known(doubtedLife)
	to := addresses[(slices.Index(addresses, from)+1)%len(addresses)]
	c.set(addr, to)
	return to != from
}
