package datagrams

import (
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

var newsSize = seal.ReplyOverhead + len(new(wire.News).Append(nil))

// wakeUpCredit pays for the wake-ups that follow a record until its gateway registers again.
var wakeUpCredit = (seal.MaxReplies - 2) * newsSize

// A bringer is the caller of a wire.Await.
type bringer struct {
	*caller
	term seal.Term
}

// MayBring implements reads.Bringer. A gateway that has closed its line is offline, and the log must not be told that it may have had a command.
func (b bringer) MayBring(bytes int) bool {
	return b.fits(reads.BesideRecord+bytes) && (b.way.route.Line == nil || !b.way.route.Line.Ended())
}

// Bring implements reads.Bringer.
func (b bringer) Bring(frame wire.Frame) bool {
	return b.fits(seal.ReplyOverhead+len(frame)) && b.send(encoded(frame))
}

func (b bringer) fits(reply int) bool {
	return reply <= min(b.way.credit-wakeUpCredit, seal.MaxDatagram) && b.readers.honours(b.term)
}
