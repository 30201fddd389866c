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

// One goroutine serves a set, at about 3 µs a datagram, so a process has one for every
// processorsPerSet processors.
const processorsPerSet = 8

var (
	pollSets = make([]pollSet, max(1, runtime.GOMAXPROCS(0)/processorsPerSet))
	opened   atomic.Uint32
)

type polledSocket struct {
	*descriptor.Socket
	set     *pollSet
	receive func(datagram []byte)
}

func openSocket(_ string, receive func(datagram []byte)) (PacketConn, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	s := &polledSocket{set: &pollSets[opened.Add(1)%uint32(len(pollSets))], receive: receive}
	if s.Socket, err = descriptor.Take(conn); err != nil {
		return nil, err
	}
	if err := s.watch(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *polledSocket) watch() error {
	s.set.Lock()
	defer s.set.Unlock()
	if s.set.poller == nil {
		poller, err := descriptor.NewPoller[func()](128)
		if err != nil {
			return err
		}
		// Each socket that has input gets a goroutine, since a client's callbacks may take long.
		if s.set.stop, err = poller.Await(func(e descriptor.Event[func()]) { go e.Owner() }); err != nil {
			poller.Close()
			return err
		}
		s.set.poller = poller
	}
	return s.set.poller.Watch(s.Socket, unix.EPOLLIN|unix.EPOLLET, s.drain)
}

func (s *polledSocket) Close() error {
	s.set.Lock()
	defer s.set.Unlock()
	if p := s.set.poller; p != nil && p.Forget(s.Socket) == 0 {
		s.set.stop()
		p.Close()
		s.set.poller = nil
	}
	return s.Socket.Close()
}

var datagramBuffers = sync.Pool{New: func() any { return new([seal.MaxDatagram]byte) }}

// drain reads until the socket is empty.
func (s *polledSocket) drain() {
	buf := datagramBuffers.Get().(*[seal.MaxDatagram]byte)
	defer datagramBuffers.Put(buf)
	for size, err := s.Receive(buf[:]); err == nil; size, err = s.Receive(buf[:]) {
		s.receive(buf[:size])
	}
}
