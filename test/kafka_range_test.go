package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

// An edge reads from the backups in turn, and reuses a barrier for half a second. So after it has served a record,
// both its barrier and the next replica that it asks may be behind that record. A failover has the same effect.
func TestAKafkaOffsetIsNotOutOfRangeBecauseAReplicaLags(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	read := kafkaRead{next: p.offsetAt(0, kafkaEarliest)}
	for range 8 {
		read = p.read(0, read.next)
		_, backups := c.roles()
		heal := c.cut(c.Partition, backups[0])
		for range 4 {
			c.publish(meter, "meters/1", "kWh")
			read = p.readSome(0, read.next, 1<<20)
			for range 3 {
				p.expect("the code of a fetch from the end", read.code, 0)
				p.fetch(0, &read, 1<<20)
			}
		}
		heal()
		c.ready()
	}
}
