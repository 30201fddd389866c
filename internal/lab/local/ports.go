package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"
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
)

// ports reserves loopback ports, for TCP and UDP at once. It holds another UDP
// port as each one's lock: every harness on the machine respects it, it stays held
// while the port's owner is down, and the kernel releases it when the harness dies.
type ports struct {
	locks []net.PacketConn
}

// claim reserves addr, which must be free.
func (p *ports) claim(addr string) error {
	at, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return err
	}
	lock, err := net.ListenUDP("udp", &net.UDPAddr{IP: at.IP, Port: firstLock + at.Port%lockCount})
	if err != nil {
		return fmt.Errorf("%s is reserved by another local cluster: %w", addr, err)
	}
	if err := probe(addr); err != nil {
		return errors.Join(err, lock.Close())
	}
	p.locks = append(p.locks, lock)
	return nil
}

// probe fails if anything listens at addr.
func probe(addr string) error {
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
		if err = p.claim(addr); err == nil {
			return addr, nil
		}
	}
	return "", fmt.Errorf("no free loopback port in %d tries: %w", portTries, err)
}

func (p *ports) release() {
	for _, lock := range p.locks {
		_ = lock.Close() // nothing was written to it
	}
	p.locks = nil
}
