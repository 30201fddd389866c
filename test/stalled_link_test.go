package test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A client that does not read, and has a small buffer, stands in for a link that has stalled.
func TestAConnectionIsResetIfACommandExpiresBeforeItHasArrived(t *testing.T) {
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1}, "valve")
	codec := mqttclient.Codec{Version: mqtt.V311}
	dialer := net.Dialer{KeepAlive: time.Second, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) })
	}}
	command := lasting(8*time.Second, shed("open", "valve"))
	command.Payload = make([]byte, 100_000)
	c.order(command)
	var conns []*tls.Conn
	for address, request := range map[string]string{
		c.Config.MQTTAddresses()[0]:  string(codec.Connect("valve", false, 0)) + string(codec.Subscribe(1, 1, "commands/valve/#")),
		c.Config.HTTPSAddresses()[0]: "GET /v1/records?prefix=commands/valve/ HTTP/1.1\r\nHost: edge\r\nConnection: close\r\n\r\n",
	} {
		config := c.credentials["valve"].ClientTLS(pki.RoleEdge)
		config.NextProtos = nil
		conn, err := tls.DialWithDialer(&dialer, "tcp", address, config)
		c.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, request)
		c.must(err)
		conns = append(conns, conn)
	}
	c.awaitFates("open", 0, 0, 0, 0, 1)
	for _, conn := range conns {
		raw, err := conn.NetConn().(*net.TCPConn).SyscallConn()
		c.must(err)
		c.eventually("the connection is reset", func() error {
			var code int
			c.must(raw.Control(func(fd uintptr) { code, err = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_ERROR) }))
			if c.must(err); syscall.Errno(code) != syscall.ECONNRESET {
				return fmt.Errorf("%v can still deliver the command", conn.RemoteAddr())
			}
			return nil
		})
	}
}
