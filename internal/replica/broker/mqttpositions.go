package broker

import (
	"strings"

	"corvale.example/harrowgate/internal/base/least"
	"corvale.example/harrowgate/internal/proto/wire"
)

// listMQTTPositions answers a wire.KindMQTTPositions.
func (b *Broker) listMQTTPositions(out *[]byte) {
	if out == nil {
		return
	}
	if b.lineage.Frozen() { // an edge would take a position that the restore has lost for one that has ended, and delete its branches
		*out = (&wire.Answer{Result: wire.RetryLater, Commit: b.entry.Commit}).Append(*out)
		return
	}
	after := string(b.entry.Command.Body)
	names := func(yield func(string) bool) {
		for name := range b.consumers.shared.first {
			if _, _, isBranch := wire.ParseMQTTBranch(name); name > after && (isBranch || wire.IsMQTTPosition(name)) && !yield(name) {
				return
			}
		}
	}
	a := wire.Answer{Result: wire.OK, Commit: b.entry.Commit}
	for _, name := range least.Of(names, wire.MaxMQTTPositions, strings.Compare) {
		c := b.consumers.at(b.consumers.shared.first[name])
		a.MQTT = (&wire.MQTTListed{Made: c.created, Name: name, Owner: c.owner}).Append(a.MQTT)
	}
	*out = a.Append(*out)
}
