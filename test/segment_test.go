package test

import (
	"net"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestAStockClientsPacketsFitEveryPath(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.checkSegmentSize(t, strings.TrimPrefix(c.HTTP()[0], "https://"))
	c.checkSegmentSize(t, c.Config.MQTTAddresses()[0])
}

func (c *cluster) checkSegmentSize(t *testing.T, address string) {
	conn, err := net.Dial("tcp", address)
	c.must(err)
	defer func() { _ = conn.Close() }()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	c.must(err)
	c.must(raw.Control(func(fd uintptr) {
		const headers = 40 + 20 // of IPv6 and TCP
		if size, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG); err != nil || size+headers > 1280 {
			t.Errorf("a client of %s may send segments of %d bytes, %v", address, size, err)
		}
	}))
}
