package httpsdoor

import (
	"crypto/tls"
	"net"

	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/proto/question"
)

// A sideConn came to the binary port with question.Protocol. It hides its
// TLS from net/http, which would close a connection of a protocol that it does not know.
type sideConn struct{ net.Conn }

var sidePaths = []string{question.LastPath, question.TimePath, question.SettledPath}

// AdmitForLast serves such a connection, which may make only the calls of sidePaths.
func (d *Door) AdmitForLast(conn *tls.Conn, socket *accept.Socket) {
	if shaken := d.shaken.Load(); shaken != nil {
		shaken.offer(sideConn{conn}, socket, d.Groups.Now().Heard())
	} else {
		_ = socket.Close() // the edge is starting
	}
}
