package test

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/mqtt"
)

// The device reads nothing until the command has expired, but its kernel takes the bytes.
// See journal/bugs/expired-command-crosses-stalled-link.md.
func TestADeviceWhoseKernelHasTakenACommandDoesNotGetItAfterItsExpiry(t *testing.T) {
	c := startControlRoom(t, smallCluster, "valve")
	p := c.connectMQTT(c.credentials["valve"], 0)
	p.ask(p.Subscribe(1, 1, "commands/valve/#"), mqtt.SubAck)
	var id string
	for life, sent := time.Second, false; !sent; life *= 2 { // on a busy machine it can expire before it is sent
		id = life.String()
		if _, err := c.control.Send(c.ctx(), lasting(life, shed(id, "valve"))); err != nil && life < 16*time.Second {
			continue
		}
		c.eventually("the command has expired", func() error {
			s, err := c.control.Status(c.ctx(), id)
			if sent = s.MayHaveHad > 0; !sent && s.Expired == 0 {
				return errors.Join(err, errors.New("it is pending"))
			}
			return nil
		})
	}
	var shown error
	if packet, err := p.Receive(); err == nil && string(packet.Payload) == id {
		shown = errors.New("the device has read the command after its expiry")
	}
	knownbug.Expect(t, shown)
}
