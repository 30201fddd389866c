package kafkadoor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// maxStreams bounds the partitions that all of a door's clients are reading or searching. A further one gets no records until there is room.
const maxStreams = 1 << 15

// A stream reads one partition through package reads. An answer stays there, and counts
// against that package's memory, until all its records have gone into responses.
type stream struct {
	partition
	conn  *conn
	relay *reading.Relay
	wake  chan struct{}

	// origin is the number at which its group split from another, or 0. The records through there stay in the parent's partitions.
	origin wire.Commit

	place wire.Place  // every record through here has been taken
	quiet wire.Commit // the partition has no record above this number and through the place
	head  wire.Commit // of the log, as of the last answer
	// told is where the last response with a batch left the client, and toldAt when.
	told           wire.Commit
	toldAt, usedAt time.Time
	// toldShort says that the log went on beyond told. The client is then moved on as soon as it reaches the end, where it may stop.
	toldShort bool
	// lost says that it has passed over records that are gone, and the log has yet to note that.
	lost bool
	// replayUntil is the lowest position of its credential's groups, while it passes losses below that. No group has missed those.
	replayUntil wire.Commit

	// plain says that it reads only its own group's log.
	plain bool

	arrived atomic.Pointer[reads.Answer]

	mu     sync.Mutex    // guards what follows
	client *reads.Client // nil while it reads nothing
	lastID uint64
	asking bool          // an answer is on its way
	answer *reads.Answer // that is being taken
	unread [][]byte      // of its records
	// splicesTo is set when it comes to a split of its group. Its answers are made by conn.splice until it is beyond the splits through that number.
	splicesTo wire.Commit
	// uncertain is the end of a salvaged disk's last entries, if it has come to those before a split. It splices through there too.
	uncertain wire.Commit
	spliced   chan *reads.Answer // for the one that is being made or taken, if any
	cancel    context.CancelFunc // ends the making
}

// newStream returns nil if the partition cannot be read now. The stream signals wake when it has an answer.
func (c *conn) newStream(p partition, from wire.Place, wake chan struct{}) *stream {
	g, err := c.enter(p.group)
	if err != nil || c.door.streams.Load() >= maxStreams {
		return nil
	}
	c.door.streams.Add(1)
	s := &stream{partition: p, conn: c, relay: g.Relay, wake: wake, quiet: from.After}
	if split := c.door.groups.Now().Map.SplitOf(p.group); split != nil {
		s.origin = split.At
	}
	s.moveTo(from)
	return s
}

// moveTo sets the place, but not before the origin.
func (s *stream) moveTo(place wire.Place) {
	if s.place = place; place.After < s.origin {
		s.place = wire.Place{After: s.origin}
	}
}

// fallBack follows the refusal of the place as a lost history's, and goes to the last number that both have.
// The origin itself is lost if the group was restored from before its split.
func (s *stream) fallBack(refusal *wire.Delivery) {
	if shared := refusal.Place().At(max(refusal.Floor, 1)); s.place.After <= s.origin {
		s.place = shared
	} else {
		s.moveTo(shared)
	}
}

// Deliver implements reads.Sink.
func (s *stream) Deliver(a *reads.Answer) {
	s.arrived.Store(a)
	nowait.Send(s.wake)
}

// Drop implements reads.Sink. The records are read again when they are wanted.
func (s *stream) Drop() { go s.release() }

// Acked implements reads.Sink.
func (*stream) Acked() uint64 { return 0 }

// ask starts a read from the place. The caller holds s.mu, as for next and taken.
func (s *stream) ask(m wire.Fetch) {
	if s.splicesTo != 0 && s.atSplit(s.splicesTo) || s.place.After < s.uncertain && s.atSplit(lastCommit) {
		ctx, cancel := context.WithCancel(context.Background())
		spliced, place, had := make(chan *reads.Answer, 1), s.place, max(s.quiet, s.origin)
		s.asking, s.spliced, s.cancel = true, spliced, cancel
		s.conn.splicing.Go(func() {
			spliced <- s.conn.splice(ctx, s.partition, place, had, m)
			nowait.Send(s.wake)
		})
		return
	}
	if s.splicesTo, s.uncertain = 0, 0; s.client == nil {
		s.client = reads.NewClient(s)
	}
	s.lastID += 1 << 32
	m.ID, m.Prefix, m.Share = s.lastID, []byte(s.topic.Prefix), wire.Share{Index: s.share, Count: s.topic.Shares}
	m.Made, m.Resumed, m.Reader = wire.MadeWhenever, true, wire.ReaderOf(wire.KeyOf(s.conn.identity.Name))
	m.SetPlace(s.place)
	s.asking = true
	s.relay.Ask(s.client, &reads.Request{Fetch: m})
}

// atSplit reports whether the stream has yet to pass a split of its group, at a number through last.
func (s *stream) atSplit(last wire.Commit) bool {
	return !s.plain && s.conn.splitsWithin(s.group, max(s.place.After, s.quiet), last)
}

// next returns the answer that is to be taken, or nil if none has come.
func (s *stream) next() *reads.Answer {
	if s.answer != nil {
		return s.answer
	}
	select {
	case s.answer = <-s.spliced:
	default:
		s.answer = s.arrived.Swap(nil)
	}
	switch a := s.answer; {
	case a == nil:
	case s.spliced == nil && a.Result == wire.OK && a.Through > s.place.After && s.atSplit(a.Through-1):
		s.splicesTo = a.Through - 1
		s.stop()
	case s.spliced == nil && a.Result == wire.OK && a.UncertainThrough > s.place.After && s.atSplit(lastCommit):
		s.uncertain = a.UncertainThrough
		s.stop()
	case s.spliced == nil && a.Foreign && s.atSplit(lastCommit):
		s.splicesTo = lastCommit
		s.stop()
	default:
		s.unread, s.head = a.Records(), a.Head
	}
	return s.answer
}

func (s *stream) taken() {
	if s.spliced != nil {
		s.cancel()
		s.spliced, s.asking = nil, false
	} else {
		s.relay.Taken(s.answer)
	}
	s.answer, s.unread = nil, nil
}

// release ends the read, and gives back its memory. The stream keeps its place.
func (s *stream) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.client != nil || s.spliced != nil {
		s.stop()
		nowait.Send(s.wake)
	}
}

// stop is release for a caller that holds s.mu.
func (s *stream) stop() {
	if s.client != nil {
		s.relay.Close(s.client)
		if s.answer == nil {
			s.answer = s.arrived.Swap(nil)
		}
	}
	if s.client, s.asking = nil, false; s.answer != nil || s.spliced != nil {
		s.taken()
	}
}

func (s *stream) close() {
	s.release()
	s.conn.door.streams.Add(-1)
}
