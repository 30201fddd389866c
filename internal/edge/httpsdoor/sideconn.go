package httpsdoor

import (
	"crypto/tls"
	"net"

	"corvale.example/harrowgate/internal/edge/accept"
)

// A sideConn came to the binary port with question.Protocol. It hides its
// TLS from net/http, which would close a connection of a protocol that it does not know.
type sideConn struct{ net.Conn }

// AdmitForLast serves such a connection, which may make only the call of question.LastPath.
func (d *Door) AdmitForLast(conn *tls.Conn, socket *accept.Socket) {
	if shaken := d.shaken.Load(); shaken != nil {
		shaken.offer(sideConn{conn}, socket, d.Groups.Now().Heard())
	} else {
		_ = socket.Close() // the edge is starting
	}
}
