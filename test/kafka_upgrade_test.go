package test

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/kafka"
)

// Format 7 forgets the readers that format 6 knew. A member that stayed would be refused at the next loss, and skip to the end.
func TestKafkaMembersJoinAgainAtTheSwitchToFormat7(t *testing.T) {
	c := buildRelease(t, releases.Format6).startAs(t, local.Options{Replicas: 3, Edges: 1})
	restart := func(n *local.Node) {
		c.must(n.Stop())
		n.Command[0] = localtest.Binary(t)
		c.must(n.Start())
		c.ready()
	}
	restart(c.Edges[0])
	c.addKafkaTopic(1)
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	c.publish(c.client("meter", 1), "meters/1", "a")
	p.expect("a commit in format 6", p.commit("billing", 0, p.read(0, p.committed("billing", 0)).next), 0)
	c.publish(c.client("other", 1), "meters/2", "lost")
	c.command(argv("topics meters/2 --delete --discard"))
	c.publish(c.client("third", 1), "meters/1", "b")
	offset := p.committed("billing", 0)
	p.expect("a stranger's code at a loss", p.sibling("stranger").read(0, offset).code, kafka.LossNotice)
	p.expect("the reader's records", p.read(0, offset).values, "[b]")
	join := &kmsg.JoinGroupRequest{Group: "billing", SessionTimeoutMillis: 600_000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}
	member, _ := askKafka(p, join, func(r *kmsg.JoinGroupResponse) kafka.Code { return r.ErrorCode })
	for _, r := range c.Replicas {
		restart(r.Node)
	}
	c.eventually("the member is told to join again", func() error {
		heartbeat := &kmsg.HeartbeatRequest{Group: "billing", MemberID: member.MemberID, Generation: member.Generation}
		if _, code := askKafka(p, heartbeat, func(r *kmsg.HeartbeatResponse) kafka.Code { return r.ErrorCode }); code != kafka.UnknownMemberID {
			return fmt.Errorf("its heartbeat gets the code %d", code)
		}
		return nil
	})
}
