package sim

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// This file is a native reader that now and then takes the position of kafkaHeirs, and the stand-in for the edge that takes it back.

type writtenAt struct {
	group  int
	commit wire.Commit
}

type nativeTurns struct {
	occur   bool // in this run
	had     map[writtenAt]bool
	highest [mostSplits + 2][kafkaShares]wire.Commit // that it has tried to commit in each group
}

// began reports whether the reader has had a turn. Until then the consumer group has no excuse for a refusal.
func (n *nativeTurns) began() bool { return n.highest != nativeTurns{}.highest }

// serves reports whether a native reader gets a record from this group.
func (w *World) serves(wr *write) bool {
	return w.cluster.owners == nil || wire.Owner(w.cluster.owners, wr.device.cred.name) == w.index
}

// nativeTurn takes a share in one group, and commits some or all of what that group serves.
func (h *kafkaHeirs) nativeTurn(g *World, all bool) {
	e, share := pick(h.dice, g.edges...), h.dice.IntN(kafkaShares)
	if e.proc.dead || e.core.Uplink.Ready(e.proc.Now()) != nil || e.core.Uplink.Format() < wire.Format8 || h.stopped || g.oracle.positions[kafkaPosition] == 0 {
		return
	}
	_, through := g.oracle.reference.Applied()
	if unread := g.oracle.kafkaRecords(share, h.groups[g.index].shares[share].position, through); !all && len(unread) > 0 {
		through = pick(h.dice, unread...).commit
	}
	for _, wr := range slices.DeleteFunc(g.oracle.kafkaRecords(share, 0, through), func(wr *write) bool { return !g.serves(wr) }) {
		h.native.had[writtenAt{g.cluster.owners.Writer(g.index, wr.commit), wr.commit}] = true
	}
	h.native.highest[g.index][share] = max(h.native.highest[g.index][share], through)
	for _, m := range []wire.Position{{Op: wire.PositionOpen}, {Op: wire.PositionAdvance, Commit: through}} {
		m.Name, m.Prefix, m.Made = []byte(kafkaPosition), []byte(kafkaTopic.Prefix), wire.MadeWhenever
		m.Claim = wire.Claim{Share: wire.Share{Index: uint16(share), Count: kafkaShares}, Holder: kafkaHeirsHolder + 1}
		e.core.Errand(e.proc.Now(), &wire.Command{
			Kind: wire.KindPosition, Heard: e.core.Uplink.Heard(), Key: wire.KeyOf(kafkaKey.Credential), Name: []byte(kafkaKey.Credential), Body: wire.Frame(m.Append(nil)).Body(),
		}, func(wire.Message) {})
	}
	e.flush()
}

func isOvertaken(p wire.KafkaPlace) bool { return p.Result == wire.Conflict }

// takeBack does what kafkadoor does, with the oracle's positions in place of questions.
func (h *kafkaHeirs) takeBack(g *World) {
	owners := g.cluster.owners
	m := wire.KafkaRequest{Op: wire.KafkaTakeBack, Holder: kafkaHeirsHolder, Name: kafkaPosition, Serial: uint64(1 + owners.Version())}
	for share := range kafkaShares {
		_, through := g.oracle.reference.Applied()
		for group := range 1 + owners.Version() {
			for s := owners.SplitOf(group); s != nil; s = owners.SplitOf(s.Parent) {
				if position := h.groups[group].shares[share].position; s.Parent == g.index && position < s.At {
					through = min(through, position)
				}
			}
		}
		m.Items = append(m.Items, wire.KafkaItem{Share: uint16(share), Through: through})
	}
	h.call(g, m, func(*wire.KafkaAnswer) { g.count("kafka: position taken back from a native reader", 1) })
}
