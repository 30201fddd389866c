package test

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

// The device reads nothing until the command has expired, but its kernel takes the bytes.
// See journal/bugs/expired-command-crosses-stalled-link.md.
func TestACommandThatADevicesKernelHasTakenIsNotCalledExpired(t *testing.T) {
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
	packet, err := p.Receive()
	c.must(err)
	if s, err := c.control.Status(c.ctx(), string(packet.Payload)); err != nil || s.MayHaveHad != 1 || s.Expired != 0 {
		t.Errorf("the device has read a command whose status is %+v: %v", s, err)
	}
}
