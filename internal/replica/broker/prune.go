package broker

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/fates"
	"corvale.example/harrowgate/internal/replica/lineup"
)

// pruning is how far a group has got with dropping what a split has left to the other side. It does a little with each
// entry, so no write waits for it. No answer depends on it, since a group refuses a gateway that it does not own.
type pruning struct {
	stage pruneStage
	sieve flat.Sieve
	// due is the log time by which the other side's sessions here have ended, and their receipts are no longer protected.
	due time.Duration
	// explained is how many topics the fleet's size explained at the split, from format 6 on. Each side keeps them all, with fewer gateways.
	explained int
}

type pruneStage uint8

const (
	pruned pruneStage = iota
	pruneTags
	pruneMQTT
	pruneReceipts
	pruneVouchers
)

// pruneStep is how many elements one entry looks at.
const pruneStep = 1024

// beginPruning follows each change to what the group owns.
func (b *Broker) beginPruning() {
	next := pruning{stage: pruneTags, due: b.entry.Time + 2*b.limits.Current().Lease}
	if b.entry.Format.Has(rule.SplitKeepsExplainedTopics) {
		next.explained = b.topicLog.ExplainedTopics()
	}
	b.pruning = next
	if b.splits.Group != 0 { // all that concerns commands stays in the first group
		b.fates = fates.Table{}
		b.topicLog.DropGateways()
	}
	b.mqtt.Split(mqttHost{b})
	b.lastValues.Discard("", 0)
}

// Pruning reports whether further entries would drop state that a split has left behind.
func (b *Broker) Pruning() bool {
	p := &b.pruning
	return p.stage != pruned && (p.stage < pruneReceipts || b.entry.Time >= p.due)
}

// prune follows each entry's commands.
func (b *Broker) prune() {
	if !b.Pruning() {
		return
	}
	var done bool
	p, owners := &b.pruning, ownerTest{&b.splits, &b.anchors, b.entry.Format}
	switch hooks := tablehook.Of(b.table); p.stage {
	case pruneTags:
		done = b.tags.Sift(&p.sieve, pruneStep, owners.HasLeft)
	case pruneMQTT:
		done = b.mqtt.Sift(mqttHost{b}, &p.sieve, pruneStep, owners)
	case pruneReceipts:
		done = hooks.SiftReceipts(&p.sieve, pruneStep, owners.HasLeft)
	default:
		done = hooks.SiftVouchers(&p.sieve, pruneStep, owners.HasLeft)
	}
	if done {
		p.stage = (p.stage + 1) % (pruneVouchers + 1)
	}
	b.entry.Fold(uint64(b.tags.Len())<<8|uint64(p.stage), uint64(b.mqtt.Len()))
}

// An ownerTest tells from a gateway's key whether a split has moved it to another group. It implements mqttsessions.Owners.
type ownerTest struct {
	splits  *lineup.Splits
	anchors *anchors
	format  wire.Format
}

// HasLeft reports whether another group surely owns the gateway with a key, which was used here at a commit number.
func (o ownerTest) HasLeft(key *wire.Key, used uint64) bool {
	s := o.splits
	if s.Map.SplitOf(s.Group) != nil {
		return !s.KeepsKey(key) || o.staysInRoot(key)
	}
	return !s.KeepsKey(key) && !o.anchors.mayHave(key, wire.Commit(used))
}

// staysInRoot reports whether a gateway's name is known to choose its group. Before format 8 every anchor was taken for such a name.
func (o ownerTest) staysInRoot(key *wire.Key) bool {
	ref := o.anchors.keys.Find(key)
	return ref != 0 && (o.anchors.keys.At(ref).chooses || !o.format.Has(rule.SplitDropsOnlyOthers))
}

