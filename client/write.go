package client

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxDeadline is how far off a [Write]'s Deadline may be: 7 days.
const MaxDeadline = wire.MaxDeadline

// A Write is one record to append to a topic.
type Write struct {
	Topic   string
	Payload []byte
	// Tag is the application's own mark, such as a batch or reading number, or 0.
	// It goes into the record. To resume after a crash, [Client.LastTag] gives the
	// newest in the outbox, and [Client.LastAppliedTag] the newest in the cluster.
	Tag uint64
	// Deadline, if set, is when the cluster stops accepting the write. It then ends with [ErrLate]. One
	// that was accepted in time can be stored later, so give a command that must not be acted on late an
	// expiry too. Only its distance from time.Now matters, so this machine's clock may be wrong. That is
	// at most [MaxDeadline]. An [Outbox] must keep it.
	Deadline time.Time
	// Expires, if set, is when a command becomes stale. The write still runs, however late, but from
	// then on no listening gateway is given its payload. As with Deadline, only its distance from
	// time.Now matters, and time in an [Outbox], which must keep it, counts.
	Expires time.Time
	// Headers go into the record. An [Outbox] must keep them.
	Headers []Header
}

func (w *Write) checkDeadline() error {
	if !w.Deadline.IsZero() && time.Until(w.Deadline) > MaxDeadline {
		return fmt.Errorf("%w: its deadline is over %v off; give a command that may wait longer an expiry", ErrInvalid, MaxDeadline)
	}
	return nil
}

func (w *Write) size() int { return len(w.Topic) + len(w.Payload) + headersSize(w.Headers) }

// A Result describes a write that took effect.
type Result struct {
	Commit  uint64 // the record's commit number; 0 if ReplyLost
	Offset  uint64 // the record's offset in its topic; 0 if ReplyLost
	Session uint64
	Request uint64
	// ReplyLost means "applied, reply no longer held": the write took effect
	// exactly once, but its session ended before a reply got through.
	ReplyLost bool
}

// Stats counts what a client has done since it was made.
type Stats struct {
	Connects       uint64 // connections on which an edge greeted the client
	Registrations  uint64 // sessions granted
	Refusals       uint64 // retry-later answers
	SessionsLost   uint64 // sessions that ended without the client closing them
	Retransmits    uint64 // frames sent again for lack of an answer
	KeepAlives     uint64
	FramesSent     uint64
	FramesReceived uint64
	BytesSent      uint64
	BytesReceived  uint64
	TakenBack      uint64 // writes that were queued again, because every copy was known to be dropped
}
