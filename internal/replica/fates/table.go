// Package fates is the replicated table of fleet commands: who each is for, and what has become of it there.
//
// An edge gives a gateway a command's payload only after this table has permitted that, in log order with
// cancellations. So a cancellation is final once it is committed, whatever any edge or backup has heard, and
// the table knows every gateway that may have had the command.
//
// A recipient takes its name and two bytes, in blocks without pointers. Fates are counted as they change.
// All times are on the cluster's expiry clock, in milliseconds.
package fates

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Table belongs to the goroutine that applies the log. The zero Table is empty.
type Table struct {
	now      uint64
	nowAt    wire.Commit // at which it was told that
	soonest  uint64      // no further command expires before then
	byID     map[string][]*command
	commands []*command // oldest first
	parts    []*part    // by commit number
	finder   finder
	hashed   hashed
	bytes    int64 // the sum of the parts' sizes
	awaited  awaited
	review   review
	early    earlyCancellations
	// epoch counts snapshots. A part's stages are shared with one unless the part is of this epoch.
	epoch   uint64
	scratch scratch
}

// A stage is how far one recipient has come. Its fate depends also on how its command stands.
type stage = byte

const (
	waiting    stage = iota // no edge has been permitted to hand it the payload
	missed                  // the same, and the last review found that it will not come to the record
	handed                  // an edge has been permitted
	delivered               // and then its position passed the command
	unknowable              // or else it may have been given a notice since, so its position proves nothing
	stageCount
)

// A summary is all of a command but its recipients.
type summary struct {
	id, sender    string
	before, after string // its wire.Template
	// reach is the length of the shortest start of before that its sender had the right to, or more than all if there is none.
	reach     int
	digest    [16]byte
	total     uint32 // 0 if it was cancelled before any part came, in format 5
	expiry    uint64
	cancelled wire.Commit // at which it was, or 0
	expiredAt wire.Commit // at which the log passed its expiry, or 0
	salvaged  bool        // a history that was lost may have sent and delivered any of it
	changed   uint64      // when it was last sent, cancelled or confirmed
	counts    [stageCount]uint32
	dropped   uint32 // parts that have been forgotten
}

type command struct {
	summary
	parts  []*part  // by commit number
	firsts []uint32 // those of its parts, sorted
	bytes  int64    // the sum of their sizes
}

// A part is consecutive recipients, with consecutive commit numbers.
type part struct {
	command *command
	commit  wire.Commit // of its first recipient
	first   uint32      // that one's index in the command's list
	names   wire.Names  // never changed
	marks   []uint32    // where every markStep-th name begins
	readers []uint64    // the wire.ReaderOf each name, or nil: see hashed
	stages  []stage
	epoch   uint64
}

const markStep = 32

func (p *part) name(i int) []byte {
	rest := p.namesFrom(i)
	return rest[1:][:rest[0]]
}

func (p *part) namesFrom(i int) wire.Names {
	rest := p.names[p.marks[i/markStep]:]
	for range i % markStep {
		rest = rest[1+int(rest[0]):]
	}
	return rest
}

// sizeOf returns what a part counts against the limits.
func sizeOf(names wire.Names, count int) int64 { return int64(128 + len(names) + count) }

func (c *summary) appendTopic(dst, gateway []byte) []byte {
	return append(append(append(dst, c.before...), gateway...), c.after...)
}

func (c *summary) stored() (n uint32) {
	for _, count := range c.counts {
		n += count
	}
	return n
}

func (c *summary) expired(now uint64) bool {
	return c.cancelled == 0 && c.expiry != 0 && now >= c.expiry
}

// live reports whether recipients can still be given the payload.
func (c *summary) live(now uint64) bool { return c.cancelled == 0 && !c.expired(now) }

func (c *summary) fate(s stage, now uint64) wire.Fate {
	switch {
	case s == delivered:
		return wire.FateDelivered
	case s == unknowable:
		return wire.FateMayHaveHad
	case c.live(now) && s != missed:
		return wire.FatePending
	case s == handed || c.salvaged:
		return wire.FateMayHaveHad
	case c.live(now):
		return wire.FateMissed
	case c.cancelled != 0:
		return wire.FateCancelled
	}
	return wire.FateExpired
}

func (c *summary) state(now uint64) wire.CommandState {
	s := wire.CommandState{
		Cancelled: c.cancelled != 0, Expired: c.expired(now), Salvaged: c.salvaged,
		Expiry: c.expiry, Digest: c.digest, Total: c.total, Stored: c.stored(),
	}
	s.Counts[c.fate(waiting, now)] = s.Total - s.Stored
	for at, count := range c.counts {
		s.Counts[c.fate(stage(at), now)] += count
	}
	return s
}

// allows reports whether a credential may operate on the command: it is its sender, or has the right to every topic that it could have.
func (c *summary) allows(sender []byte, rights wire.Prefixes) bool {
	return c.total == 0 || c.sender == string(sender) || rights.Cover([]byte(c.before))
}