// IsListed reports whether a key is an anchor, or one that some split has kept in its parent.
func (o ownerTest) IsListed(key *wire.Key) bool {
	return o.anchors.keys.Find(key) != 0 ||
		o.format.Has(rule.SplitDropsOnlyOthers) && slices.ContainsFunc(o.splits.Map.Splits, func(s wire.GroupSplit) bool { return s.Keeps(key) })
}

func (p pruning) encode(e *flat.Encoder, format wire.Format) {
	e.Uints(uint64(p.stage), uint64(p.due))
	p.sieve.Encode(e)
	if format.Has(rule.SplitKeepsExplainedTopics) {
		e.Uint(uint64(p.explained))
	}
}

func decodePruning(d *flat.Decoder, format wire.Format) (p pruning) {
	p.stage = pruneStage(d.AtMost("a stage of pruning", uint64(pruneVouchers)))
	p.due, p.sieve = time.Duration(d.Uint()), flat.DecodeSieve(d)
	if format.Has(rule.SplitKeepsExplainedTopics) {
		p.explained = int(d.AtMost("a number of topics", uint64(capacity.Largest()[capacity.Topics])))
	}
	return p
}

// anchors has the keys of the credentials that no split moves, whatever their keys are: gateways whose names choose a
// group, and consumers that had MQTT sessions before format 8. The tables know no names, and pruning must spare these.
type anchors struct {
	keys flat.LRU[anchor]
	// since is the commit number after which every such credential that was used here is in keys.
	since wire.Commit
}

type anchor struct {
	// chooses is set, from format 8 on, if the name chooses its group. Without it the key may
	// be that of a consumer, and then also that of a gateway of the same name, which a split does move.
	chooses bool
}

// maxAnchors bounds the anchors. At the limit they are forgotten, and pruning then spares all that was last used before that.
const maxAnchors = 1 << 18

func (a *anchors) mayHave(key *wire.Key, used wire.Commit) bool {
	return used <= a.since || a.keys.Find(key) != 0
}

// note is called for each submit.
func (a *anchors) note(entry *apply.Entry) {
	w := entry.Step
	if w.Ordinary {
		return
	}
	_, chosen := wire.ChosenGroup(w.Command.Name)
	unmarkedConsumer := w.Submit.MQTT != nil && !w.Command.Gateway && !entry.Format.Has(rule.MQTTRolesApart)
	if !chosen && !unmarkedConsumer || !entry.Format.Has(rule.Splits) {
		return
	}
	ref := a.keys.Find(&w.Command.Key)
	if ref == 0 {
		if a.keys.Len() == maxAnchors {
			*a = anchors{since: w.At - 1}
		}
		ref, _ = a.keys.Add(&w.Command.Key)
	}
	if chosen && entry.Format.Has(rule.SplitDropsOnlyOthers) && !a.keys.At(ref).chooses {
		a.keys.Edit(ref).chooses = true
	}
}

// | since | (key 16 | from format 8 on: chooses)... |
var anchorsSection = section{
	Name: "anchors", Since: rule.Splits,
	Capture: func(b *Broker) checkpoint.Image {
		if b.anchors.since == 0 && b.anchors.keys.Len() == 0 {
			return checkpoint.Image{}
		}
		view, since, format := b.anchors.keys.Freeze(), b.anchors.since, b.entry.Format
		return checkpoint.Image{Release: view.Release, Write: func(e *flat.Encoder) {
			e.Uints(uint64(since), uint64(view.Len()))
			for key, a := range view.All() {
				e.Raw(key[:])
				if format.Has(rule.SplitDropsOnlyOthers) {
					e.Bool(a.chooses)
				}
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		b.anchors.since = wire.Commit(d.AtMost("a commit number", uint64(b.entry.Commit)))
		for range d.List("anchors", maxAnchors) {
			_, a := b.anchors.keys.Load(new(d.Key()))
			a.chooses = b.entry.Format.Has(rule.SplitDropsOnlyOthers) && d.Bool()
		}
		if b.anchors.keys.Loaded() != 0 {
			d.Fail("an anchor appears twice")
		}
	},
}
