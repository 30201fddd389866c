package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxSpareBatches bounds the answered batches kept for their buffers.
	maxSpareBatches = 32
	// maxOutbound is about the most that one call of AppendOutbound adds.
	maxOutbound = 1 << 20
	// maxFlyingBytes is about the most that the primary is sent before it
	// answers: less than it will keep for one link.
	maxFlyingBytes = 12 << 20
	// After sending less than ampleBytes, a link rests for half the time that its
	// oldest batch has waited, if that comes to minRest, and at most for maxRest.
	ampleBytes = 16 << 10
	minRest    = 2500 * time.Microsecond
	maxRest    = 8 * time.Millisecond
)

// A lane is a sort of batch.
type lane uint8

const (
	logLane     lane = iota
	controlLane      // logged even when the disk is nearly full
	probeLane        // answered without the log
	laneCount
)

// A batch is commands for the primary, and a ticket for each. A probe's ticket
// has only a connection: the registration keeps its own while it waits.
type batch struct {
	lane    lane
	began   time.Duration
	frame   []byte // wire.BatchHeadSize bytes, then the commands
	tickets []ticket
}

func (b *batch) size() int { return len(b.frame) + len(b.tickets)*commandOverhead }

// outbox holds every batch from its first command until its answer.
type outbox struct {
	open    [laneCount]*batch // still taking commands; also in batches
	batches []*batch          // in order; nil once answered
	firstID uint64            // of batches[0]
	sent    int               // how many of batches the present primary has been sent
	flying  int               // how many of those are unanswered
	// bytes is the size of all batches, and flyingBytes of the sent ones.
	bytes, flyingBytes int
	spare              []*batch
}

// forward queues a command for the log.
func (c *Core) forward(now time.Duration, t ticket, s *summary, body []byte) {
	l := logLane
	if s.kind == wire.KindPosition || s.barrier || s.kind == wire.KindClose && c.cluster.full {
		l = controlLane
	}
	if s.kind == wire.KindClose {
		t.conn.credential.applicant.closing++
	}
	c.add(now, l, t, wire.Command{Kind: s.kind, Denied: s.denied, Body: body})
}

// probe asks the primary whether a registration needs a slot.
func (c *Core) probe(now time.Duration, conn *Conn, body []byte) {
	c.stats.Probes++
	c.add(now, probeLane, ticket{conn: conn}, wire.Command{Kind: wire.KindSubmit, Body: c.withoutWrites(body)})
}

func (c *Core) add(now time.Duration, l lane, t ticket, cmd wire.Command) {
	cred := t.conn.credential
	cmd.Key, cmd.Name, cmd.Priority = cred.key, cred.name, t.conn.identity.Priority

	o := &c.outbox
	b := o.open[l]
	if b == nil || len(b.frame)+cmd.Size() > c.config.MaxBatchBytes {
		if b != nil && cap(b.frame) > 2*len(b.frame) {
			b.frame = slices.Clone(b.frame) // it may wait long, and is charged by its length
		}
		b = o.begin(l)
		b.began = now
	}
	b.frame = cmd.Append(b.frame)
	b.tickets = append(b.tickets, t)
	o.bytes += cmd.Size() + commandOverhead
}

func (o *outbox) begin(l lane) *batch {
	var b *batch
	if last := len(o.spare) - 1; last >= 0 {
		b, o.spare = o.spare[last], o.spare[:last]
	} else {
		b = &batch{frame: make([]byte, wire.BatchHeadSize)}
	}
	b.lane = l
	o.open[l] = b
	o.batches = append(o.batches, b)
	o.bytes += b.size()
	return b
}

// Outbound returns the replica that AppendOutbound has frames for, and how
// many batches that replica has yet to answer. A host may wait for a fuller
// batch when that is not zero.
func (c *Core) Outbound() (replica, unanswered int, ok bool) {
	return c.cluster.primary, c.outbox.flying, c.cluster.primary != noReplica && c.outbox.due()
}

// Rest returns how long a host should leave the primary's link alone after
// sending so many bytes. Dozens of edges that each sent all they had, as soon as
// they had it, would slow the primary with packets more than with requests.
func (c *Core) Rest(now time.Duration, sent int) time.Duration {
	if sent == 0 || sent >= ampleBytes || len(c.outbox.batches) == 0 {
		return 0
	}
	waited := now - c.outbox.batches[0].began
	// An edge that fills ample batches within minRest would only hold its clients up.
	if waited/2 < minRest || c.outbox.flyingBytes >= ampleBytes*int(waited/minRest) {
		return 0
	}
	return min(waited/2, maxRest)
}

func (o *outbox) due() bool { return o.sent < len(o.batches) && o.flyingBytes < maxFlyingBytes }

// AppendOutbound appends the Batch frames that are due on a replica's link. The
// host calls it when that link can take more, so batches grow while it is busy.
func (c *Core) AppendOutbound(frames []byte, replica int) []byte {
	if replica != c.cluster.primary {
		return frames
	}
	o := &c.outbox
	for start := len(frames); o.due() && len(frames)-start < maxOutbound; o.sent++ {
		b := o.batches[o.sent]
		if b == nil {
			continue
		}
		if o.open[b.lane] == b {
			o.open[b.lane] = nil
		}
		head := wire.Batch{
			ID: o.firstID + uint64(o.sent), View: c.cluster.view, //nolint:gosec // An index.
			Probe: b.lane == probeLane, Control: b.lane == controlLane,
		}
		frames = append(frames, head.Seal(b.frame)...)
		o.flying++
		o.flyingBytes += b.size()
		c.stats.Batches++
	}
	return frames
}

// rewind has every unanswered batch sent again, in its first order.
func (c *Core) rewind() {
	c.stats.Resubmitted += uint64(c.outbox.flying) //nolint:gosec // A count.
	c.outbox.sent, c.outbox.flying, c.outbox.flyingBytes = 0, 0, 0
}

// find returns the index of an unanswered batch that has been sent, or -1.
func (o *outbox) find(id uint64) int {
	i := id - o.firstID
	if i >= uint64(len(o.batches)) || o.batches[i] == nil || o.open[o.batches[i].lane] == o.batches[i] {
		return -1
	}
	return int(i) //nolint:gosec // Below a length.
}

// retire forgets the batch at index i, which has been answered.
func (o *outbox) retire(i int) {
	b := o.batches[i]
	o.batches[i] = nil
	o.bytes -= b.size()
	if i < o.sent {
		o.flying--
		o.flyingBytes -= b.size()
	}
	answered := 0
	for answered < len(o.batches) && o.batches[answered] == nil {
		answered++
	}
	o.batches = o.batches[answered:]
	o.firstID += uint64(answered)
	o.sent = max(0, o.sent-answered)

	if len(o.spare) < maxSpareBatches {
		clear(b.tickets)
		b.frame, b.tickets = b.frame[:wire.BatchHeadSize], b.tickets[:0]
		o.spare = append(o.spare, b)
	}
}
