package broker

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/fates"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

// This file joins package fates to the log, the topics and the positions.

const (
	// Names of commands that have ended may take a sixteenth of the disk budget, and at least leastFleetBytes.
	leastFleetBytes = 1 << 20
	// No page of recipients is added to a batch's answers beyond mostPageBytes, so that those fit a frame.
	mostPageBytes = 1 << 20
)

// fleetCall returns the running command, if it is a fleet request.
func fleetCall(entry *apply.Entry) (call fates.Call, wellFormed bool) {
	call = fates.Call{FleetRequest: new(wire.FleetRequest), Sender: entry.Command.Name, At: entry.At, Format: entry.Format}
	return call, call.Decode(entry.Command.Body) == nil && (len(call.SentBy) == 0 || entry.Format.Has(rule.FleetNamedSender))
}

// fleetRequest runs a command of wire.KindFleet.
func (b *Broker) fleetRequest(out *[]byte) {
	call, wellFormed := fleetCall(b.entry)
	if !wellFormed {
		b.entry.SkipMalformed(out)
		return
	}
	b.fates.Advance(b.ExpiryClock(), call.At)
	b.verdict.needed = b.verdict.needed || call.Op == wire.FleetSend
	result, reason := wire.OK, ""
	switch {
	case b.revocations.SenderMayBeRevoked():
		result = wire.RetryLater
	case call.Op == wire.FleetSend:
		b.writers.sample(b.entry, b)
		call.Keys = b.ahead.keysOfPart()
		result, reason = b.fates.Send(call, max(leastFleetBytes, b.limits.Current().KeepBytes/4), func() string { return b.storePart(&call.Part) })
	case call.Op == wire.FleetCancel:
		result, reason = b.fates.Cancel(call)
	case call.Page == 0:
		b.fates.ReviewCommand(call.ID, b.prospect())
	}
	b.entry.Fold(uint64(result), uint64(call.At))
	if out != nil {
		*out = b.answerFleet(*out, call, result, reason)
	}
}

func (b *Broker) answerFleet(dst []byte, call fates.Call, result wire.Result, reason string) []byte {
	if call.List != 0 && len(dst) > mostPageBytes {
		result = wire.RetryLater
	}
	a := b.fates.Describe(call, result, reason)
	if a.Result == wire.NotFound && b.lineage.Began() != 0 {
		a.Data = append(a.Data, "; if it was sent in the time that a salvage has lost, gateways may have had it"...)
	}
	if a.Result == wire.OK && call.Op == wire.FleetSend && len(dst) <= mostPageBytes {
		a.Data = b.topicLog.Register().Unknown(&call.Part, call.Keys).Data()
	}
	return a.Append(dst)
}

// storePart makes a record for each recipient, or for none.
func (b *Broker) storePart(p *wire.FleetPart) (refusal string) {
	var space [wire.MaxTopic]byte
	var refs [wire.MaxPartRecipients]flat.Ref
	var made []flat.Ref
	unfetched := p.Names
	for i, name := range p.Names.All() {
		if i%groupSize == 0 {
			unfetched = prefetchRecipients(b.topicLog.Prefetcher(), &p.Topic, unfetched)
		}
		topic, before := p.Topic.AppendTopic(space[:0], name), b.topicLog.TopicCount()
		if refs[i] = b.topicLog.TopicFor(topic); refs[i] == 0 {
			for _, ref := range made {
				b.topicLog.UnmakeTopic(ref)
			}
			return fmt.Sprintf("the topic %q is new, and the cluster or the credential has as many topics as it may", topic)
		}
		if b.topicLog.TopicCount() > before {
			made = append(made, refs[i])
		}
	}
	author := wire.ShareMarkOf(b.entry.Command.Name)
	for i, ref := range refs[:p.Count] {
		at := b.entry.At + wire.Commit(i)
		offset := b.topicLog.Append(ref, at, author)
		b.verdict.add(verdict{commit: at, offset: offset})
		b.entry.Fold(uint64(ref)<<40+offset, uint64(at))
	}
	b.fleetSteps += int(p.Count)
	return ""
}

