package client

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/proto/seal"
)

// A pollSet watches the UDP sockets of some of the process's clients, for input only.
// Go's own poller would also wake a thread for each datagram sent, and needs a
// goroutine and a buffer for each socket. It runs while any of its sockets is open.
type pollSet struct {
	sync.Mutex
	poller *descriptor.Poller[func()]
	stop   func()
}

// One goroutine serves a set, at about 10 µs a datagram, so a process has one for every
// processorsPerSet processors.
const processorsPerSet = 4

var (
	pollSets = make([]pollSet, max(1, runtime.GOMAXPROCS(0)/processorsPerSet))
	opened   atomic.Uint32
)

type polledSocket struct {
	*descriptor.Socket
	set     *pollSet
	receive func(datagram []byte)
}

// openSocket is told whether receive is prompt: it never waits, and calls nothing of the program's.
func openSocket(receive func(datagram []byte), prompt bool) (PacketConn, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	s := &polledSocket{set: &pollSets[opened.Add(1)%uint32(len(pollSets))], receive: receive}
	if s.Socket, err = descriptor.Take(conn); err != nil {
		return nil, err
	}
	if err := s.watch(prompt); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *polledSocket) watch(prompt bool) error {
	s.set.Lock()
	defer s.set.Unlock()
	if s.set.poller == nil {
		poller, err := descriptor.NewPoller[func()](128)
		if err != nil {
			return err
		}
		if s.set.stop, err = poller.Await(func(e descriptor.Event[func()]) { e.Owner() }); err != nil {
			poller.Close()
			return err
		}
		s.set.poller = poller
	}
	if prompt { // it is reported again if more than one datagram has come
		return s.set.poller.Watch(s.Socket, unix.EPOLLIN, func() { s.receiveOne() })
	}
	return s.set.poller.Watch(s.Socket, unix.EPOLLIN|unix.EPOLLET, func() {
		go func() {
			for s.receiveOne() {
			}
		}()
	})
}

func (s *polledSocket) Close() error {
	s.set.Lock()
	p, stop := s.set.poller, s.set.stop
	last := p != nil && p.Forget(s.Socket) == 0
	if last {
		s.set.poller = nil
	}
	s.set.Unlock()
	if last {
		stop() // it waits for the poller's goroutine, which may want the lock
		p.Close()
	}
	return s.Socket.Close()
}

var datagramBuffers = sync.Pool{New: func() any { return new([seal.MaxDatagram]byte) }}

// receiveOne reports whether there was a datagram.
func (s *polledSocket) receiveOne() bool {
	buf := datagramBuffers.Get().(*[seal.MaxDatagram]byte)
	defer datagramBuffers.Put(buf)
	size, err := s.Receive(buf[:])
	if err == nil {
		s.receive(buf[:size])
	}
	return err == nil
}
