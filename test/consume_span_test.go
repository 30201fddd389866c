package test

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
)

// instant returns the present time as a flag takes it, well apart from any record's.
func instant() string {
	const apart = 300 * time.Millisecond
	time.Sleep(apart)
	defer time.Sleep(apart)
	return time.Now().UTC().Format(time.RFC3339Nano)
}

func TestAStretchIsNotReadWhileItsRecordsWaitForTheDisks(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	since, gateway := instant(), c.client("gw", 1)
	c.publish(gateway, "t", "before")
	stall := func(on bool) {
		for _, r := range c.Replicas {
			c.must(r.StallDisk(on))
		}
	}
	stall(true)
	c.must(gateway.PublishAsync(c.ctx(), client.Write{Topic: "t", Payload: []byte("during")}, nil))
	read := fmt.Sprint("consume t --since ", since, " --until ", instant())
	early, err := c.tryCommand(argv(read + " --timeout 3s")...)
	stall(false)
	c.must(gateway.Close(c.ctx()))
	if late := c.command(argv(read + " --timeout 50s")); err == nil && early != late {
		t.Errorf("the stretch had %q during the stall, and has %q now", early, late)
	}
}