// decodePart is Decode for a command of wire.KindFleet. A recipient's record has its own commit
// number for a session, which Judge fills in. Its request number is the recipient's place in the list.
func (d *Decoder) decodePart(writes []wire.Record, time int64, want func([]byte) bool) []wire.Record {
	var m wire.FleetRequest
	if m.Decode(d.walk.Command.Body) != nil {
		return writes
	}
	p, topics := &m.Part, make([]byte, 0, wire.MaxTopic)
	for i, name := range p.Names.All() {
		if i == int(p.Count) {
			break
		}
		if cap(topics)-len(topics) < wire.MaxTopic { // the earlier records keep the old buffer, so nothing is copied
			topics = make([]byte, 0, min(4*cap(topics), 16<<10))
		}
		start := len(topics)
		if topics = p.Topic.AppendTopic(topics, name); !want(topics[start:]) {
			topics = topics[:start]
			continue
		}
		writes = append(writes, wire.Record{})
		r := &writes[len(writes)-1]
		r.Commit, r.Request, r.Time = d.walk.At+wire.Commit(i), wire.RequestNum(p.First)+wire.RequestNum(i+1), time
		r.Topic, r.Credential, r.Payload, r.Expiry, r.Headers = topics[start:len(topics):len(topics)], d.walk.Command.Name, p.Payload, p.Expiry, m.Headers
	}
	return writes
}

// doubtsPerCommand keeps each of DoubtPermits' commands to 64 KiB.
const doubtsPerCommand = 4096

// DoubtPermits returns the commands that must follow the start of a new history: see fates.Table.Doubts. Each uses one commit number.
func (b *Broker) DoubtPermits() (commands [][]byte) {
	for doubts := range slices.Chunk(b.fates.Doubts(), doubtsPerCommand) {
		var list wire.HandOver
		for _, doubt := range doubts {
			list = list.Add(doubt)
		}
		commands = append(commands, (&wire.Command{Kind: wire.KindHandOver, Body: list}).Append(nil))
	}
	return commands
}

// handOver runs a command of wire.KindHandOver.
func (b *Broker) handOver(out *[]byte) {
	list := wire.HandOver(b.entry.Command.Body)
	a := wire.FleetAnswer{Result: wire.OK, Clock: b.ExpiryClock(), Data: make([]byte, list.Len())}
	b.fates.Advance(a.Clock, b.entry.At)
	if skipped, ok := list.Skipped(b.entry.Format); ok {
		a.Data = nil
		b.entry.Fold(uint64(b.fates.Skip(skipped)), skipped.Reader)
	} else if note, ok := list.ListingNote(b.entry.Format); ok {
		a.Data = nil
		b.entry.Fold(uint64(b.fates.Note(note)), note.Reader)
	}
	b.fleetSteps += len(a.Data)
	for i := range a.Data {
		if i%groupSize == 0 {
			b.fates.PrefetchHandOvers(list, i, min(i+groupSize, len(a.Data)))
		}
		a.Data[i] = byte(b.fates.HandOver(list.At(i)))
		b.entry.Fold(uint64(a.Data[i]), uint64(i))
	}
	if out != nil {
		*out = a.Append(*out)
	}
}

// appraiseFleet rates a command of either kind. Gateways must be able to read their commands
// on a full disk, which that helps to empty, and an operator to call one off.
func (b *Broker) appraiseFleet(screening bool) Use {
	if b.entry.Command.Kind == wire.KindFleet {
		if call, wellFormed := fleetCall(b.entry); wellFormed && call.Op == wire.FleetCancel {
			return Unblocks
		}
		return SomeUse
	}
	list := wire.HandOver(b.entry.Command.Body)
	if reports, changes := reportsRead(b.entry, &b.fates); changes {
		return Frees
	} else if reports {
		return NoUse
	} else if screening {
		return SomeUse
	}
	for i := range list.Len() {
		if b.fates.WouldChange(list.At(i)) {
			return Frees
		}
	}
	return Unblocks
}

