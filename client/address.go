package client

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
)

// addressLife is how long datagrams go to a name's addresses before it is looked up
// again, while they are answered. A lookup costs about as many bytes as a reading.
const addressLife = time.Hour

// hostNames is replaced in tests.
var hostNames = dial.System

// resolve returns the addresses at which to dial a host:port.
func resolve(ctx context.Context, addr string) ([]netip.AddrPort, error) {
	host, port, err := dial.Split(addr)
	if err != nil {
		return nil, err
	}
	ips, err := hostNames.Lookup(ctx, host)
	return withPort(ips, port), err
}

// lastAddresses returns those that a host:port last had, or nil. If they are older
// than life, it also has the name looked up in the background.
func lastAddresses(addr string, life time.Duration) []netip.AddrPort {
	host, port, err := dial.Split(addr)
	if err != nil {
		return nil
	}
	return withPort(hostNames.Known(host, life), port)
}

// withPort sorts the addresses, so that those of IPv4 come first.
func withPort(ips []netip.Addr, port uint16) (addresses []netip.AddrPort) {
	for _, ip := range ips {
		addresses = append(addresses, netip.AddrPortFrom(ip, port))
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return addresses
}

func unmapped(ip netip.Addr, port uint16) netip.AddrPort { return netip.AddrPortFrom(ip.Unmap(), port) }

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
	addresses := lastAddresses(addr, addressLife)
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
	addresses := lastAddresses(addr, dial.Rest)
	if addresses == nil { // the name has just made room for another
		return false
	}
	to := addresses[(slices.Index(addresses, from)+1)%len(addresses)]
	c.set(addr, to)
	return to != from
}
