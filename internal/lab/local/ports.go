package local

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

// Ports come from below every common system's ephemeral range, so that no
// outgoing connection takes the port of a process that is being restarted.
const (
	firstPort = 10000
	lastPort  = 21383
	// The rest of that range serves as locks.
	firstLock = lastPort + 1
	lockCount = lastPort + 1 - firstPort
	portTries = 1000

	reclaimWait = 500 * time.Millisecond
	bookingLife = 2 * time.Minute
)

// ports reserves loopback ports, for TCP and UDP at once. It holds another UDP
// port as each one's lock: every harness on the machine respects it, it stays held
// while the port's owner is down, and the kernel releases it when the harness dies.
type ports struct {
	locks []io.Closer
}

// lockOf returns the address that stands for addr: over UDP while its cluster is
// open, and over TCP while it is set aside.
func lockOf(addr string) (netip.AddrPort, error) {
	at, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(at.AddrPort().Addr().Unmap(), uint16(firstLock+at.Port%lockCount)), nil
}

// SetAside keeps an open cluster's ports from being given to any new cluster until
// release is called, so that it can be closed and then opened again, by any process.
func SetAside(cluster config.Cluster) (release func(), err error) {
	var p ports
	all := addresses(cluster.Replicas, cluster.Edges)
	for _, addr := range defaults(cluster.Edges...) {
		all = append(all, &addr)
	}
	for _, addr := range all {
		if *addr == "" {
			continue
		}
		if err := p.setAside(*addr); err != nil {
			p.release()
			return nil, fmt.Errorf("set %s aside: %w", *addr, err)
		}
	}
	return p.release, nil
}

func (p *ports) setAside(addr string) error {
	at, err := lockOf(addr)
	if err != nil {
		return err
	}
	mark, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(at))
	if err == nil {
		p.locks = append(p.locks, mark)
	}
	return err
}

// bookingOf returns the file whose date says when addr was last booked.
func bookingOf(addr string) string {
	dir, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	_, port, _ := net.SplitHostPort(addr)
	return filepath.Join(dir, "harrowgate", "ports", port)
}

// book keeps a reserved address from this user's new clusters for bookingLife, though this process
// exits. It is for a command that chooses the address of a node that another process will start.
func book(addr string) {
	// Without a booking the address is still free, only less sure to stay so.
	if file := bookingOf(addr); file != "" && os.MkdirAll(filepath.Dir(file), 0o700) == nil {
		_ = os.WriteFile(file, nil, 0o600)
	}
}

func checkUnbooked(addr string) error {
	if info, err := os.Stat(bookingOf(addr)); err == nil && time.Since(info.ModTime()).Abs() < bookingLife {
		return fmt.Errorf("%s is booked for a node that has yet to start", addr)
	}
	return nil
}

// claimNew is claim for an address that nobody has booked or set aside. It asks by
// dialling, since a trial bind could get in the way of the address's owner.
func (p *ports) claimNew(addr string) error {
	at, err := lockOf(addr)
	if err := errors.Join(err, checkUnbooked(addr)); err != nil {
		return err
	}
	if mark, err := net.DialTimeout("tcp", at.String(), reclaimWait); err == nil {
		return errors.Join(fmt.Errorf("%s is set aside for another local cluster", addr), mark.Close())
	}
	if err := p.claim(addr); err != nil {
		return err
	}
	// Another process may have reserved, booked and released it since the first check.
	if err := checkUnbooked(addr); err != nil {
		return errors.Join(err, p.locks[len(p.locks)-1].Close())
	}
	return nil
}

// claim reserves addr, which must be free.
func (p *ports) claim(addr string) error {
	at, err := lockOf(addr)
	if err != nil {
		return err
	}
	lock, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
	if err != nil {
		return fmt.Errorf("%s is reserved by another local cluster: %w", addr, err)
	}
	if err := probe(addr); err != nil {
		return errors.Join(err, lock.Close())
	}
	p.locks = append(p.locks, lock)
	return nil
}

// tryPidfds has package os find out whether it can use pidfds. It does that once, with a child that it forks without syscall.ForkLock.
var tryPidfds = sync.OnceFunc(func() {
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		_ = self.Release()
	}
})

// probe fails if anything listens at addr.
func probe(addr string) error {
	tryPidfds()
	// A child that was forked meanwhile would hold the port until its exec, and keep the node from it.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	udp, err := net.ListenPacket("udp", addr)
	if err == nil {
		err = udp.Close()
	}
	return errors.Join(err, tcp.Close())
}

// reclaim is claim for an address that may have been released a moment ago. A
// child that was being started then holds a copy of the lock until its exec.
func (p *ports) reclaim(addr string) error {
	err := p.claim(addr)
	for end := time.Now().Add(reclaimWait); err != nil && time.Now().Before(end); err = p.claim(addr) {
		time.Sleep(pollEvery)
	}
	return err
}

// next reserves a free address.
func (p *ports) next() (string, error) {
	var err error
	for range portTries {
		addr := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(lastPort-firstPort+1))
		if err = p.claimNew(addr); err == nil {
			return addr, nil
		}
	}
	return "", fmt.Errorf("no free loopback port in %d tries: %w", portTries, err)
}

// defaults returns the addresses that edges have without naming them, which follow from their binary ports.
func defaults(edges ...config.EdgeAddresses) (all []string) {
	for _, e := range edges {
		all = append(all, e.MQTTAddress(), e.KafkaAddress())
	}
	return all
}

// addDefaults reserves those of an edge. It moves the binary port until it can.
func (p *ports) addDefaults(edge *config.EdgeAddresses) (err error) {
	for slices.ContainsFunc(defaults(*edge), func(addr string) bool { return addr == "" || p.claimNew(addr) != nil }) {
		if edge.Binary, err = p.next(); err != nil {
			return err
		}
	}
	return nil
}

func (p *ports) release() {
	for _, lock := range p.locks {
		_ = lock.Close() // nothing was written to it
	}
	p.locks = nil
}
