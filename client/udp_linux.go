package client

import (
	"errors"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/proto/seal"
)

// polling watches the UDP sockets of all the process's clients, for input only.
// Go's own poller would also wake a thread for each datagram sent, and needs a
// goroutine and a buffer for each socket. It runs while any socket is open.
var polling struct {
	sync.Mutex
	poller *descriptor.Poller[func()]
	stop   func()
}

type polledSocket struct {
	*descriptor.Socket
	receive func(datagram []byte)
}

func openSocket(_ string, receive func(datagram []byte)) (PacketConn, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	s := &polledSocket{receive: receive}
	if s.Socket, err = descriptor.Take(conn); err != nil {
		return nil, err
	}
	if err := s.watch(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *polledSocket) watch() error {
	polling.Lock()
	defer polling.Unlock()
	if polling.poller == nil {
		poller, err := descriptor.NewPoller[func()](128)
		if err != nil {
			return err
		}
		// Each socket that has input gets a goroutine, since a client's callbacks may take long.
		if polling.stop, err = poller.Await(func(e descriptor.Event[func()]) { go e.Owner() }); err != nil {
			poller.Close()
			return err
		}
		polling.poller = poller
	}
	return polling.poller.Watch(s.Socket, unix.EPOLLIN|unix.EPOLLET, s.drain)
}

func (s *polledSocket) Close() error {
	polling.Lock()
	defer polling.Unlock()
	if p := polling.poller; p != nil && p.Forget(s.Socket) == 0 {
		polling.stop()
		p.Close()
		polling.poller = nil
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
