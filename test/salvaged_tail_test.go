package test

import (
	"fmt"
	"net/http"
	"os/exec"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// storeAtDeposedPrimary has a primary store a gateway's submit that no other replica gets, and kills that primary.
func (c *cluster) storeAtDeposedPrimary(name string, submit *wire.Submit) (deposed *local.Replica) {
	c.eventually("a primary has stored the write before it noticed that it was cut off", func() error {
		deposed, _ = c.roles()
		view := c.status(deposed).View
		defer c.cut(c.Partition, deposed)()
		c.askReplica(deposed, view, name, submit)
		c.awaitSuccessor(deposed)
		if err := exec.Command("grep", "-rq", string(submit.Writes[0].Payload), deposed.Data).Run(); err != nil {
			return err
		}
		return deposed.Kill()
	})
	return deposed
}

// salvagedWithTail returns a cluster whose records meters/a, meters/b and meters/c are among the last entries of the salvaged disk.
func salvagedWithTail(t *testing.T) *cluster {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true, Dir: t.TempDir()})
	c.addKafkaTopic(1)
	c.publish(c.client("early", 1), "meters/0", "sure")
	submit := c.gateway("meter").registration(3)
	submit.First = 1
	for _, name := range []string{"a", "b", "c"} {
		w := wire.Write{Topic: []byte("meters/" + name), Payload: []byte("doubted-" + name)}
		w.Checksum = wire.Checksum(w.Topic, w.Payload)
		submit.Writes = append(submit.Writes, w)
	}
	deposed := c.storeAtDeposedPrimary("meter", submit)
	c.must(c.Close())
	dir, _ := c.salvaged(fmt.Sprint(deposed.Index))
	next := c.launchSuccessor(dir)
	next.ready()
	next.finishRestore()
	return next
}

func TestTheNewestRecordIsServedThoughItIsAmongASalvagedDisksLastEntries(t *testing.T) {
	c := salvagedWithTail(t)
	c.publish(c.client("late", 1), "meters/d", "new")
	c.expectConsumed("meters/c --last", "doubted-c")
	c.expectConsumed("meters/ --last", "sure", "doubted-a", "doubted-b", "doubted-c", "new")
	if code, body := c.webReader("web", "").call(http.MethodGet, "last?prefix=meters/b"); code != http.StatusOK {
		t.Errorf("over HTTPS the answer is %d: %s", code, body)
	}
}

// At OFFSET_OUT_OF_RANGE a client would skip to the end by default.
func TestAKafkaClientResumesAmongASalvagedDisksLastEntries(t *testing.T) {
	c := salvagedWithTail(t)
	p, last := c.kafkaPeer("job").awaitTopic(0, 1), commandJSON[struct{ Commit int64 }](c, "consume", "meters/c")
	p.expect("an offset that only the lost history can have given out", p.read(0, last.Commit).code, kafka.OffsetOutOfRange)
	p.expect("the records", p.read(0, 0).values, "[sure doubted-a doubted-b doubted-c]")
	c.publish(c.client("late", 1), "meters/d", "new")
	for offset, want := range map[int64]string{last.Commit: "[doubted-c new]", last.Commit + 1: "[new]"} {
		p.expect("the first answer", c.kafkaPeer("job").read(0, offset).code, kafka.LossNotice)
		p.expect("the rest", c.kafkaPeer("job").read(0, offset).values, want)
	}
	p.expect("another credential's fetch", c.kafkaPeer("other").read(0, last.Commit).code, kafka.OffsetOutOfRange)
}
