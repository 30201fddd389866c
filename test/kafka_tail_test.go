package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

// kafkaAfterADeposedParent salvages group 0 from a deposed primary, whose last entry has writes of a gateway that were never committed.
// It returns the acknowledged records that a gateway which then moved has at the same numbers.
func kafkaAfterADeposedParent(t *testing.T, gateway, topic string, writes int) (p *kafkaPeer, acknowledged []string) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	c.command(argv("kafka add meters --timeout 50s --prefix t --shares 1"))
	p = c.kafkaPeer("billing").awaitTopic(0, 1)
	p.committed("billing", 0)
	putBack, submit := c.copyGroup(0), c.gateway(gateway).registration(uint8(writes))
	for submit.First = 1; len(submit.Writes) < writes; {
		w := wire.Write{Topic: []byte(topic), Payload: fmt.Append(nil, "doubted", len(submit.Writes))}
		w.Checksum = wire.Checksum(w.Topic, w.Payload)
		submit.Writes = append(submit.Writes, w)
	}
	deposed := c.storeAtDeposedPrimary(gateway, submit)
	disk := c.copyDisk(deposed)
	acknowledged = c.store(nameThatMoves(), 8)
	c.must(deposed.Start())
	c.agree()
	c.command(argv("status --wait --timeout 50s --except disk"))
	c.splitFirstGroup()
	putBack()
	c.must(deposed.RestoreDisk(disk))
	_, err := c.Salvage(c.ctx(), deposed)
	c.must(err)
	c.ready()
	c.finishRestore()
	return p.awaitTopic(0, 2), acknowledged
}

func TestKafkaServesAChildsRecordsAtNumbersThatASalvagedParentHasUsedOtherwise(t *testing.T) {
	for name, tail := range map[string]struct {
		gateway, topic string
		writes         int
	}{
		"by the same gateway": {nameThatMoves(), "t", 6},
		"beyond the split":    {"stays@group-0", "other", wire.MaxWindow},
	} {
		t.Run(name, func(t *testing.T) {
			p, acknowledged := kafkaAfterADeposedParent(t, tail.gateway, tail.topic, tail.writes)
			want := slices.Concat(acknowledged, p.store("later@group-0", 1))
			first := p.readSome(0, p.committed("billing", 0), 1)
			p.expect("a commit of the first", p.commit("billing", 0, first.next), 0)
			p.nextEdge()
			p.expect("the records", append(first.values, p.commitAll(0)...), want)
			p.expect("the records from the earliest offset", p.kafkaPeer("job").read(0, 0).values, want)
		})
	}
}

// See journal/bugs/kafka-served-a-salvaged-parents-record-for-its-childs.md.
func TestKafkaServesBothRecordsThatASalvagedParentAndItsChildHaveAtOneNumber(t *testing.T) {
	const doubted = 12
	p, acknowledged := kafkaAfterADeposedParent(t, "stays@group-0", "t", doubted)
	all := p.commitAll(0)
	p.expect("the acknowledged records", slices.DeleteFunc(slices.Clone(all), func(value string) bool { return strings.HasPrefix(value, "doubted") }), acknowledged)
	var shown error
	if len(all) < len(acknowledged)+doubted {
		p.expect("whether the edge has counted a loss", p.countedLosses() > 0, true)
		shown = fmt.Errorf("the consumer group gets only %q", all)
	}
	knownbug.Expect(t, shown)
}
