package edgeserver

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/question"
)

func TestAnEdgeStopsInOrderWithAnHTTPConnectionAtItsBinaryPort(t *testing.T) {
	var conn *tls.Conn
	t.Cleanup(func() { // after the edge has stopped
		requireClosed(t, conn)
		_ = conn.Close()
	})
	e := startEdge(t)
	config := e.credential("reader", pki.RoleConsumer).ClientTLS(pki.RoleEdge)
	config.NextProtos = []string{question.Protocol}
	conn = must(tls.Dial("tcp", e.binary, config))
	must(io.WriteString(conn, "GET /none HTTP/1.1\r\nHost: edge\r\n\r\n"))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if must(io.ReadAll(response.Body)); response.Close {
		t.Fatal("the edge does not keep the connection open")
	}
}
