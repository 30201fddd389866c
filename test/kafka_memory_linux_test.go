package test

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/pki"
)

// One credential's requests that are still arriving may take 8 MiB.
func TestOneConsumersUnfinishedKafkaRequestsDoNotFillAnEdge(t *testing.T) {
	slow.Skip(t)
	const connections = 200
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	config, before := c.issue("reader", pki.RoleConsumer).ClientTLS(pki.RoleEdge), c.Edges[0].Usage().PeakMemory
	config.NextProtos = nil
	allButOneByte := append(binary.BigEndian.AppendUint32(nil, kafka.MaxRequest), make([]byte, kafka.MaxRequest-1)...)
	for range connections {
		conn, err := tls.Dial("tcp", c.Config.KafkaAddresses()[0], config)
		if err != nil {
			break // a refusal would be right
		}
		defer conn.NetConn().Close()
		_ = conn.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		_, _ = conn.Write(allButOneByte) // and so would a stall
	}
	var shown error
	if grown := c.Edges[0].Usage().PeakMemory - before; grown > connections*kafka.MaxRequest/2 {
		shown = fmt.Errorf("the edge has grown by %d MiB", grown>>20)
	}
	knownbug.Allow(t, shown)
}
