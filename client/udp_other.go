//go:build !linux

package client

import "net"

func openSocket(receive func(datagram []byte)) (datagramSocket, error) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	go readDatagrams(socket, receive)
	return socket, nil
}
