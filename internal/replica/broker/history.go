package broker

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/lineage"
)

// A group goes back in time only by an operator's command, which begins a new history in its log.
// The state here is what the log has been told of that. All of these commands need format 5.
const (
	kindBeginHistory  = wire.KindBroker + 40 + iota // | id 16 | parent 16 | shared 8 |, and from format 8 on perhaps | packet ids 2 | unasked 1 |
	kindRemakeName                                  // the owner's key and name; | shares 2 | name length 1 | name | prefix |
	kindFinishRestore                               // | began 8 | cancel 1 | wire.Prefixes of reports |
	kindPutBack                                     // | shared 8 | seen 8 |
	kindConfirmDisks                                // empty
	kindRemakeMQTT                                  // from format 6 on; | root 8 | filter length 2 | filter |, and then as kindRemakeName
)

// Lineage returns the present one.
func (b *Broker) Lineage() Lineage { return b.lineage.Summary() }

// AppendBeginHistory appends the command that begins a history. It must be the first of an entry that skips numbers.
// It forgets every session and receipt, since those cannot show what ran in the part of the parent's log that is lost.
func AppendBeginHistory(dst []byte, id, parent [16]byte, shared wire.Commit) []byte {
	return (&wire.Command{Kind: kindBeginHistory, Body: wire.AppendU64(slices.Concat(id[:], parent[:]), shared)}).Append(dst)
}

// AppendBeginHistoryWith is AppendBeginHistory for format 8. It gives Lineage.Unasked, and how many further MQTT packet ids each session skips, which is otherwise a hash of the id.
func AppendBeginHistoryWith(dst []byte, id, parent [16]byte, shared wire.Commit, packetIDs uint16, unasked bool) []byte {
	body := le.AppendUint16(wire.AppendU64(slices.Concat(id[:], parent[:]), shared), packetIDs)
	return (&wire.Command{Kind: kindBeginHistory, Body: append(body, wire.Flag(unasked, 1))}).Append(dst)
}

// AppendFinishRestore appends the command that lets the history which began at a commit number release records.
// It also delivers the commands that were waiting for gateways, or cancels them. Topics under reports are not commands.
func AppendFinishRestore(dst []byte, began wire.Commit, cancel bool, reports ...string) []byte {
	body := append(append(wire.AppendU64(nil, began), wire.Flag(cancel, 1)), wire.PrefixesOf(reports)...)
	return (&wire.Command{Kind: kindFinishRestore, Body: body}).Append(dst)
}

// AppendPutBack appends the command that stops the group.
func AppendPutBack(dst []byte, p PutBack) []byte {
	return (&wire.Command{Kind: kindPutBack, Body: wire.AppendU64(wire.AppendU64(nil, p.Shared), p.Seen)}).Append(dst)
}

// AppendConfirmDisks appends the command by which an operator says that the group's disks are current.
func AppendConfirmDisks(dst []byte) []byte {
	return (&wire.Command{Kind: kindConfirmDisks}).Append(dst)
}

// historyCommand runs one of those commands.
func (b *Broker) historyCommand() (err error) {
	cmd := &b.entry.Command
	name, remakes := decodeRemake(cmd)
	switch c := wire.NewCursor(cmd.Body); {
	case cmd.Kind == kindBeginHistory && (c.Len() == 40 || c.Len() == 43 && b.entry.Format.Has(rule.SalvagedGroups)) && b.lineage.MayBeginHistory():
		id, parent, shared := c.ID(), c.ID(), c.Commit()
		packetIDs, apart, unasked := xxh3.Hash(id[:]), c.Len() > 0, false
		if apart {
			packetIDs, unasked = uint64(c.U16()), c.U8() != 0
		}
		b.beginHistory(id, parent, shared, packetIDs, apart)
		b.lineage.SetUnasked(unasked)
	case remakes:
		err = b.topicLog.Remake(name)
	case cmd.Kind == kindFinishRestore && c.Len() >= 9 && c.Len() <= 9+wire.MaxReportsSize:
		err = b.lineage.FinishRestore(c.Commit(), c.U8() != 0, wire.Prefixes(cmd.Body[9:]))
		if err == nil && b.Lineage().Cancelled == b.lineage.Began() {
			b.fates.CancelSalvaged(b.entry.At)
		}
	case cmd.Kind == kindPutBack && c.Len() == 16:
		b.lineage.NotePutBack(PutBack{Shared: c.Commit(), Seen: c.Commit()})
	case cmd.Kind == kindConfirmDisks && c.Len() == 0:
		b.lineage.ConfirmDisks()
	default:
		b.entry.Malformed++
		return fmt.Errorf("%w: a command of kind %d with a body of %d bytes", wire.ErrMalformed, cmd.Kind, len(cmd.Body))
	}
	b.lineage.EndCommand(b.dates.Date())
	return err
}

func (b *Broker) beginHistory(id, parent [16]byte, shared wire.Commit, packetIDs uint64, apart bool) {
	shared = b.lineage.BeginHistory(id, parent, shared, func(yield func(lineage.LastWrite) bool) {
		b.Topics("")(func(t Topic) bool { return yield(lineage.LastWrite{Topic: t.Name, Commit: t.Last}) })
	})
	b.fates.Salvage(shared)
	b.table.Disown(b.entry.At)
	b.mqtt.Disown(b.entry.Format, b.entry.At, packetIDs, apart)
	_ = b.lineups.CallOff(b.lineups.Given) // it fails if none is planned
}
