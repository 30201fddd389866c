package broker

import (
	"errors"
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

// See journal/bugs/mqtt-session-and-goodbye-can-be-forgotten.md.
func TestNoPersistentMQTTSessionThatWasGrantedIsForgottenForAnother(t *testing.T) {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.LatestFormat)
	for client := range uint64(2*wire.MaxMQTTClients + 1) {
		p.visit(t, client)
	}
	var shown error
	if !p.visit(t, wire.MaxMQTTClients) {
		shown = errors.New("the ninth client's session is gone")
	}
	knownbug.Expect(t, shown)
}

// With an archive, the log holds the records of earlier discards for as long as any older record is unread.
func TestADiscardIsNotRefusedForTheNumberOfEarlierOnes(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.LatestFormat)
	p.put(t, "unread")
	for i := range 1100 {
		prefix := fmt.Sprint("junk/", i, "/")
		p.put(t, prefix)
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, prefix, true)))
		if _, last := p.fetchAll(t, wire.Fetch{Prefix: []byte(prefix)}); !last.Released {
			t.Fatalf("after %d discards, the next changes nothing", i)
		}
	}
}
