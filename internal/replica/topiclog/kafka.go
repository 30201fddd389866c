package topiclog

import (
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/offsets"
)

// A kafkaCall is one command of wire.KindKafka. It joins package offsets to the named positions.
// Its outcome is worked out first and stored afterwards, so that Peek and Appraise can share the rules.
type kafkaCall struct {
	st *State
	wire.KafkaRequest
	source offsets.Source
	made   bool // the position, by this command
	// firstHeld has the shares whose first reader this command has become.
	firstHeld map[uint16]bool

	answer  wire.KafkaAnswer
	changed []*offsets.Group
}

// newKafkaCall returns nil unless the running command is a whole one.
func newKafkaCall(st *State) *kafkaCall {
	k := &kafkaCall{st: st, answer: wire.KafkaAnswer{Result: wire.OK}}
	if k.Decode(st.entry.Command.Body) != nil || st.entry.Format < k.Format() || st.entry.Command.Gateway {
		return nil
	}
	if st.host.SenderMayBeRevoked() {
		k.answer.Result = wire.RetryLater
	}
	k.source = offsets.Source{Owner: string(st.entry.Command.Name), Prefix: k.Prefix, Count: k.Shares}
	return k
}

// RunKafka runs a command of wire.KindKafka.
func (st *State) RunKafka(out *[]byte) {
	k := newKafkaCall(st)
	if k == nil {
		st.entry.SkipMalformed(out)
		return
	}
	if k.Take && k.answer.Result == wire.OK {
		k.answer.Result = k.take()
	}
	k.decide()
	k.store()
	st.entry.Fold(xxh3.HashString(k.Name), uint64(k.answer.Result)+uint64(len(k.changed))<<8)
	if out != nil {
		*out = k.answer.Append(*out)
	}
}

// PeekKafka answers a command that is not being logged. A fetch that concerns no consumer group goes ahead without the log.
func (st *State) PeekKafka(dst []byte) []byte {
	if k := newKafkaCall(st); k != nil && !k.Take && st.entry.Command.Heard <= st.entry.Commit {
		if k.decide(); len(k.changed) == 0 || k.changed[0].Name == "" {
			return k.answer.Append(dst)
		}
	}
	return (&wire.KafkaAnswer{Result: wire.RetryLater}).Append(dst)
}

// open returns the operation that opens one share of the call's position.
func (k *kafkaCall) open(index uint16) *wire.Position {
	return &wire.Position{
		Op: wire.PositionOpen, Name: []byte(k.Name), Prefix: []byte(k.Prefix), Made: wire.MadeWhenever,
		Claim: wire.Claim{Share: wire.Share{Index: index, Count: k.Shares}, Holder: k.Holder},
	}
}

func (k *kafkaCall) take() wire.Result {
	if !k.st.kafka.HasRoom(k.source, k.Name) {
		return wire.Refused
	}
	k.made, k.firstHeld = k.position(k.Name, 0) == 0, map[uint16]bool{}
	for index := range k.Shares {
		if ref := k.position(k.Name, index); ref != 0 && k.st.consumers.at(ref).neverHeld() {
			k.firstHeld[index] = true
		}
		if k.made && index > 0 {
			k.st.takeShare(k.position(k.Name, index), k.open(index))
		} else if result, _ := k.st.movePosition(consumerName{name: k.Name, index: index}, k.open(index)); result != wire.OK {
			return result
		}
	}
	return wire.OK
}

func (k *kafkaCall) position(name string, index uint16) flat.Ref {
	return k.st.consumers.find(consumerName{name: name, index: index})
}

// group returns a copy of a group whose position exists, brought up to date with that.
func (k *kafkaCall) group(name string) *offsets.Group {
	g, _ := k.st.kafka.Find(k.source, name)
	if k.made && k.Op == wire.KafkaCommit {
		g, _ = k.st.kafka.Find(k.source, "")
	}
	if g = g.Clone(); g.Name != name {
		g.Name, g.Readers = name, offsets.Readers{}
	}
	for index, s := range g.Shares {
		if !k.overtaken(name, uint16(index)) {
			g.Shares[index] = s.At(k.st.consumers.pool.At(k.position(name, uint16(index))).position)
		}
	}
	return g
}

// groups returns a copy of each of the credential's consumer groups of this prefix.
func (k *kafkaCall) groups() (groups []*offsets.Group) {
	for _, g := range k.st.kafka.Named(k.source) {
		if first := k.position(g.Name, 0); first != 0 && k.st.consumers.at(first).kafkaSource() == k.source {
			groups = append(groups, k.group(g.Name))
		}
	}
	return groups
}

