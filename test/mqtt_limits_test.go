package test

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// These tests send the packets of stock clients that get less than exactly once. journal/mqtt-what-no-server-can-fix.md says why.

// publishAcrossConnections sends one message at QoS 2 on two connections, and returns an error unless it is then stored so often.
func publishAcrossConnections(t *testing.T, releasesFirst bool, want int) error {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	credential := c.issue("gw", pki.RoleGateway)
	for _, releases := range []bool{releasesFirst, true} {
		p := c.connectMQTT(credential, 0)
		if p.ask(p.Publish(nil, 2, 1, "t", []byte("pulse")), mqtt.PubRec); releases {
			p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
		}
		c.must(p.Close())
	}
	if got := strings.Count(c.command(argv("consume t")), "pulse"); got != want {
		return fmt.Errorf("%d records are stored for %d messages", got, want)
	}
	return nil
}

func TestARestartedMQTTClientsEqualMessageIsStored(t *testing.T) {
	knownbug.Expect(t, publishAcrossConnections(t, false, 2))
}

func TestAnMQTTMessageThatIsPublishedAgainAfterItsPubRelIsStoredOnce(t *testing.T) {
	knownbug.Expect(t, publishAcrossConnections(t, true, 1))
}
