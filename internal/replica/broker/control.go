package broker

import (
	"encoding/binary"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/revocations"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/session"
)

// The primary's own commands. Each uses one commit number, and may be repeated.
const (
	kindVerdicts     = wire.KindBroker + iota // see pending.go
	kindConfigure                             // | fields 1 | initial 1 | 7 limits of 8 |
	kindFull                                  // | full 1 |
	kindRevoke                                // key and name; | issued before 8 |
	kindEndSession                            // key; | session 8 |
	kindDropConsumer                          // name; | owner, from format 2 on |
	kindDisown                                // empty

	// From format 2 on.
	kindDropTopics // | discard 1 | prefix |
)

// The reasons, beside an invalid limit, for which Part.Err is set.
var (
	ErrNoSession        = errors.New("the credential has no such live session")
	ErrNoConsumer       = topiclog.ErrNoConsumer
	ErrFutureRevocation = revocations.ErrFuture
	ErrVerdictsDiffer   = errors.New("the verdicts in the log differ from this replica's")
)

var le = binary.LittleEndian

// AppendInitialLimits appends the command that gives a new cluster its limits.
// It changes nothing once any limits have been committed.
func AppendInitialLimits(dst []byte, l Limits) []byte {
	return appendLimits(dst, l, limits.AllFields, true)
}

// AppendConfigure appends the command that sets the given fields of the limits.
func AppendConfigure(dst []byte, l Limits, fields Fields) []byte {
	return appendLimits(dst, l, fields, false)
}

func appendLimits(dst []byte, l Limits, fields Fields, initial bool) []byte {
	body := []byte{byte(fields), wire.Flag(initial, 1)}
	for _, v := range l.Values() {
		body = le.AppendUint64(body, uint64(v))
	}
	return (&wire.Command{Kind: kindConfigure, Body: body}).Append(dst)
}

// AppendFull appends the command that says whether the disk budget is used up.
// While it is, leases are frozen and Limits.KeepBytes keeps nothing.
func AppendFull(dst []byte, full bool) []byte {
	return (&wire.Command{Kind: kindFull, Body: []byte{wire.Flag(full, 1)}}).Append(dst)
}

// AppendRevoke appends the command that revokes the certificates of name that
// were issued before a time in Unix nanoseconds. The session is left alone,
// since a newer certificate may carry on with it.
func AppendRevoke(dst []byte, name string, issuedBefore uint64) []byte {
	return named(kindRevoke, name, le.AppendUint64(nil, issuedBefore)).Append(dst)
}

// AppendEndSession appends the command that ends session id of the credential
// called name. With id 0 it ends whichever session is live.
func AppendEndSession(dst []byte, name string, id wire.SessionID) []byte {
	return named(kindEndSession, name, le.AppendUint64(nil, uint64(id))).Append(dst)
}

// AppendDropConsumer appends the command that deletes a named position of this
// owner. Without an owner it deletes anyone's but a gateway's.
func AppendDropConsumer(dst []byte, name, owner string) []byte {
	return named(kindDropConsumer, name, []byte(owner)).Append(dst)
}

// AppendDropTopics appends the command that forgets the topics of a prefix that
// have no retained records, or with discard all of them. It needs format 2.
func AppendDropTopics(dst []byte, prefix string, discard bool) []byte {
	return (&wire.Command{Kind: kindDropTopics, Body: append([]byte{wire.Flag(discard, 1)}, prefix...)}).Append(dst)
}

// Knowing returns an operator's commands with the commit number at which the
// operator last saw the cluster. However late they run, they then undo nothing
// that was done after it. It needs format 2.
func Knowing(commit wire.Commit, commands []byte) (marked []byte) {
	for cmd := new(wire.Command); len(commands) > 0; marked = cmd.Append(marked) {
		commands, _ = cmd.Next(commands)
		cmd.Heard = commit
	}
	return marked
}

// AppendDisown appends the command that forgets every session and receipt, for
// a cluster salvaged from an incomplete log. All else is kept.
func AppendDisown(dst []byte) []byte { return (&wire.Command{Kind: kindDisown}).Append(dst) }

// named cuts a name that is too long to one byte over the limit, which keeps
// the envelope whole and matches nothing.
func named(kind wire.Kind, name string, body []byte) *wire.Command {
	return &wire.Command{Kind: kind, Key: wire.KeyOf(name), Name: []byte(name[:min(len(name), wire.MaxName+1)]), Body: body}
}

