package sim

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The oracle has its own idea of what the cluster may release: a record that at
// some moment was covered by named positions, all of which had passed it, while no
// gateway that follows it lacked one; or that an operator limited or discarded. Every
// other record must be readable for good, wherever the cluster keeps it.

// learnPositions follows an entry, before which there were so many records.
func (o *oracle) learnPositions(e vsr.Entry, records int) {
	o.unread = append(o.unread, o.records[records:]...)
	positions := slices.DeleteFunc(o.reference.Consumers()(), func(c broker.Consumer) bool { return c.Name == valvePosition })
	o.checkCrew(positions)
	known := map[string]wire.Commit{}
	for _, c := range positions {
		known[c.Name] = c.Position
		switch {
		case isMQTTPosition(c.Name):
			o.checkSubscriber(&c)
		case c.Name == kafkaPosition && o.w.cluster.kafka != nil:
			o.w.cluster.kafka.checkPosition(o.w, &c)
		case c.Name == kafkaPosition:
			o.w.kafka.checkPosition(&c)
		case o.positions[c.Name] == 0 && c.Name != crewName:
			o.requireRead("the making of position "+c.Name, c.Prefix, o.w.follower(c.Name).highest, c.Position)
		}
	}
	for _, f := range o.w.consumers {
		if name := f.config.Name; o.positions[name] != 0 && known[name] == 0 {
			f.lostPosition(e)
		}
		if f.unplaced {
			f.expose(e.Last)
			f.unplaced = known[f.config.Name] == 0
		}
	}
	limits := o.reference.Stats().Limits
	o.positions = known
	o.w.controlRoom.learnLimits(e, &limits)
	// A limit may also take a record that was read before a position was made over it,
	// which truncates that position.
	for _, c := range positions {
		next := sort.Search(len(o.records), func(i int) bool { return o.records[i].commit > c.Position })
		if !isMQTTPosition(c.Name) && c.Name != crewName && c.Name != kafkaPosition && next < len(o.records) && o.overLimit(e, &limits, o.records[next]) {
			o.w.follower(c.Name).expose(e.Last)
		}
	}
	unread, awaited := o.unread[:0], o.awaitedPrefix()
	for _, wr := range o.unread {
		covered, passed, owed := false, true, awaits(awaited, wr) && o.sparesFor(string(awaited), "", wr)
		for _, c := range positions {
			if countsFor(&c, wr) {
				covered, passed = true, passed && c.Position >= wr.commit
				owed = owed || c.Gateway && c.Position < wr.commit && o.sparesFor(c.Prefix, c.Filter, wr)
			}
		}
		wr.overLimit = wr.overLimit || o.overLimit(e, &limits, wr)
		switch {
		case wr.discarded != 0:
		case covered && passed && !awaits(awaited, wr):
			wr.read = true
		case wr.overLimit && owed && o.spares(e, &limits, wr):
			o.w.count("retention limit spared a record", 1)
			unread = append(unread, wr)
		case wr.overLimit:
			wr.read = true
			o.w.count("retention limit reached", 1)
			for _, f := range o.w.consumers {
				f.expose(e.Last)
			}
		default:
			unread = append(unread, wr)
		}
	}
	o.unread = unread
}

// spares reports whether the limits must leave a record that a gateway has yet to read.
func (o *oracle) spares(e vsr.Entry, limits *broker.Limits, wr *write) bool {
	byAge := broker.Limits{MaxAge: limits.MaxAge}
	return wire.Format(e.Format).Has(rule.SizeLimitSparesCommands) && !o.overLimit(e, &byAge, wr)
}

// sparesFor reports whether no command has given up a record for the gateways with a prefix or filter.
func (o *oracle) sparesFor(prefix, filter string, wr *write) bool {
	return wr.commit > o.reference.UnsparedFor(broker.Interest{Text: cmp.Or(filter, prefix), IsFilter: filter != ""})
}

