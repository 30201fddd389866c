package topiclog

import (
	"cmp"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Use says what logging a command would achieve, apart from storing its writes. The
// primary logs only what is of some use, and asks for more as its disk fills.
//
// A reader frees space, or gets a priority command, only after several steps: it connects,
// opens its position and reads. So each of those is rated by what its sender has yet to read.
type Use uint8

// The uses, least first.
const (
	// NoUse means that Peek answers the command as well as it can be answered without storing a write.
	NoUse Use = iota + 1
	// SomeUse means that the command may change something.
	SomeUse
	// Advances means that a consumer commits a position that holds a record, though not the oldest part of the log.
	Advances
	// Begins means that a consumer cannot go on until it has the answer. It may be the one that would free kept records.
	Begins
	// Delivers means that a gateway that has an unread record cannot go on until it has the answer.
	Delivers
	// Acknowledges means that a gateway says that it has read a record.
	Acknowledges
	// Unblocks means that a reader that holds the oldest part of the log cannot go on until it has the answer.
	Unblocks
	// Frees means that the command lets the oldest part of the log go.
	Frees
)

// An Appraisal is what one command is worth.
type Appraisal struct {
	Use Use
	// Passes is about how many bytes of log a command that Frees lets go.
	Passes int64
	// Optional is wire.Position.Optional.
	Optional bool
	// Strides says that an advance passes the last record of its prefix, or a long stretch
	// of log (the reach). Such advances are rare enough to be logged on a full disk.
	Strides bool
	// Behind is where its sender has yet to read from, if that is not the oldest part of the log; or 0.
	Behind wire.Commit
	// Early says that its sender has yet to read a record that is kept, or lies in the oldest part of the log.
	// Others' records may hold the log only because there is no room to keep them until that one is read.
	Early bool
	// Relieves says that a gateway has caught up with the oldest records, while gateways are what holds the log.
	Relieves bool
	// Waning is the session of a submit that is no keep-alive, if a third of its lease has passed.
	Waning wire.SessionID
}

// HoldsLog reports whether a credential owns the position that has yet to pass the oldest record that holds the log.
func (st *State) HoldsLog(owner string) bool {
	f := st.retention.sweep.done
	if f.topic == 0 {
		return false
	}
	c := st.consumers.slowestOf(st.topics.name(f.topic))
	return c != nil && c.owner == owner
}

// gatewayHoldsLog reports whether the oldest record that holds the log waits for a gateway.
func (st *State) gatewayHoldsLog() bool {
	f := st.retention.sweep.done
	if f.topic == 0 {
		return false
	}
	c := st.consumers.slowestOf(st.topics.name(f.topic))
	return c != nil && c.gateway != "" || st.follows.holding(st.topics.name(f.topic), st.entry.Format) != nil
}

// hasRecordAhead reports whether a position has yet to pass a record that the sweep has seen.
func (l *ledger) hasRecordAhead(c *consumer) bool {
	return l.prefix([]byte(c.prefix)).newest > c.position
}

// An Appraiser rates the running command by what it would do for the readers that hold the log. It changes nothing.
type Appraiser struct {
	st *State
	// A position holds the oldest part of the log if it lies within about reach bytes
	// of the oldest record that holds it, and so within the first near bytes of the log.
	near, reach int64
	screens     bool
}

// Screener returns an Appraiser that only tells NoUse from the rest.
func (st *State) Screener() Appraiser { return Appraiser{st: st, screens: true} }

// Screens reports whether r is from Screener.
func (r Appraiser) Screens() bool { return r.screens }

// Appraiser returns one that is valid until the next entry is applied.
func (st *State) Appraiser(reach int64) Appraiser {
	r := Appraiser{st: st, reach: reach}
	r.near = r.bytesAt(st.HeldFrom()) + reach
	return r
}

// Position rates an operation on a position.
func (r Appraiser) Position(p *wire.Position) Appraisal {
	if r.screens {
		return Appraisal{Use: r.screen(p)}
	}
	a := r.position(p)
	a.Optional = p.Optional && r.st.ownPosition(p) != nil // any other's sender must learn why it fails
	return a
}

func (r Appraiser) screen(p *wire.Position) Use {
	if r.st.entry.Format.Has(rule.ReleaseByTopic) && r.needsNoLog(r.st.ownPosition(p), p) {
		return NoUse
	}
	return SomeUse
}

// needsNoLog reports whether an operation on a position, which is nil if its sender has none, is of NoUse.
func (r Appraiser) needsNoLog(c *consumer, p *wire.Position) bool {
	// DecodePosition says when there is no name.
	return len(p.Name) == 0 || c != nil && p.Op == wire.PositionAdvance && p.Commit != 0 && r.st.isSettled(c, p)
}

// Reader rates a step that the running command's credential must take before it can read.
func (r Appraiser) Reader() Appraisal {
	name := string(r.st.entry.Command.Name)
	if !r.st.entry.Command.Gateway {
		if r.st.HoldsLog(name) {
			return Appraisal{Use: Unblocks}
		}
		return Appraisal{Use: Begins}
	}
	a := r.hold(name)
	for ref := range r.st.consumers.ofGateway(name) {
		switch c := r.st.consumers.at(ref); {
		case !r.st.release.ledger.hasRecordAhead(c) || c.standing == retired:
		case r.bytesAt(c.position) <= r.near:
			return Appraisal{Use: Unblocks}
		default:
			a.Use = max(a.Use, Delivers)
			r.noteUnread(&a, c.position)
		}
	}
	return a
}

// hold rates a gateway by the prefixes that it follows and has no position over.
func (r Appraiser) hold(gateway string) Appraisal {
	ref, a := r.st.follows.find(gateway), Appraisal{Use: SomeUse}
	if ref == 0 {
		return a
	}
	positions := r.st.consumers.scopesOf(gateway)
	for prefix := range r.st.follows.prefixes(ref) {
		switch {
		case slices.ContainsFunc(positions, func(position Scope) bool { return position.coversAll(prefix) }):
		case prefix != "" && prefix == r.st.pin().Followed:
			return Appraisal{Use: Unblocks}
		default:
			r.noteNewPrefix(&a, []byte(prefix))
		}
	}
	return a
}

// noteNewPrefix rates a reader that has no position over a prefix as if it had one just before the oldest record there.
func (r Appraiser) noteNewPrefix(a *Appraisal, prefix []byte) {
	oldest := r.st.release.ledger.prefix(prefix).oldest
	if oldest == none {
		return
	}
	if r.st.entry.Command.Gateway {
		a.Use = max(a.Use, Delivers)
	}
	r.noteUnread(a, oldest-1)
}

// noteUnread notes that the sender has yet to read a record after a commit number.
func (r Appraiser) noteUnread(a *Appraisal, after wire.Commit) {
	if r.bytesAt(after) <= r.near {
		a.Early = true
	} else {
		a.Behind = min(cmp.Or(a.Behind, after), after)
	}
}

// NotePositions completes the appraisal of a command with which a consumer Begins. It looks at
// all consumers' positions, so it does nothing unless the disk is full.
func (r Appraiser) NotePositions(a *Appraisal) {
	if !r.st.host.DiskFull() || !r.st.entry.Format.Has(rule.ReleaseByTopic) {
		return
	}
	for _, ref := range r.st.consumers.others {
		if _, owner := r.st.consumers.prefixAndOwner(ref); owner != string(r.st.entry.Command.Name) {
			continue
		}
		if c := r.st.consumers.at(ref); c.standing != retired && r.st.release.ledger.hasRecordAhead(c) {
			r.noteUnread(a, c.position)
		}
	}
}

func (r Appraiser) position(p *wire.Position) Appraisal {
	if !r.st.entry.Format.Has(rule.ReleaseByTopic) {
		return Appraisal{Use: Frees, Passes: int64(r.st.RetainedBytes())} // any position holds the whole log
	}
	c := r.st.ownPosition(p)
	switch {
	case r.needsNoLog(c, p):
		return Appraisal{Use: NoUse}
	case c == nil && r.namesPin(p):
		return Appraisal{Use: Unblocks}
	case c == nil:
		a := r.Reader()
		if r.st.entry.Command.Denied == 0 && p.Op == wire.PositionOpen {
			r.noteNewPrefix(&a, p.Prefix)
		}
		return a
	}
	a, isNear := Appraisal{Use: SomeUse}, r.bytesAt(c.position) <= r.near || r.mayUnblockTrimming(c)
	// Only the log can say for certain where a position is.
	asks := p.Op == wire.PositionOpen || p.Op == wire.PositionAdvance && p.Commit <= c.position
	switch {
	case asks && r.st.isSettled(c, p):
	case asks && isNear:
		return Appraisal{Use: Unblocks}
	case asks:
		a = r.Reader()
	case !r.st.release.ledger.hasRecordAhead(c):
	case isNear:
		a = Appraisal{Use: Frees, Passes: r.bytesPassed(c, p), Strides: r.catchesUp(c, p)}
		a.Relieves = a.Strides && c.gateway != "" && p.Op == wire.PositionAdvance && r.st.gatewayHoldsLog()
		return a
	case c.gateway != "":
		a.Use = Acknowledges
	case p.Op == wire.PositionAdvance:
		a.Use, a.Strides = Advances, r.catchesUp(c, p) || r.bytesPassed(c, p) >= r.reach
	}
	if r.st.release.ledger.hasRecordAhead(c) {
		a.Behind = c.position
	}
	return a
}

// mayUnblockTrimming reports whether reviving a retired position could let the oldest log be deleted, by replacing
// its gateway's hold or a slower position of that gateway. The sweep may have retired it for another topic, though it is in use.
func (r Appraiser) mayUnblockTrimming(c *consumer) bool {
	topic := r.st.retention.sweep.done.topic
	return c.standing == retired && topic != 0 && c.scope().Covers(r.st.topics.name(topic)) && (r.st.HoldsLog(c.owner) || r.st.pin().Followed != "")
}

// bytesPassed returns about how many bytes of log a position would cease to hold.
func (r Appraiser) bytesPassed(c *consumer, p *wire.Position) int64 {
	to := p.Commit
	if p.Op == wire.PositionDelete || r.catchesUp(c, p) {
		to = r.st.entry.Commit
	}
	return max(0, r.bytesAt(to)-r.bytesAt(max(c.position, r.st.HeldFrom())))
}

// catchesUp reports whether an advance passes the last record of its prefix that the sweep has seen.
func (r Appraiser) catchesUp(c *consumer, p *wire.Position) bool {
	return p.Commit >= r.st.release.ledger.prefix([]byte(c.prefix)).newest
}

// bytesAt estimates the bytes of log up to a commit number, from the marks on either side of it.
func (r Appraiser) bytesAt(commit wire.Commit) int64 {
	marks, next := r.st.retention.marks, mark{commit: r.st.entry.Commit, bytes: r.st.entry.Bytes}
	if i := sort.Search(len(marks), func(i int) bool { return marks[i].commit > commit }); i < len(marks) {
		next = marks[i]
	}
	last := r.st.retention.before(commit)
	part := float64(r.st.lineage.Skips().Between(last.commit, commit)) / float64(max(1, r.st.lineage.Skips().Between(last.commit, next.commit)))
	return int64(last.bytes) + int64(min(1, part)*float64(next.bytes-last.bytes))
}

// namesPin reports whether an operation is on the position that holds the log, or would
// make one for the topic that does. Its sender must learn its outcome in order to go on.
func (r Appraiser) namesPin(p *wire.Position) bool {
	pin := r.st.pin()
	if pin.Followed != "" {
		return p.Op == wire.PositionOpen && r.st.entry.Command.Gateway && hasPrefix(p.Prefix, pin.Followed)
	}
	return pin.Consumer == string(p.Name) || p.Op == wire.PositionOpen && pin.Topic != "" && hasPrefix([]byte(pin.Topic), string(p.Prefix))
}

// Kafka rates a fetch as it would the commit that the fetch makes possible.
func (r Appraiser) Kafka() Appraisal {
	k, best := newKafkaCall(r.st), Appraisal{Use: NoUse}
	if k == nil {
		return best
	}
	if k.Take && r.namesPin(k.open(0)) {
		return Appraisal{Use: Unblocks}
	} else if k.Take {
		return r.Reader()
	}
	k.decide()
	for _, g := range k.changed {
		best.Use = max(best.Use, SomeUse)
		if k.Op == wire.KafkaAssigned {
			best.Use = max(best.Use, r.Reader().Use)
		}
		if g.Name == "" {
			continue
		}
		before := k.group(g.Name)
		if k.reads(g) && !k.reads(before) { // the client cannot begin without this
			best.Use = max(best.Use, r.Reader().Use)
		}
		for _, item := range k.Items {
			was, is, c := before.Shares[item.Share], g.Shares[item.Share], *r.st.consumers.at(k.position(g.Name, item.Share))
			to, isNear := wire.Position{Commit: is.Position}, r.bytesAt(c.position) <= r.near
			if item.Last != 0 {
				best.Use = max(best.Use, r.Reader().Use)
			}
			if k.Op == wire.KafkaTakeBack { // the group cannot begin without this
				best.Use = max(best.Use, r.Reader().Use)
			}
			switch {
			case k.Op == wire.KafkaPassed || k.Op == wire.KafkaTakeBack:
				to.Commit = k.positionAfter(g, item)
			case k.Op == wire.KafkaFetched && is.Position == was.Position:
				c.position, to.Commit = was.Reach(), is.Reach()
			default: // a commit counts even if the position waits for the parent, which its client may read only afterwards
				c.position = was.Position
			}
			if to.Commit <= c.position || !r.st.release.ledger.hasRecordAhead(&c) {
				continue
			}
			passes := r.bytesPassed(&c, &to)
			best.Use, best.Strides = max(best.Use, Advances), best.Strides || passes >= r.reach || r.catchesUp(&c, &to)
			if isNear {
				best.Use, best.Passes = Frees, max(best.Passes, passes)
			}
		}
	}
	return best
}
