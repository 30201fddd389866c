package test

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// servers returns the edges that lead a partition and coordinate the consumer group "billing", as one edge tells it.
func (p *kafkaPeer) servers(edge, partition int) (leader, coordinator int32) {
	p.t.Helper()
	for p.edge != edge {
		p.nextEdge()
	}
	m := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("meters")}}}
	metadata, _ := askKafka(p, m, func(r *kmsg.MetadataResponse) kafka.Code { return r.Topics[0].ErrorCode })
	found, _ := askKafka(p, &kmsg.FindCoordinatorRequest{CoordinatorKey: "billing"}, func(r *kmsg.FindCoordinatorResponse) kafka.Code { return r.ErrorCode })
	return metadata.Topics[0].Partitions[partition].Leader, found.NodeID
}

// checkFetch makes one fetch on the open connection, and returns an error unless it gets this code.
func (p *kafkaPeer) checkFetch(partition int32, want kafka.Code) error {
	m := &kmsg.FetchRequest{ReplicaID: -1, SessionEpoch: -1}
	m.Topics = []kmsg.FetchRequestTopic{{Topic: "meters", Partitions: []kmsg.FetchRequestTopicPartition{{Partition: partition}}}}
	r, err := p.exchange(m)
	if err != nil {
		return err
	}
	if code := r.(*kmsg.FetchResponse).Topics[0].Partitions[0].ErrorCode; code != want {
		return fmt.Errorf("a fetch got the code %d, not %d", code, want)
	}
	return nil
}

// The Java client would otherwise know only one edge, and stop for as long as that one is down next.
// Sarama and franz-go would wait for an absent edge whenever they start.
func TestOnlyKafkasJavaClientIsToldOfAnEdgeThatIsDown(t *testing.T) {
	slow.Skip(t)
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2})
	c.addKafkaTopic(1)
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	dead, _ := p.servers(0, 0)
	c.must(c.Edges[dead].Kill())
	c.eventually("the other edge leads", func() error {
		if leader, _ := p.servers(int(1-dead), 0); leader == dead {
			return fmt.Errorf("edge %d does", leader)
		}
		return nil
	})
	metadata, _ := askKafka(p, new(kmsg.MetadataRequest), func(*kmsg.MetadataResponse) kafka.Code { return 0 })
	p.expect("the number of brokers for any other client", len(metadata.Brokers), 1)
	askKafka(p, &kmsg.ApiVersionsRequest{ClientSoftwareName: "apache-kafka-java"}, func(*kmsg.ApiVersionsResponse) kafka.Code { return 0 })
	metadata, _ = askKafka(p, new(kmsg.MetadataRequest), func(*kmsg.MetadataResponse) kafka.Code { return 0 })
	p.expect("the number for the Java client", len(metadata.Brokers), 2)
}

func TestAnEdgeThatIsCutOffFromOneGroupHandsOverItsKafkaClients(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 2, Faults: true})
	c.addKafkaTopic(1)
	p := c.kafkaPeer("billing").awaitTopic(0, 2)
	awaitServers := func(what string, check func(leader, coordinator int32) bool) {
		t.Helper()
		c.eventually(what, func() error {
			for edge := range c.Edges {
				if leader, coordinator := p.servers(edge, 1); !check(leader, coordinator) {
					return fmt.Errorf("edge %d names %d as the leader, and %d as the coordinator", edge, leader, coordinator)
				}
			}
			return nil
		})
	}
	for cut, edge := range c.Edges { // one of them has each job
		c.must(edge.CutOffFrom(c.Group(1)...))
		awaitServers("the other edge has both jobs", func(leader, coordinator int32) bool { return int(leader) != cut && int(coordinator) != cut })
		c.eventually("a fetch at the edge that is cut off is sent elsewhere", func() error {
			p.servers(cut, 1)
			return p.checkFetch(1, kafka.NotLeaderOrFollower)
		})
		c.must(edge.CutOffFrom())
	}
}

func TestStockKafkaGroupsThatJoinWhileOneGroupIsDownReadTheOthers(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	c.kafkaPeer("witness").awaitTopic(0, 2)
	a := &kafkaAudience{cluster: c, groups: stockConsumers(c)}
	a.write(fmt.Sprint("meter", wire.GroupSuffix, 0), "meters/1", "reachable")
	c.publish(c.client(fmt.Sprint("meter", wire.GroupSuffix, 1), 1), "meters/2", "withheld")
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	a.join()
	a.await()
	c.must(local.Each(c.Group(1), (*local.Replica).Start))
	a.want = append(a.want, "withheld")
	a.await()
}

// The Java client commits before it rejoins, and repeats that for five minutes if the error is one that may pass.
func TestAKafkaMemberNeedNotCommitToAGroupThatIsDownBeforeItRejoins(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	p := c.kafkaPeer(fmt.Sprint("billing", wire.GroupSuffix, 0)).awaitTopic(0, 2)
	offset := p.committed("billing", 1)
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	join := kmsg.JoinGroupRequest{
		Group: "billing", SessionTimeoutMillis: 300_000, RebalanceTimeoutMillis: 300_000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
	}
	member, _ := askKafka(p, &join, func(r *kmsg.JoinGroupResponse) kafka.Code { return r.ErrorCode })
	second := p.sibling("second")
	second.offsetAt(0, kafkaLatest)
	_, err := second.conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, &join, 1)) // its answer waits for the first member
	c.must(err)
	c.eventually("the second member has joined", func() error {
		r, _ := askKafka(p, &kmsg.DescribeGroupsRequest{Groups: []string{"billing"}}, func(r *kmsg.DescribeGroupsResponse) kafka.Code { return r.Groups[0].ErrorCode })
		return mentions(r.Groups[0].State, []string{"PreparingRebalance"})
	})
	commit := &kmsg.OffsetCommitRequest{Group: "billing", MemberID: member.MemberID, Generation: member.Generation}
	commit.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "meters", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: 1, Offset: offset}}}}
	r, err := p.exchange(commit)
	c.must(err)
	p.expect("the commit's code", r.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode, kafka.RebalanceInProgress)
}
