//go:build !linux

package client

import (
	"errors"
	"net"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
)

// readPause follows a read that fails although the socket is open.
const readPause = 10 * time.Millisecond

func openSocket(receive func(datagram []byte), _ bool) (PacketConn, error) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	go func() {
		for buf := make([]byte, seal.MaxDatagram); ; {
			switch n, err := socket.Read(buf); {
			case err == nil:
				receive(buf[:n])
			case errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(readPause)
			}
		}
	}()
	return socket, nil
}
