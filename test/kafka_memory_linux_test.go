package test

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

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
	if grown := c.Edges[0].Usage().PeakMemory - before; grown > connections*kafka.MaxRequest/2 {
		t.Errorf("the edge has grown by %d MiB", grown>>20)
	}
	// Another credential's large request is still answered.
	peer, request := c.kafkaPeer("other"), kmsg.NewPtrMetadataRequest()
	for i := range 1000 {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: new(fmt.Sprint("no-such-topic-", i))})
	}
	if answer, _ := askKafka(peer, request, func(*kmsg.MetadataResponse) kafka.Code { return 0 }); len(answer.Topics) != len(request.Topics) {
		t.Errorf("a large request is answered for %d topics", len(answer.Topics))
	}
}
