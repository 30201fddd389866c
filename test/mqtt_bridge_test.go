package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
)

// A Mosquitto bridge counts its last connection's unreleased messages, even after a clean start. At 20, it acknowledges further ones and drops them.
func TestACleanBridgeGetsEachCommandThoughManyWereLeftUnreleased(t *testing.T) {
	for _, setting := range []string{"try_private true", "try_private false"} {
		t.Run(setting, func(t *testing.T) {
			c, backlog := startMQTTValve(t, local.Options{}), numerals(20, 50)
			program := c.bridge("mqttv311", "cleansession true", setting)
			for _, id := range numerals(0, 20) {
				c.cancelOnItsWay(id)()
			}
			c.link.hold(mqtt.PubRec, 1, func() { c.tell(backlog...) })
			c.link.cut()
			program.expect(backlog...)
			c.awaitFates(backlog[0], 0, 1, 0, 0, 0)
		})
	}
}