// decide sets the answer and the groups that change. It changes nothing in the state.
func (k *kafkaCall) decide() {
	if k.answer.Result == wire.OK && k.Name != "" {
		k.answer.Result = k.checkPosition()
	}
	if k.answer.Result != wire.OK {
		return
	}
	switch k.Op {
	case wire.KafkaOffsets:
		k.list()
	case wire.KafkaCommit:
		k.commit()
	case wire.KafkaFetched:
		k.fetched()
	case wire.KafkaResume:
		k.resume()
	case wire.KafkaRecognize:
		k.recognize()
	case wire.KafkaAssigned:
		k.assigned()
	case wire.KafkaNextHeir:
		k.nextHeir()
	case wire.KafkaPositions:
		k.listProgress()
	case wire.KafkaTakeBack:
		k.takeBack()
	case wire.KafkaPassed:
		k.passed()
	}
}

func (k *kafkaCall) checkPosition() wire.Result {
	first := k.position(k.Name, 0)
	if first == 0 {
		return wire.NotFound
	}
	switch c := k.st.consumers.at(first); {
	case c.owner != k.source.Owner:
		return wire.Forbidden
	case c.prefix != k.Prefix || c.shares != k.Shares:
		return wire.Conflict
	case k.Op == wire.KafkaPassed && uint64(c.created) != k.Serial:
		return wire.NotFound // it was meant for an earlier position of this name
	case k.Op == wire.KafkaPassed:
		return wire.OK
	}
	for _, item := range k.Items {
		if k.st.consumers.at(k.position(k.Name, item.Share)).holder != k.Holder {
			return wire.Fenced
		}
	}
	if k.Op == wire.KafkaCommit && !k.st.kafka.HasRoom(k.source, k.Name) {
		return wire.Refused
	}
	return wire.OK
}

func (k *kafkaCall) list() {
	g := k.group(k.Name)
	for index, s := range g.Shares {
		k.answer.Items = append(k.answer.Items, wire.KafkaPlace{Result: wire.OK, Place: wire.Place{After: s.Committed}})
		if k.overtaken(k.Name, uint16(index)) {
			k.answer.Items[index].Result = wire.Conflict
		}
	}
	readers, format := g.Readers, k.st.entry.Format
	k.answer.Items[0].Bound = wire.Commit(readers.Mark(format))
	g.Readers = readers.With(format, k.Client)
	if k.Left && k.st.consumers.at(k.position(k.Name, 0)).holder == k.Holder {
		g.Readers = readers.BackTo(format, k.Client)
	}
	if k.Take && k.AwaitsParent {
		k.noteHolder(g)
	}
	if k.Take || !g.Readers.Equal(readers) {
		k.changed = append(k.changed, g)
	}
}

func (k *kafkaCall) noteHolder(g *offsets.Group) {
	if g.Holder != k.Holder {
		g.Holder = k.Holder
		for index := range g.Shares {
			g.Shares[index].Serial = 0
		}
	}
}

func (k *kafkaCall) commit() {
	g := k.group(k.Name)
	g.Readers = g.Readers.With(k.st.entry.Format, k.Client)
	k.noteHolder(g)
	for _, item := range k.Items {
		s, outcome := &g.Shares[item.Share], wire.KafkaPlace{Result: wire.OK}
		through := item.Through
		if through > s.Reach() || k.st.lineage.Skips().Holds(through) {
			// A client that read a history which has been lost has had the records through the last number that both share.
			through = k.st.lineage.LastShared(wire.Place{After: through})
		}
		through = max(through, 1) // a read after 0 would hide losses, and 1 is never a record
		rewinds := k.st.entry.Format.Has(rule.KafkaRewind) && !k.made && s.Rewinds(max(through, k.origin()), k.Serial)
		switch gap, unfetched := s.Gap(through); {
		case k.overtaken(k.Name, item.Share):
			outcome.Result = wire.Conflict
		case through > k.st.entry.Commit || rewinds && !item.Lost && !k.canHold(max(through, k.origin())):
			outcome.Result = wire.Invalid
		case unfetched:
			outcome = wire.KafkaPlace{Result: wire.Gap, Place: k.st.lineage.Views().Place(gap.After), Bound: gap.Through}
		default:
			if rewinds {
				*s = s.Rewind(max(through, k.origin()))
			}
			lost := k.lacks(g, item.Share, s.Position)
			*s = s.Commit(through, k.Serial, lost)
			k.drift(g, item.Share)
		}
		k.answer.Items = append(k.answer.Items, outcome)
	}
	k.listStragglers(g)
	k.changed = append(k.changed, g)
}