// Advance tells the table the time at a commit number. It never goes back.
func (t *Table) Advance(now uint64, at wire.Commit) {
	if now > t.now {
		t.hashed.forget(now)
	}
	if t.now, t.nowAt = max(t.now, now), at; t.now < t.soonest {
		return
	}
	t.soonest = math.MaxUint64
	for _, c := range t.commands {
		switch {
		case c.expiry == 0 || c.expiredAt != 0:
		case c.expiry <= t.now:
			c.expiredAt = at
		default:
			t.soonest = min(t.soonest, c.expiry)
		}
	}
}

// Empty reports whether the table has no command.
func (t *Table) Empty() bool { return len(t.commands) == 0 }

// A Call is a client's request, at its place in the log.
type Call struct {
	*wire.FleetRequest
	Sender []byte
	At     wire.Commit
	Format wire.Format
	Keys   []wire.Key // of a part's names, if the caller has them; they only save time
}

// Send adds a part to its command, unless it is there already. It calls store to make the part's
// records, which returns why it has made none, or "". Ended commands' names are kept up to keepBytes.
func (t *Table) Send(call Call, keepBytes int64, store func() (refusal string)) (_ wire.Result, reason string) {
	p, c := &call.Part, t.target(call)
	switch {
	case c == nil && t.early.stop(call):
		return wire.Closed, wasCancelled
	case c == nil:
	case !c.allows(call.Sender, call.Rights):
		return wire.Forbidden, notAllowed
	case c.total != 0 && (c.digest != p.Digest || c.total != p.Total || c.before != string(p.Topic.Before) || c.after != string(p.Topic.After)):
		return wire.Conflict, "its id is that of a command with another topic, list or payload"
	case c.total != 0 && c.stored() == c.total || c.has(p.First):
		return wire.OK, ""
	case c.cancelled != 0:
		return wire.Closed, wasCancelled
	case c.expired(t.now):
		return wire.Closed, "it has expired"
	case c.salvaged:
		return wire.Closed, "the cluster has gone back in time, and the history that was lost may have sent the rest"
	case c.expiry != p.Expiry || c.stored()+uint32(p.Count) > c.total:
		return wire.Conflict, "this part does not fit its others"
	}
	if err := p.Check(); err != nil {
		return wire.Invalid, err.Error()
	}
	if reason = t.checkShare(call); reason != "" {
		return wire.Refused, reason
	}
	if reason = t.makeRoom(c == nil, sizeOf(p.Names, int(p.Count)), keepBytes); reason == "" {
		reason = store()
	}
	if reason != "" {
		return wire.Refused, reason
	}
	if c == nil {
		c = t.add(summary{
			id: string(call.ID), sender: string(call.Sender), before: string(p.Topic.Before), after: string(p.Topic.After),
			reach: reachOf(call), digest: p.Digest, total: p.Total, expiry: p.Expiry,
		})
	}
	t.addPart(&part{command: c, commit: call.At, first: p.First, names: slices.Clone(p.Names), stages: make([]stage, p.Count)})
	t.hashed.add(t.parts[len(t.parts)-1], call.Keys, t.now)
	c.counts[waiting], c.changed = c.counts[waiting]+uint32(p.Count), t.now
	return wire.OK, ""
}

const (
	notAllowed   = "another credential has sent it, and this one lacks the right to its topics"
	wasCancelled = "it has been cancelled"
)

func (c *command) has(first uint32) bool {
	_, found := slices.BinarySearch(c.firsts, first)
	return found
}

func (t *Table) add(s summary) *command {
	if t.byID == nil {
		t.byID = map[string][]*command{}
	}
	if s.expiry != 0 {
		t.soonest = min(t.soonest, s.expiry)
	}
	c := &command{summary: s}
	t.byID[s.id], t.commands = append(t.byID[s.id], c), append(t.commands, c)
	return c
}

func (t *Table) addPart(p *part) {
	c, offset := p.command, 0
	p.marks = make([]uint32, 0, len(p.stages)/markStep+1)
	t.finder.add(p)
	for i, name := range p.names.All() {
		if i%markStep == 0 {
			p.marks = append(p.marks, uint32(offset))
		}
		offset += 1 + len(name)
	}
	at, _ := slices.BinarySearch(c.firsts, p.first)
	c.parts, c.firsts = append(c.parts, p), slices.Insert(c.firsts, at, p.first)
	size := sizeOf(p.names, len(p.stages))
	p.epoch, t.parts, c.bytes, t.bytes = t.epoch, append(t.parts, p), c.bytes+size, t.bytes+size
}

