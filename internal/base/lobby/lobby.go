// Package lobby bounds the connections that a listener keeps for parties it
// does not trust, so that they cannot use up the process's files.
package lobby

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
)

const (
	// A lobby has a fileShare of the open-file limit, and at most maxPlaces.
	fileShare = 16
	maxPlaces = 256
)

// Files returns how many files the process may have open.
func Files() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, 1<<24))
}

// A Lobby holds a bounded number of connections. When it is full, a newcomer
// displaces the oldest connection of the host that has the most. So nobody is
// ever kept out, and a crowd from one host displaces only itself.
type Lobby struct {
	places int

	mu      sync.Mutex
	guests  []guest // oldest first
	perHost map[netip.Addr]int
}

type guest struct {
	conn net.Conn
	host netip.Addr
}

// New returns a lobby whose size suits the open-file limit.
func New() *Lobby { return withPlaces(max(1, min(Files()/fileShare, maxPlaces))) }

func withPlaces(places int) *Lobby {
	return &Lobby{places: places, perHost: make(map[netip.Addr]int)}
}

// Enter makes c the newest connection, and closes the one that it displaces.
func (l *Lobby) Enter(c net.Conn) {
	var host netip.Addr
	if tcp, ok := c.RemoteAddr().(*net.TCPAddr); ok {
		host = tcp.AddrPort().Addr()
	}
	var displaced net.Conn
	l.mu.Lock()
	l.remove(c)
	l.guests = append(l.guests, guest{c, host})
	l.perHost[host]++
	if len(l.guests) > l.places {
		// Of several that are equal, MaxFunc returns the first.
		displaced = slices.MaxFunc(l.guests, func(a, b guest) int { return l.perHost[a.host] - l.perHost[b.host] }).conn
		l.remove(displaced)
	}
	l.mu.Unlock()
	if displaced != nil {
		_ = displaced.Close()
	}
}

// Leave frees c's place, if it has one.
func (l *Lobby) Leave(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(c)
}

func (l *Lobby) remove(c net.Conn) {
	i := slices.IndexFunc(l.guests, func(g guest) bool { return g.conn == c })
	if i < 0 {
		return
	}
	host := l.guests[i].host
	l.perHost[host]--
	if l.perHost[host] == 0 {
		delete(l.perHost, host)
	}
	l.guests = slices.Delete(l.guests, i, i+1)
}
