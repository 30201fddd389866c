package lines

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/base/procs"
)

type socket = *descriptor.Socket

func takeSocket(tcp *net.TCPConn) (socket, error) { return descriptor.Take(tcp) }

// A poller reads the lines on a goroutine for every two processors. A line's serial decides which.
type poller struct {
	sets  []*descriptor.Poller[*Line]
	stops []func()
}

func (p *poller) start() (err error) {
	for err == nil && len(p.sets) < (procs.Most()+1)/2 {
		err = p.addSet()
	}
	if err != nil {
		p.stop()
	}
	return err
}

func (p *poller) addSet() error {
	set, err := descriptor.NewPoller[*Line](1024)
	if err != nil {
		return err
	}
	buffer := make([]byte, readSize)
	stop, err := set.Await(func(e descriptor.Event[*Line]) {
		n, err := e.Owner.socket.Receive(buffer)
		if !errors.Is(err, unix.EAGAIN) && (n <= 0 || !e.Owner.take(buffer[:n])) {
			e.Owner.end()
		}
	})
	if err != nil {
		set.Close()
		return err
	}
	p.sets, p.stops = append(p.sets, set), append(p.stops, stop)
	return nil
}

func (p *poller) stop() {
	for i, set := range p.sets {
		p.stops[i]()
		set.Close()
	}
}

func (p *poller) setOf(l *Line) *descriptor.Poller[*Line] { return p.sets[int(l.serial)%len(p.sets)] }

func (p *poller) add(l *Line) error { return p.setOf(l).Watch(l.socket, unix.EPOLLIN, l) }

func (p *poller) remove(l *Line) { p.setOf(l).Forget(l.socket) }
