package edge

import "testing"

// The door's first report of that connection's end may have been logged before its CONNECT, and so have ended nothing.
func TestTheMQTTDoorLearnsOfASessionThatWasGrantedAfterItsConnectionClosed(t *testing.T) {
	w := newWorld(t, 100, Config{})
	c := w.open(Identity{Name: "g", Role: Gateway}, MQTTTerms)
	c.submit()
	w.core.Closed(w.now, c.conn)
	w.settle()
	c.expect("registered")
}
