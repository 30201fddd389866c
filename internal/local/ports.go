package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports come from below every common system's ephemeral range, so that no
// outgoing connection takes the port of a process that is being restarted.
const (
	firstPort = 10000
	lastPort  = 32767
	portTries = 1000
)

// ports reserves loopback TCP ports. It holds the UDP port of the same number
// as a lock: every harness on the machine respects it, it stays held while the
// TCP port's owner is down, and the kernel releases it when the harness dies.
type ports struct {
	locks []net.PacketConn
}

// claim reserves addr, which must be free.
func (p *ports) claim(addr string) error {
	lock, err := net.ListenPacket("udp", addr)
	if err != nil {
		return fmt.Errorf("%s is reserved by another local cluster: %w", addr, err)
	}
	probe, err := net.Listen("tcp", addr)
	if err == nil {
		err = probe.Close()
	}
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	p.locks = append(p.locks, lock)
	return nil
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
