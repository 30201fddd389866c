package consumer

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAReplicaThatIsBehindTheCursorDoesNotEndTheReading(t *testing.T) {
	c := New(Config{After: 50, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }})
	c.Start()
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: 60}).Append(nil))
	c.Receive(0, 0, (&wire.Delivery{ID: fetchOn(t, c, 0, 0), Result: wire.RetryLater, Head: 40}).Append(nil))
	if _, _, err := c.Take(0); err != nil {
		t.Errorf("it stopped with %v", err)
	}
}
