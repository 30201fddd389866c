package kafkadoor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/proto/kafka"
)

// This file recognizes the clients that the usual answers at a loss would not serve.

// markedFetch is the newest version of Fetch that kafka-python is offered from 2.2 on. That client names itself only
// on its first connection, and then uses those versions at every edge. No release of Kafka ends at this one, so it is a mark.
const markedFetch = 9

const kafkaPython = "kafka-python"

// isNewPython reports whether a name such as kafka-python-2.3.0, which is also its default id, is of release 2.2 or later.
func isNewPython(name string) bool {
	var major, minor int
	_, err := fmt.Sscanf(name, kafkaPython+"-%d.%d", &major, &minor)
	return err == nil && (major > 2 || major == 2 && minor >= 2)
}

func (c *conn) apiVersions(m *kmsg.ApiVersionsRequest) *kmsg.ApiVersionsResponse {
	name := m.ClientSoftwareName
	c.java, c.sarama, c.negotiated = name == "apache-kafka-java", name == "sarama", name != kafkaPython
	r := kmsg.NewPtrApiVersionsResponse()
	r.ApiKeys = slices.Clone(kafka.Versions)
	for i, v := range r.ApiKeys {
		if v.ApiKey == kmsg.Fetch.Int16() && isNewPython(name+"-"+m.ClientSoftwareVersion) {
			r.ApiKeys[i].MaxVersion = markedFetch
		}
	}
	return r
}

// mayDropRecordsAtErrors reports whether the client may be kafka-python before 2.2, and have records of other partitions.
// When that raises an error, it drops those that it has just taken, even from an earlier response or another edge's.
// It asks for no versions on a connection that fetches. Nor does an older Sarama, but that gives 0 for the log's start.
func (f *fetch) mayDropRecordsAtErrors() bool {
	if m := f.request; f.negotiated || m.Version == markedFetch || m.Version > 10 || isNewPython(f.clientID) {
		return false
	}
	for _, t := range f.request.Topics {
		if len(t.Partitions) > 0 && t.Partitions[0].LogStartOffset != -1 {
			return false
		}
	}
	topics := f.topics()
	return len(topics) != 1 || int(topics[0].Shares)*len(f.door.groups.Now().Set) > 1
}

// isKafkaGo reports whether a request is that client's. Its reader asks in version 1, and before it asks for the versions.
// So does old kafka-python, and under ids of their own only their TLS tells the two apart.
func (c *conn) isKafkaGo(m *kmsg.ListOffsetsRequest) bool {
	return isKafkaGoID(c.clientID) || c.goTLS && !c.negotiated && m.Version == 1 && !strings.HasPrefix(c.clientID, kafkaPython)
}

// isKafkaGoID reports whether an id is that client's default, which is PROGRAM@HOST and this suffix.
func isKafkaGoID(id string) bool { return strings.HasSuffix(id, " (github.com/segmentio/kafka-go)") }

// lastingID returns the part of a client id that is the same in each run. A job in a container has a new host each time.
func lastingID(id string) string {
	if isKafkaGoID(id) {
		id, _, _ = strings.Cut(id, "@")
	}
	return id
}

// lowerForKafkaGo makes each earliest offset 0. That client moves a lower offset up to it without a fetch, so nobody
// would learn of the loss. It fetches on the connection that asked, where 0 then stands for the true answer.
func (c *conn) lowerForKafkaGo(m *kmsg.ListOffsetsRequest, r *kmsg.ListOffsetsResponse) {
	for i, t := range m.Topics {
		for j, asked := range t.Partitions {
			found := &r.Topics[i].Partitions[j]
			if p, code := c.partition(t.Topic, asked.Partition); code == 0 && found.ErrorCode == 0 && asked.Timestamp == earliest {
				c.earliest[p], found.Offset = found.Offset, 0
			}
		}
	}
}
