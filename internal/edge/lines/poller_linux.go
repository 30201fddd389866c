package lines

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
)

type socket = *descriptor.Socket

func takeSocket(tcp *net.TCPConn) (socket, error) { return descriptor.Take(tcp) }

// A poller reads every line on one goroutine.
type poller struct {
	sockets *descriptor.Poller[*Line]
	stop    func()
}

func (p *poller) start() (err error) {
	if p.sockets, err = descriptor.NewPoller[*Line](1024); err != nil {
		return err
	}
	buffer := make([]byte, readSize)
	stop, err := p.sockets.Await(func(e descriptor.Event[*Line]) {
		n, err := e.Owner.socket.Receive(buffer)
		if !errors.Is(err, unix.EAGAIN) && (n <= 0 || !e.Owner.take(buffer[:n])) {
			e.Owner.end()
		}
	})
	p.stop = func() { stop(); p.sockets.Close() }
	return err
}

func (p *poller) add(l *Line) error { return p.sockets.Watch(l.socket, unix.EPOLLIN, l) }

func (p *poller) remove(l *Line) { p.sockets.Forget(l.socket) }