// reportsRead says whether the running command only reports a gateway's HTTPS read, and whether that would change anything.
func reportsRead(entry *apply.Entry, commands *fates.Table) (reports, changes bool) {
	if entry.Command.Kind != wire.KindHandOver {
		return false, false
	}
	list := wire.HandOver(entry.Command.Body)
	if skipped, ok := list.Skipped(entry.Format); ok {
		return true, commands.WouldSkip(skipped)
	}
	note, ok := list.ListingNote(entry.Format)
	return ok, ok && commands.WouldNote(note)
}

// peekFleet answers a command of either kind that is not being logged. Only a full disk has a status answered so,
// since that is as of the table's last change. A sender must not take that time for the present, so it waits.
func (b *Broker) peekFleet(dst []byte) []byte {
	if reports, changes := reportsRead(b.entry, &b.fates); reports && !changes {
		return (&wire.FleetAnswer{Result: wire.OK}).Append(dst)
	}
	call, wellFormed := fleetCall(b.entry)
	if b.entry.Command.Kind == wire.KindFleet && wellFormed && call.Op == wire.FleetStatus && b.table.Frozen() && b.fates.Has(call.ID) && !b.revocations.SenderMayBeRevoked() {
		return b.answerFleet(dst, call, wire.OK, "")
	}
	return (&wire.FleetAnswer{Token: call.Token, Result: wire.RetryLater}).Append(dst)
}

// GatewayAdvanced confirms the fleet commands that the gateway's position passes.
func (h topicsHost) GatewayAdvanced(gateway string, over topiclog.Scope, from, to wire.Commit, unhanded wire.Unhanded) {
	b := h.b
	if !b.fates.Awaits() {
		return
	}
	b.fates.Advance(b.ExpiryClock(), b.entry.At)
	cmd := &b.entry.Command
	sender := fates.Gateway{Name: cmd.Name, Reader: wire.ReaderOf(cmd.Key)}
	if !cmd.Packed || string(cmd.Name) != gateway { // any other key is only the edge's word
		sender = fates.Gateway{Name: []byte(gateway), Reader: wire.ReaderOf(wire.KeyOf(gateway))}
	}
	settled := b.fates.Confirm(b.entry.Format, sender, from, to, unhanded, func(topic []byte, commit wire.Commit) fates.Passage {
		if !over.Covers(topic) {
			return fates.NotCovered
		}
		if b.topicLog.MayBeGone(topic, commit) {
			return fates.MayBeLost
		}
		return fates.Read
	})
	b.fleetSteps += settled
	b.entry.Fold(uint64(settled), uint64(to))
}

// Reviewing reports whether a review of fleet commands' recipients is under way. It goes on only with further entries.
func (b *Broker) Reviewing() bool { return b.fates.Reviewing() }

// reviewEvery is the log time for each recipient that a review looks at. From format 6 on, each step of a delivery takes
// the place of reviewsPerStep of those, so a review stands still while a large command is being delivered.
const reviewEvery, reviewsPerStep = 10 * time.Microsecond, 4

// reviewFates tells the table an entry's time, and gives the entry's share of the work to a review of fleet commands' recipients.
func (b *Broker) reviewFates(elapsed time.Duration, empty bool) {
	steps := b.fleetSteps
	if !b.entry.Format.Has(rule.FleetReviewYields) {
		steps = 0
	}
	if b.fleetSteps = 0; b.fates.Empty() {
		return
	}
	if b.fates.Advance(b.ExpiryClock(), b.entry.Commit); !b.Reviewing() {
		return
	}
	n := fates.ReviewStep
	if !empty {
		n = max(1, int(min(fates.ReviewStep, 1+elapsed/reviewEvery))-steps*reviewsPerStep)
	}
	b.fates.ContinueReview(n, b.prospect())
}

var fleetSection = section{
	Name: "fleet", Since: rule.FleetCommands, Share: 1,
	Capture: func(b *Broker) checkpoint.Image {
		if s := b.fates.Snapshot(b.entry.Format); s != nil {
			return checkpoint.Image{Write: s.Encode}
		}
		return checkpoint.Image{}
	},
	Load: func(b *Broker, d *flat.Decoder) { b.fates.Decode(d, b.entry.Format) },
}
