package consumer

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A restore can lose the open by which a reader made its name or took its share, while the reader is still
// among records that the cluster has. It is then told that its position is deleted, or that it is fenced.
// So before it believes either, it asks for the records after the place at which its open was answered.
// If that is refused as another history's, it opens the position again and reads on from where it is.
// That open brings the number, so the cluster refuses it if the share was taken, or the name deleted, since.

// reopening is a track's part in that.
type reopening struct {
	// witness is that place. A cluster in format 4 does not say it. There it is the head of the first answer since
	// the open, or until that comes, when the position was made. It is zero once it has been found to be of this history.
	witness   wire.Place
	witnessed bool
	// suspects is set while it asks, in the fetch whose ID is inquiry. It sends and gives out nothing else meanwhile.
	suspects bool
	inquiry  uint64
	believe  func()      // acts on what it was told
	reopen   *Operation  // nothing is read until that is done
	lost     wire.Commit // a number of the lost history, until an open has succeeded
}

// witnessOpen follows an answer to a fetch.
func (l *track) witnessOpen(m *wire.Delivery) {
	if l.opened && !l.witnessed {
		l.witness, l.witnessed = wire.Place{After: m.Head}, true
	}
}

// unlessRestored calls believe, now or later, unless the cluster has lost the open.
func (l *track) unlessRestored(believe func()) {
	switch {
	case l.suspects:
	case !l.opened || l.witness.After <= wire.MadeInFormat1:
		believe()
	default:
		l.suspects, l.believe, l.expected = true, believe, 0
	}
}

func (l *track) sendInquiry() {
	if l.expected == 0 {
		m := wire.Fetch{ID: l.newID(), After: l.witness.After, View: l.witness.View, Limit: 1, Replica: l.config.Replica, Prefix: []byte(l.config.Prefix)}
		l.inquiry, l.expected, l.allowed, l.awaited = m.ID, m.ID, m.ID, l.now
		l.send(&m)
	}
}

// inquired takes the answer.
func (l *track) inquired(m *wire.Delivery) {
	believe, witness := l.believe, l.witness
	l.reopening = reopening{witnessed: true}
	if !m.Foreign {
		believe()
		return
	}
	l.lost = witness.After
	l.openAgain()
}

// openAgain puts an open before the operations that wait, since the cluster may have lost the last one.
func (l *track) openAgain() {
	if op := l.sentOperation(); op != nil {
		op.id = 0
	}
	l.opened, l.made, l.atEnd, l.reopen = false, 0, false, l.newOpen(false)
	l.operations = slices.Insert(l.operations, 0, l.reopen)
}

func (l *track) reopens() bool { return l.reopen != nil && !l.reopen.Done }
