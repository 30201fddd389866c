package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
)

// cutCleanBridge cuts a bridge's link while its window is full, and reports the first command that then fails to come.
func cutCleanBridge(t *testing.T, setting string) error {
	c, ids := startMQTTValve(t, local.Options{}), numerals(0, 50)
	program := c.bridge("mqttv311", "cleansession true", setting)
	c.greet(program, 0)
	c.link.hold(mqtt.PubRec, 20, func() { c.tell(ids...) })
	c.link.cut()
	for _, id := range ids {
		if got := program.next(); got != id {
			return fmt.Errorf("the site gets command %s in place of %s", got, id)
		}
	}
	return nil
}

func TestACleanBridgeGetsEachCommandThoughItsLinkFails(t *testing.T) {
	if err := cutCleanBridge(t, ""); err != nil {
		t.Error(err)
	}
}

func TestACleanBridgeThatDoesNotSayItIsOneGetsEachCommand(t *testing.T) {
	knownbug.Expect(t, cutCleanBridge(t, "try_private false"))
}
