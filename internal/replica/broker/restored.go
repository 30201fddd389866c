package broker

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// This file rids a restored log's sessions of what they can no longer be trusted for.

// kindRestored says that the log has started from a copy, which ended at a commit number. It needs format 4.
const kindRestored = wire.KindBroker + 26 // | end 8 |

// AppendRestored appends that command.
func AppendRestored(dst []byte, end wire.Commit) []byte {
	return (&wire.Command{Kind: kindRestored, Body: le.AppendUint64(nil, uint64(end))}).Append(dst)
}

// Restored returns the commit number at which this process last ran that command, or 0.
func (b *Broker) Restored() wire.Commit { return b.restoredAt }

// restored forgets the packet ids of the MQTT sessions that have not connected since the copy. Their clients
// may have released those ids in the lost history, and a new message would then be taken for a repeat.
// They may also have subscribed there, so such a session is doubted until its list is stored again.
func (b *Broker) restored(end wire.Commit) {
	b.restoredAt = b.walk.at
	table := &b.mqtt.table
	view := table.Freeze()
	var keys []wire.Key
	for key, s := range view.All() {
		if (s.persistent || len(s.Held) > 0) && wire.Commit(s.connection) <= end {
			keys = append(keys, *key)
		}
	}
	view.Release()
	for i := range keys {
		ref := table.Find(&keys[i])
		s := table.Edit(ref)
		pinned := s.pinned()
		if s.Held, s.Doubted = nil, true; pinned && !s.pinned() {
			table.Use(ref)
		}
	}
	b.fold(uint64(end), uint64(len(keys)))
}

// A restored session may await a request that its client finished in the lost history, and clients of 0.1.0 and
// 0.2.0 then repeat the later ones for ever. After a power cut such a gap is filled at once. So the primary ends
// a session whose gap lasts, if it has run nothing since the last skip. That is safe in either case: it leaves a receipt.
const (
	gapPatience = 3 * time.Second
	// A gap that has not been met for gapForgotten gives its place to another. Up to maxGaps are watched at once.
	gapForgotten = time.Minute
	maxGaps      = 1 << 14
	// gapRepeats is how often it must have been met.
	gapRepeats = 3
)

// gaps is what a primary has seen of them. It is not replicated.
type gaps struct {
	watched []gap    // by session, modulo maxGaps
	endings [][]byte // commands that are yet to be taken
}

type gap struct {
	session     session.ID
	first, last time.Duration
	met         int
}

// watchGap follows a submit whose first write met a gap.
func (b *Broker) watchGap(id session.ID) {
	key, g := b.walk.command.Key, &b.gaps
	if len(b.skips) == 0 || b.table.LastRan(key, id) > b.skips[len(b.skips)-1].From {
		return
	}
	if g.watched == nil {
		g.watched = make([]gap, maxGaps)
	}
	w := &g.watched[id%maxGaps]
	if w.session == 0 || b.time-w.last > gapForgotten {
		*w = gap{session: id, first: b.time}
	}
	if w.session != id {
		return
	}
	w.last, w.met = b.time, w.met+1
	if w.met >= gapRepeats && w.last-w.first >= gapPatience {
		*w = gap{}
		g.endings = append(g.endings, (&wire.Command{Kind: kindEndSession, Key: key, Body: le.AppendUint64(nil, uint64(id))}).Append(nil))
	}
}

// TakeEndings returns the commands that end the sessions found stuck since it was last called.
func (b *Broker) TakeEndings() (commands [][]byte) {
	commands, b.gaps.endings = b.gaps.endings, nil
	return commands
}
