package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/kafka"
)

// Format 7 forgets the readers that format 6 knew. The group's position stays, and so does its notice of a loss.
func TestAKafkaGroupOfFormat6GoesOnAfterTheUpgrade(t *testing.T) {
	release := buildRelease(t, releases.Format6)
	c := release.startAs(t, smallCluster)
	release.run(c, argv("kafka add meters --prefix meters/ --shares 1 --timeout 50s")...)
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	c.publish(c.client("meter", 1), "meters/1", "a")
	p.expect("a commit in format 6", p.commit("billing", 0, p.read(0, p.committed("billing", 0)).next), 0)
	c.publish(c.client("other", 1), "meters/2", "lost")
	release.run(c, argv("topics meters/2 --delete --discard")...)
	c.publish(c.client("third", 1), "meters/1", "b")

	c.upgradeWithAStop()
	p = c.kafkaPeer("billing").awaitTopic(0, 1)
	offset := p.committed("billing", 0)
	p.expect("a stranger's code at a loss", p.sibling("stranger").read(0, offset).code, kafka.LossNotice)
	p.expect("the reader's records", p.read(0, offset).values, "[b]")
}
