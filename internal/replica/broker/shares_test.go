package broker

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

// makeTopics has a gateway write to new topics until one is refused, or it has made most.
func (p *primary) makeTopics(t *testing.T, who string, most int) (made int) {
	t.Helper()
	for made < most && p.answered(t, p.visitNow(who, newWrite(fmt.Sprint(who, "/", made), ""))).Replies[0].Result == wire.Applied {
		made++
	}
	return made
}

func TestAFewGatewaysCannotUseUpTheTopics(t *testing.T) {
	const limit, greedy = 1000, 8
	p := newPrimary2(func(l *Limits) { l.Topics = limit })
	for g := range greedy {
		p.makeTopics(t, fmt.Sprint("greedy", g), limit)
	}
	p.requireRestartChangesNothing(t)
	const fleet = limit/2 - greedy*topiclog.FirstTopics
	for g := range fleet {
		if p.makeTopics(t, fmt.Sprint("meter", g), 1) != 1 {
			t.Fatalf("gateway %d got no topic, with %d in use", g, p.Stats().Topics)
		}
	}

	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "greedy", false)))
	if left := p.Stats().Topics; left < limit*9/10 {
		t.Errorf("%d topics are left, though all have retained records", left)
	}
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "greedy", true)))
	for p.Deleting() {
		p.commitEntry(nil)
	}
	p.requireRestartChangesNothing(t)
	if left, made := p.Stats().Topics, p.makeTopics(t, "importer", limit); left != fleet || made != topiclog.FirstTopics+limit/4 {
		t.Errorf("%d topics were left, and then one gateway could make %d", left, made)
	}
	if a := p.answered(t, p.visitNow("meter7", newWrite("meter7/0", ""))); a.Replies[0].Offset != 1 {
		t.Errorf("a topic that was kept goes on with %+v", a.Replies)
	}
}

func TestEachCredentialHasItsOwnShareOfPositions(t *testing.T) {
	p := newPrimary2(nil)
	open := func(who, name string, gateway bool) wire.Result {
		cmd := p.positionNow(who, wire.PositionOpen, name, 0)
		cmd.Gateway = gateway
		return p.positioned(t, cmd)
	}
	for who, share := range map[string]int{"consumer": topiclog.MaxOwnedConsumers, "gateway": topiclog.MaxGatewayConsumers} {
		for i := range share + 1 {
			if result := open(who, fmt.Sprint(i), who == "gateway"); (result == wire.Refused) != (i == share) || result == wire.Forbidden {
				t.Fatalf("position %d of the %s: %v", i, who, result)
			}
		}
	}
	p.requireRestartChangesNothing(t)
	if taken, own, free := open("other", "0", false), open("gateway2", "0", true), open("other", "free", false); taken != wire.Forbidden || own != wire.OK || free != wire.OK {
		t.Errorf("a shared name gave %v, a gateway's own %v, and a free one %v", taken, own, free)
	}
	if err := p.commitEntry(p.operatorNow(AppendDropConsumer(nil, "0", "gateway"))).Err; err != nil || open("gateway", "more", true) != wire.OK {
		t.Errorf("a deleted position was not given back: %v", err)
	}
}

func BenchmarkAdvanceAmongAFleetsPositions(b *testing.B) {
	const fleet, batch = 1_000_000, 1000
	p := newPrimary2(nil)
	round := func(first int, op wire.PositionOp) (commands []byte) {
		for g := range batch {
			name := fmt.Sprint("gw-", (first+g)*7919%fleet)
			m := wire.Position{Op: op, Name: []byte("commands"), Prefix: []byte("valves/" + name + "/"), Commit: p.entry.Commit}
			cmd := command(name, wire.KindPosition, m.Append(nil))
			cmd.Heard, cmd.Gateway = p.entry.Commit, true
			commands = cmd.Append(commands)
		}
		return commands
	}
	for first := 0; first < fleet; first += batch {
		p.commitEntry(round(first, wire.PositionOpen))
	}
	b.ResetTimer()
	for i := 0; i < b.N; i += batch {
		b.StopTimer()
		commands := round(i, wire.PositionAdvance)
		b.StartTimer()
		p.commitEntry(commands)
	}
}
