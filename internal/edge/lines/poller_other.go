//go:build !linux

package lines

import (
	"net"
	"sync"
	"time"
)

type socket struct{ *net.TCPConn }

func takeSocket(tcp *net.TCPConn) (socket, error) { return socket{tcp}, nil }

// Send waits only for a moment.
func (s socket) Send(b []byte) (int, error) {
	_ = s.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)) // if it fails, so does the write
	return s.Write(b)
}

// A poller without epoll has a goroutine for each line.
type poller struct{ readers sync.WaitGroup }

func (*poller) start() error { return nil }

func (p *poller) stop() { p.readers.Wait() }

func (p *poller) add(l *Line) error {
	p.readers.Go(func() {
		defer l.end()
		for buffer := make([]byte, readSize); ; {
			if n, err := l.socket.Read(buffer); err != nil || !l.take(buffer[:n]) {
				return
			}
		}
	})
	return nil
}

func (*poller) remove(*Line) {}