// between returns the records of a prefix above one commit number and through another.
func (o *oracle) between(prefix []byte, after, through wire.Commit) (records []*write) {
	for _, wr := range o.records[sort.Search(len(o.records), func(i int) bool { return o.records[i].commit > after }):] {
		if wr.commit <= through && bytes.HasPrefix(wr.Topic, prefix) {
			records = append(records, wr)
		}
	}
	return records
}

// requireRead fails if something has passed over a record that may not be released.
func (o *oracle) requireRead(what, prefix string, after, through wire.Commit) {
	for _, wr := range o.between([]byte(prefix), after, through) {
		if !wr.read {
			o.w.failf("%s passed over record %d, which is unread", what, wr.commit)
		}
	}
}

// truncated checks that a reader who is told so has missed something.
func (o *oracle) truncated(prefix []byte, after, floor wire.Commit) {
	for _, wr := range o.between(prefix, after, floor) {
		if wr.read {
			return
		}
	}
	if !o.w.controlRoom.released(string(prefix), after) {
		o.w.failf("a read of %q after %d was truncated at %d, and had missed nothing", prefix, after, floor)
	}
}

// read checks that a replica returned exactly the records that took effect. A
// reader that began at the oldest retained record may lack released ones, and
// read returns those.
func (o *oracle) read(replica int, request *wire.Fetch, m *wire.Delivery, fromOldest bool) (lacked []*write) {
	o.w.count("read: "+m.Result.String(), 1)
	if m.Result == wire.Truncated && (m.Sure || !o.hasHole(request.After, m.Floor)) {
		o.truncated(request.Prefix, request.After, m.Floor)
	}
	if m.Result != wire.OK {
		return nil
	}
	if _, commit := o.reference.Applied(); m.Through > max(commit, request.After) {
		o.w.failf("replica %d says that it was read through %d, and only %d is committed", replica, m.Through, commit)
	}
	data := o.w.controlRoom.withoutOrders(m.Data)
	for _, wr := range o.between(request.Prefix, request.After, m.Through) {
		if !request.Share.Has([]byte(wr.device.cred.name)) {
			continue
		}
		want := wire.Record{
			Commit: wr.commit, Offset: wr.offset, Session: wr.session, Request: wr.request,
			Topic: wr.Topic, Credential: []byte(wr.device.cred.name), Payload: wr.Payload, Extras: wr.Extras,
		}
		var got wire.Record
		rest, _ := got.NextStamped(data)                                  // nothing shows as a zero record
		want.Time, want.Tag = got.Time, got.Tag                           // its caller checks these
		if got.Commit == wr.commit && (replica >= 0 || got.HasExtras()) { // an edge takes them out for an old client
			o.checkExtras(wr, &got)
			want.Extras, want.Judgement = got.Extras, got.Judgement
		}
		found := bytes.HasPrefix(data, want.AppendStamped(nil))
		if found {
			data = rest
		}
		switch {
		case !found && fromOldest && wr.read && (wr.commit <= m.Floor || wr.discarded != 0):
			lacked = append(lacked, wr)
		case !found && wr.commit <= o.reference.Floor() && o.inheritedForOthers(wr):
			o.w.count("split: a child had freed a record of its parent's", 1)
		case !found:
			o.w.failf("a read of %q after %d on replica %d gave %v in place of %v", request.Prefix, request.After, replica, got, want)
		case replica >= 0 && wr.discarded != 0 && m.Head >= wr.discarded:
			o.w.failf("replica %d showed record %d, which was discarded at %d", replica, wr.commit, wr.discarded)
		case wr.commit <= o.reference.Floor():
			o.w.count("read: a record below the floor", 1)
		case wr.commit <= o.reference.LocalFloor():
			o.w.count("archive: record read", 1)
		}
	}
	if len(data) > 0 {
		o.w.failf("replica %d showed a consumer a record after %d that did not take effect", replica, request.After)
	}
	return lacked
}
