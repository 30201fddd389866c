package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestFreshMQTTResponseTopicsDoNotUseUpTheLimit(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.command(argv("limits --topics 8"))
	asker, device := c.connectMQTT(c.issue("office", pki.RoleConsumer), 0), c.connectMQTT(c.issue("gw", pki.RoleGateway), 0)
	asker.ask(asker.Subscribe(1, 1, "replies/#"), mqtt.SubAck)
	var shown error
	for _, request := range numerals(1, 20) {
		ack, err := device.Ask(device.Publish(nil, 1, 1, "replies/"+request, []byte(request)), mqtt.PubAck)
		if len(ack.Reasons) > 0 && mqtt.Reason(ack.Reasons[0]) == mqtt.OverQuota {
			shown = fmt.Errorf("response %s is refused", request)
			break
		}
		c.must(err)
		asker.take(request)
	}
	knownbug.Expect(t, shown)
}
