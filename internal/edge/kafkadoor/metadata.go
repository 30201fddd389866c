package kafkadoor

import (
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A partition is one share of a topic in one group. They are numbered group by group, so a split only adds numbers.
type partition struct {
	source
	share uint16
}

// A source is a topic in one group. One request to the log can be about all its partitions.
type source struct {
	topic wire.KafkaTopic
	group int
}

// topic returns one that the client has asked for, and may read.
func (c *conn) topic(name string) (wire.KafkaTopic, kafka.Code) {
	t, code := c.findTopic(name)
	if code == kafka.TopicAuthorizationFailed {
		c.refused(name, "the credential has no right to read this Kafka topic")
	} else if code != 0 {
		c.refused(name, "the cluster has no Kafka topic of this name")
	}
	return t, code
}

func (c *conn) findTopic(name string) (wire.KafkaTopic, kafka.Code) {
	t, known := c.door.latest.Load().topic(name)
	if !known {
		c.refresh() // it may just have been added
		t, known = c.door.latest.Load().topic(name)
	}
	switch {
	case c.identity.Role == edge.Gateway || known && !c.door.groups.Now().Set[0].Hub.Core.MayRead(&c.identity, []byte(t.Prefix)):
		return t, kafka.TopicAuthorizationFailed
	case !known:
		return t, kafka.UnknownTopicOrPartition
	}
	return t, 0
}

// topics lists those that the client may read.
func (c *conn) topics() []wire.KafkaTopic {
	return slices.DeleteFunc(slices.Clone(c.door.latest.Load().topics), func(t wire.KafkaTopic) bool {
		_, code := c.findTopic(t.Name)
		return code != 0
	})
}

func (c *conn) partition(name string, number int32) (partition, kafka.Code) {
	t, code := c.topic(name)
	if code != 0 {
		return partition{}, code
	}
	if number < 0 || int(number) >= int(t.Shares)*len(c.door.groups.Now().Set) {
		return partition{}, kafka.UnknownTopicOrPartition
	}
	return partition{source{t, int(number) / int(t.Shares)}, uint16(int(number) % int(t.Shares))}, 0
}

// partitionToRead is partition for a request that a client sends to the leader.
func (c *conn) partitionToRead(name string, number int32) (partition, kafka.Code) {
	p, code := c.partition(name, number)
	if code == 0 && c.door.hasHandedOver(p.group) {
		code = kafka.NotLeaderOrFollower
	}
	return p, code
}

func (c *conn) metadata(m *kmsg.MetadataRequest) *kmsg.MetadataResponse {
	var names []string
	for _, t := range m.Topics {
		names = append(names, *t.Topic) // it can be null only from version 10 on
	}
	if m.Topics == nil || m.Version == 0 && len(m.Topics) == 0 {
		c.refresh()
		for _, t := range c.topics() {
			names = append(names, t.Name)
		}
	}
	slices.Sort(names)

	catalog := c.door.latest.Load()
	r := &kmsg.MetadataResponse{ClusterID: &c.door.cluster, ControllerID: catalog.doorOf(0).Edge}
	for _, d := range catalog.brokers(c.java) {
		r.Brokers = append(r.Brokers, kmsg.MetadataResponseBroker{NodeID: d.Edge, Host: d.Host, Port: int32(d.Port)})
	}
	for _, name := range slices.Compact(names) {
		t, code := c.topic(name)
		shown := kmsg.MetadataResponseTopic{Topic: &name, ErrorCode: code}
		for group := 0; code == 0 && group < len(c.door.groups.Now().Set); group++ {
			// The shares of a group go to one edge, so that one entry in the log notes a fetch of them all.
			leader := []int32{catalog.doorOf(1<<group, c.identity.Name, name, strconv.Itoa(group)).Edge}
			for range t.Shares {
				shown.Partitions = append(shown.Partitions, kmsg.MetadataResponseTopicPartition{
					Partition: int32(len(shown.Partitions)), Leader: leader[0], LeaderEpoch: -1, Replicas: leader, ISR: leader,
				})
			}
		}
		r.Topics = append(r.Topics, shown)
	}
	return r
}
