package broker

import (
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A keep command holds a copy of every record above one commit number, and
// through another, that has not been released. It may hold released ones too, so
// it is right however late it runs. The copies are a parcel. The floor stays below
// a parcel's command until another has replaced it, so all that protects the log
// protects them.
//
//	| after 8 | through 8 | records, each as wire.Record.AppendStamped gives it |
const kindKeep = wire.KindBroker + 22

const keepHeadSize = 16

// AppendKeep appends the command that keeps a stretch's records. It needs format 2.
func AppendKeep(dst []byte, s *logread.Remains) []byte {
	body := append(wire.AppendU64(wire.AppendU64(nil, s.After), s.Through), s.Records...)
	return (&wire.Command{Kind: kindKeep, Body: body}).Append(dst)
}

// The command that stops sparing is from format 7 on, where it is empty. From format 8 on it may list interests.
//
//	| key 8 for each interest |
const kindStopSparing = wire.KindBroker + 100

// AppendStopSparing appends the command that lets the size limit take gateways' unread records too, of those
// that precede it. With interests, it takes only the records that are spared for no other.
func AppendStopSparing(dst []byte, interests ...InterestKey) []byte {
	var body []byte
	for _, key := range interests {
		body = wire.AppendU64(body, key)
	}
	return (&wire.Command{Kind: kindStopSparing, Body: body}).Append(dst)
}

func (b *Broker) giveUp(body []byte) error {
	var interests []InterestKey
	c := wire.NewCursor(body)
	for c.Len() >= 8 {
		interests = append(interests, InterestKey(c.U64()))
	}
	if err := c.Finish("a list of interests"); err != nil {
		b.entry.Malformed++
		return err
	}
	b.topicLog.GiveUp(interests)
	return nil
}

const kindFit = wire.KindBroker + 101 // from format 8 on; | of 8 | bytes 8 | pass 8 |

// AppendFit appends the command that adapts retention to the room on the disks.
func AppendFit(dst []byte, f Fit) []byte {
	return (&wire.Command{Kind: kindFit, Body: wire.AppendU64(wire.AppendU64(wire.AppendU64(nil, uint64(f.Of)), uint64(f.Bytes)), uint64(f.Pass))}).Append(dst)
}

// roomCommand runs one of those with which the primary makes room.
func (b *Broker) roomCommand() error {
	cmd, c := &b.entry.Command, wire.NewCursor(b.entry.Command.Body)
	switch {
	case cmd.Kind == kindStopSparing && c.Len() == 0:
		b.topicLog.StopSparing()
		return nil
	case cmd.Kind == kindStopSparing && b.entry.Format.Has(rule.LargestInterestsGoFirst):
		return b.giveUp(cmd.Body)
	case cmd.Kind == kindFit && b.entry.Format.Has(rule.FitToDisk) && c.Len() == 24:
		b.topicLog.SetFit(Fit{Of: int64(c.U64()), Bytes: int64(c.U64()), Pass: int64(c.U64())})
		return nil
	case cmd.Kind == kindVisit && b.entry.Format.Has(rule.VisitsOutOfTurn):
		return b.visit(cmd.Body)
	}
	b.stopAtUnknown()
	return b.err
}

// CountSpared is topiclog.State.CountSpared.
func (b *Broker) CountSpared(h *Holdings, records []byte, through wire.Commit, weight float64) {
	b.topicLog.CountSpared(h, records, through, weight)
}

// UnsparedFor is topiclog.State.UnsparedFor.
func (b *Broker) UnsparedFor(interest Interest) wire.Commit { return b.topicLog.UnsparedFor(interest) }

// Parcel implements logread.Decoder.
func (d *Decoder) Parcel(e *vsr.Entry, at wire.Commit) (records []byte, found bool) {
	for d.walk.Start(e); d.walk.Next(); {
		if cmd := &d.walk.Command; d.walk.At == at && cmd.Kind == kindKeep && len(cmd.Body) >= keepHeadSize {
			return cmd.Body[keepHeadSize:], true
		}
	}
	return nil, false
}
