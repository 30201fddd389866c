package mqttconn

import (
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Nobody sends a message at QoS 0 twice, and none may be stored after those of its client's next connection.
// So a CONNECT waits for the earlier connection, at whichever edge. The cluster tells that one to end, and grants
// the CONNECT once it has said its last word. If it stops storing without one, its link or its edge has
// failed. The CONNECT then takes the session, and whatever the earlier connection has left is dropped.
const (
	// silentPatience is how long a CONNECT waits for the earlier connection's next command. It waits for
	// longPatience if the client is known to publish at QoS 0, or if it needs the session of another client, which
	// has been summoned. Only its own pauses count, so a failover does not.
	silentPatience, longPatience = 200 * time.Millisecond, 2 * time.Second
	// Each of those pauses is as long as all before it, within these bounds.
	leastPause, mostPause = 25 * time.Millisecond, 250 * time.Millisecond

	// Before it asks the cluster at all, it waits for connections at its own edge: see Config.Waits.
	holdPause, holdPatience = 5 * time.Millisecond, 5 * time.Second
)

var (
	errWanted    = mqtt.Errorf(mqtt.TakenOver, "another connection has taken this session")
	errOvertaken = mqtt.Errorf(mqtt.TakenOver, "the client has connected again, and this edge or its link was too slow to store them first")
)

// handOver is how a CONNECT's wait has gone.
type handOver struct {
	earlierRan     wire.RequestNum // how many commands the earlier connection had run at the last look
	waited, silent time.Duration   // in all, and since that number changed
}

func (c *Conn) holdsConnect() bool {
	holds := c.submits == 0 && c.now < c.began+holdPatience && c.config.Waits(c.client)
	if holds {
		c.wakeAt(c.now + holdPause)
	}
	return holds
}

// awaitHandOver follows a CONNECT that the cluster has put off for another connection.
func (c *Conn) awaitHandOver(ran wire.RequestNum, long bool) {
	if c.hungUp && !c.publisher.hasWaiting() {
		return // its client has given up, and would find it in the way of the next try
	}
	if ran != c.earlierRan {
		c.earlierRan, c.silent = ran, 0
	}
	patience := silentPatience
	if long {
		patience = longPatience
	}
	defers := c.silent < patience
	c.register(defers)
	if defers {
		pause := min(max(c.waited, leastPause), mostPause)
		c.command.at, c.waited, c.silent = c.now+pause, c.waited+pause, c.silent+pause
	}
}