// fetched lists the group without a name last.
func (k *kafkaCall) fetched() {
	unnamed, _ := k.st.kafka.Find(k.source, "")
	for _, g := range append(k.groups(), unnamed.Clone()) {
		news := false
		for _, item := range k.Items {
			s, span := &g.Shares[item.Share], offsets.Span{After: item.After, Through: item.Through}
			if item.Through > k.st.entry.Commit || k.st.lineage.IsLost(wire.Place{View: item.View, After: item.Through}) {
				k.answer.Result, k.changed = wire.Invalid, nil
				return
			}
			if item.Lost && g.Name != "" && item.Through > max(s.Position, s.Loss.Through) && !k.overtaken(g.Name, item.Share) && k.mayHaveLost(g, item.Share) {
				s.Loss, news = offsets.Loss{Through: item.Through, At: k.st.entry.Time}, true
			}
			if !s.Covers(span) {
				*s, news = s.Fetch(span, item.Last), true
				k.drift(g, item.Share)
			}
		}
		if news {
			k.changed = append(k.changed, g)
		}
	}
}

// drift raises an idle share's position.
func (k *kafkaCall) drift(g *offsets.Group, index uint16) {
	if s := &g.Shares[index]; g.Name != "" && s.Idle(k.origin()) && !k.overtaken(g.Name, index) {
		*s = s.Drift()
	}
}

// origin returns the number after which this group's partitions begin. The records from before a split stay in the parent's.
func (k *kafkaCall) origin() wire.Commit {
	if split := k.st.host.Ownership().Map.SplitOf(k.st.host.Ownership().Group); split != nil {
		return split.At
	}
	return 0
}

// lacks reports whether a group that read on after a number might miss records.
func (k *kafkaCall) lacks(g *offsets.Group, index uint16, after wire.Commit) bool {
	c := k.st.consumers.at(k.position(g.Name, index))
	s := c.search(c.acceptance)
	if s.after = max(after, k.origin()); s.after < c.position {
		s.held, s.spared = false, 0
	}
	return k.st.lacks(s) != logread.LacksNone
}

func (k *kafkaCall) resume() {
	whole := max(k.st.release.ledger.prefix([]byte(k.Prefix)).released, 1) // no record above here has been released
	for _, item := range k.Items {
		place := wire.Place{After: item.After}
		if item.After <= k.st.entry.Commit && !k.st.lineage.IsLost(place) {
			place = k.st.lineage.Views().Place(item.After)
		}
		k.answer.Items = append(k.answer.Items, wire.KafkaPlace{Result: wire.NotFound, Place: place, Bound: whole})
	}
	for _, g := range k.groups() {
		for i, item := range k.Items {
			s, found := g.Shares[item.Share], &k.answer.Items[i]
			if after, own := s.Resume(item.After); own {
				// If two groups stand there, the client is told of any loss that either has yet to hear of.
				place := k.st.lineage.Views().Place(after)
				place.Accepted = k.st.consumers.at(k.position(g.Name, item.Share)).accepted
				if place = place.At(after); found.Result != wire.OK || place.After > found.After || place.After == found.After && place.Accepted < found.Accepted {
					found.Result, found.Place = wire.OK, place
				}
			}
			if after, _ := s.Resume(s.Committed); k.reads(g) || !k.lacks(g, item.Share, after) {
				found.Bound = min(found.Bound, s.Committed)
			}
		}
	}
}

func (k *kafkaCall) store() {
	st := k.st
	for _, g := range k.changed {
		for _, item := range k.Items {
			ref := k.position(g.Name, item.Share)
			if ref == 0 {
				continue
			}
			if at, to := st.consumers.pool.At(ref).position, k.positionAfter(g, item); k.Op == wire.KafkaCommit || to != at {
				if to < at {
					st.rewindConsumer(ref, to)
				}
				st.advanceConsumer(ref, wire.Place{After: to})
				st.publishPosition(ref)
				st.entry.Fold(uint64(item.Share), uint64(to))
			}
		}
		g.Used = st.entry.At
		st.kafka.Put(g) // last, since positionAfter asks how the group stood
	}
}

// kafkaSource returns what a position is a consumer group of, if it is one.
func (c *consumer) kafkaSource() offsets.Source {
	return offsets.Source{Owner: c.owner, Prefix: c.prefix, Count: c.shares}
}

// KafkaSection is Kafka's consumer groups.
var KafkaSection = checkpoint.Section[*State]{
	Name: "kafka", Since: rule.Kafka,
	Capture: func(st *State) checkpoint.Image { return checkpoint.Image{Write: st.kafka.Capture(st.entry.Format)} },
	Load:    func(st *State, d *flat.Decoder) { st.kafka = offsets.Decode(d, st.entry.Format, st.entry.Commit) },
}