// control runs one of the primary's own commands.
func (b *Broker) control() error {
	cmd, at := &b.entry.Command, b.entry.At
	c := wire.NewCursor(cmd.Body)
	switch {
	case cmd.Kind == kindVerdicts:
		return b.logVerdicts(at, cmd.Body)
	case cmd.Kind == kindConfigure && c.Len() == 2+8*len(limits.Values{}):
		fields, initial := Fields(c.U8()), c.U8() != 0
		var v limits.Values
		for i := range v {
			v[i] = int64(c.U64())
		}
		if initial && b.limits.Configured() {
			return nil
		}
		changed := b.limits.Current().With(v.Limits(), fields)
		if initial {
			fields = 0 // they may be the defaults
		}
		return b.limits.Change(b.table, changed, fields)
	case cmd.Kind == kindFull && c.Len() == 1:
		b.table.SetFrozen(c.U8() != 0)
		return nil
	case cmd.Kind == kindShutOut && b.entry.Format.Has(rule.MQTTShutOut) && c.Len() == 0:
		b.shutOut()
		return nil
	case cmd.Kind == kindRevoke && c.Len() == 8:
		return b.revoke(wire.Revocation{Key: cmd.Key, IssuedBefore: c.U64()}, cmd.Name)
	case cmd.Kind == kindEndSession && c.Len() == 8:
		id := session.ID(c.U64())
		if id == 0 {
			id = b.table.Live(cmd.Key)
		}
		if b.entry.Unseen(wire.Commit(id)) || !b.table.End(at, cmd.Key, id) {
			return ErrNoSession
		}
		return nil
	case cmd.Kind == kindDisown && c.Len() == 0:
		b.table.Disown(at)
		b.mqtt.Disown(b.entry.Format, b.entry.At, 0, false)
		return nil
	case cmd.Kind == kindDropConsumer:
		return b.topicLog.DropPosition(string(cmd.Name), string(cmd.Body))
	case cmd.Kind == kindDropTopics && b.entry.Format.Has(rule.TopicDeletion) && c.Len() > 0:
		return b.topicLog.DropTopics(string(cmd.Body[1:]), cmd.Body[0] != 0)
	case cmd.Kind == kindFollow && b.entry.Format.Has(rule.GatewayHolds) && c.Len() >= followHeadSize:
		return b.follow(cmd.Body)
	case cmd.Kind == kindKeep && b.entry.Format.Has(rule.ReleaseByTopic) && c.Len() >= keepHeadSize:
		return b.topicLog.Keep(c.Commit(), c.Commit(), cmd.Body[keepHeadSize:])
	case cmd.Kind >= kindStopSparing && cmd.Kind <= kindVisit && b.entry.Format.Has(rule.SizeLimitSparesCommands):
		return b.roomCommand()
	case (cmd.Kind == kindSkipped || cmd.Kind == kindMargin) && b.entry.Format.Has(rule.CountedClockJumps) && c.Len() == 8:
		b.setTiming(cmd.Kind, c.U64())
		return nil
	case cmd.Kind == kindLead && b.entry.Format.Has(rule.ClockLead) && c.Len() == 8:
		b.dates.SetLead(int64(c.U64()))
		return nil
	case cmd.Kind == kindBranch && b.entry.Format.Has(rule.HistoryBranches) && c.Len() == 16:
		b.lineage.Branch(wire.Commit(c.U64()), wire.Commit(c.U64()))
		return nil
	case cmd.Kind == kindRestored && b.entry.Format.Has(rule.RestoreNotice) && c.Len() == 8:
		b.restored(wire.Commit(c.U64()))
		return nil
	case cmd.Kind >= kindBeginHistory && cmd.Kind <= kindConfirmDisks && b.entry.Format.Has(rule.ExplicitRestores), cmd.Kind == kindRemakeMQTT && b.entry.Format.Has(rule.MQTTRemadePositions):
		return b.historyCommand()
	case cmd.Kind >= kindDecide && cmd.Kind <= kindAdoptRevocation && b.entry.Format.Has(rule.Directory):
		return b.directoryCommand()
	case (cmd.Kind == kindGrow || cmd.Kind == kindFirstLimits) && b.entry.Format.Has(rule.GrowingLimits):
		return b.growthCommand()
	case cmd.Kind >= kindPlan && cmd.Kind <= kindFork && b.entry.Format.Has(rule.Lineups):
		return b.lineupCommand()
	case cmd.Kind >= kindPlanSplit && cmd.Kind <= kindAdoptMap && b.entry.Format.Has(rule.Splits):
		return b.splitCommand()
	case cmd.Kind == kindBind && b.entry.Format.Has(rule.Bindings) && c.Len() == bindSize:
		b.bindings.bind(b.entry)
		return nil
	case cmd.Kind == kindAudit && b.entry.Format.Has(rule.AuditTrail):
		return b.trail.record(b.entry, b.dates.Date())
	case cmd.Kind >= kindOffer && cmd.Kind <= kindRelist && b.entry.Format.Has(rule.Archive), cmd.Kind == kindGiveUpArchived && b.entry.Format.Has(rule.ArchiveHoles):
		return b.archiveCommand()
	case cmd.Kind > kindDisown:
		b.stopAtUnknown()
		return b.err
	}
	b.entry.Malformed++
	return fmt.Errorf("%w: a command of kind %d with a body of %d bytes", wire.ErrMalformed, cmd.Kind, len(cmd.Body))
}