// Cancel ends a command, unless it has ended. An id that is unknown is remembered, since its first part may be on its way.
func (t *Table) Cancel(call Call) (_ wire.Result, reason string) {
	c, ambiguous := t.meant(call)
	if ambiguous {
		return wire.Conflict, t.severalHaveID(call)
	}
	if c == nil && call.Format.Has(rule.FleetEarlyCancellation) {
		return t.early.remember(call, t.now)
	}
	if c == nil {
		if reason = t.makeRoom(true, 0, MaxBytes); reason != "" {
			return wire.Refused, reason
		}
		c = t.add(summary{id: string(call.ID), sender: string(call.Sender)})
	}
	if !c.allows(call.Sender, call.Rights) {
		return wire.Forbidden, notAllowed
	}
	spared := c.isSparedBy(call)
	if spared || len(call.SentBy) == 0 && c.sender != string(call.Sender) && c.isNarrow() {
		_, _ = t.early.remember(call, t.now) // a command that is on its way may be meant; a full list must not keep this one from being cancelled
	}
	if spared {
		return wire.Conflict, "the command that failed to be sent is not stored; another sender's has this id, and has not been cancelled"
	}
	if c.live(t.now) {
		c.cancelled, c.changed = call.At, t.now
	}
	return wire.OK, ""
}

// Has reports whether an id is known.
func (t *Table) Has(id []byte) bool { return t.byID[string(id)] != nil }

// A page of recipients ends with the part that brings it to pageBytes, or after pageParts.
const pageBytes, pageParts = 128 << 10, 128

// Describe fills in the answer to a call that has had a result, with a page of recipients if it asks for one. It changes nothing.
func (t *Table) Describe(call Call, result wire.Result, reason string) (a wire.FleetAnswer) {
	a = wire.FleetAnswer{Token: call.Token, Result: result, Clock: t.now, Data: []byte(reason)}
	c, ambiguous := t.meant(call)
	if c != nil && !ambiguous && c.allows(call.Sender, call.Rights) {
		a.CommandState = c.state(t.now)
		a.Useful = call.Format.Has(rule.FleetUsefulAnswers) && call.Op != wire.FleetStatus && c.wasChangedAt(call.At)
	}
	switch {
	case result != wire.OK:
	case ambiguous:
		a.Result, a.Data = wire.Conflict, []byte(t.severalHaveID(call))
	case c == nil && len(call.SentBy) > 0:
		a.Result, a.Cancelled, a.Data = wire.NotFound, t.early.own(call) != nil, []byte(t.noneOfSender(call))
	case c == nil && t.early.own(call) != nil:
		a.Result, a.Cancelled, a.Data = wire.NotFound, true, []byte("no command has this id, and since it is cancelled none will that this credential may cancel")
	case c == nil:
		a.Result, a.Data = wire.NotFound, []byte("no command has this id")
	case !c.allows(call.Sender, call.Rights):
		a.Result, a.Data = wire.Forbidden, []byte(notAllowed)
	case c.total == 0:
		a.Result, a.Data = wire.NotFound, []byte("no command has this id, and since it is cancelled none will")
	case call.List == 0 && call.Op != wire.FleetSend:
		a.Data = []byte(c.sender)
	case !anyOf(call.List, &a.Counts):
	case c.dropped > 0:
		a.Result, a.Data = wire.Truncated, []byte("it has ended, and the cluster has forgotten its recipients' names to make room")
	default:
		a.Data, a.NextPage = c.page(call.List, int(call.Page), t.now)
	}
	return a
}

// wasChangedAt reports whether the newest request, at a commit number, has cancelled the command or added a part.
func (c *command) wasChangedAt(at wire.Commit) bool {
	return c.cancelled == at || len(c.parts) > 0 && c.parts[len(c.parts)-1].commit == at
}

func anyOf(fates wire.Fates, counts *[wire.FateCount]uint32) bool {
	for f, count := range counts {
		if count > 0 && fates.Has(wire.Fate(f)) {
			return true
		}
	}
	return false
}

func (c *command) page(fates wire.Fates, from int, now uint64) (page []byte, next uint32) {
	for at := from; at < len(c.parts); at++ {
		if len(page) >= pageBytes || at == from+pageParts {
			return page, uint32(at)
		}
		p := c.parts[at]
		for i, name := range p.names.All() {
			if fate := c.fate(p.stages[i], now); fates.Has(fate) {
				page = wire.AppendRecipient(page, fate, name)
			}
		}
	}
	return page, 0
}

func (t *Table) setStage(p *part, i int, s stage) {
	if p.epoch != t.epoch {
		p.stages, p.epoch = slices.Clone(p.stages), t.epoch
	}
	p.command.counts[p.stages[i]]--
	p.command.counts[s]++
	p.stages[i] = s
}

// Salvage notes that the log has gone back in time, and is known to share its parent's history through a commit number.
// The parent may have delivered any command that is not known to have ended by then.
func (t *Table) Salvage(shared wire.Commit) {
	for _, c := range t.commands {
		if (c.cancelled == 0 || c.cancelled > shared) && (c.expiredAt == 0 || c.expiredAt > shared) {
			c.salvaged = true
		}
	}
}

// CancelSalvaged cancels the commands that were live at a salvage.
func (t *Table) CancelSalvaged(at wire.Commit) {
	for _, c := range t.commands {
		if c.salvaged && c.live(t.now) {
			c.cancelled, c.changed = at, t.now
		}
	}
}
