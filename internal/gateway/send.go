package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxBytesInFlight stops the numbering of further writes. It bounds what a
	// repeat costs, and what an edge holds for one gateway.
	maxBytesInFlight = 1 << 20
	// submitOverhead is the most that a Submit frame takes beside its writes.
	submitOverhead = wire.HeaderSize + 58
)

// awaiting reports whether a write, a registration or a session's confirmation is unanswered.
func (c *Core) awaiting() bool {
	return c.state.Numbered > 0 || c.state.active() && c.state.Session == 0 || c.visit.confirming
}

// resendAt returns when to repeat what is unanswered. The oldest numbered
// write always is: it would have been finished otherwise.
func (c *Core) resendAt() time.Duration {
	v := &c.visit
	switch {
	case !c.awaiting() || v.unstamped:
		return Never
	case v.retrying:
		return v.retryAt
	}
	oldest := v.bare
	if c.state.Numbered > 0 {
		oldest = c.queue.at(0).request
	}
	at := c.route.RepeatAt(oldest.sentAt)
	if c.path.Datagram && oldest.sentAt >= v.repeatedAt && at <= v.activeAt {
		// An edge has held the window and begun to answer it. The other answers are close behind.
		return v.activeAt + c.route.Trip()
	}
	return at
}

// transmit numbers what the window allows and sends it, in one frame with
// whatever is due to be repeated. It reports whether it has repeated any write.
func (c *Core) transmit(now time.Duration, buf []byte) (frames []byte, repeated bool) {
	v, a := &c.visit, &c.state.Attempt
	c.stampRecovered(now)
	if !a.active() || v.unstamped {
		return buf, false
	}
	asked := a.Numbered > 0 || v.bare.sends > 0
	if !c.awaiting() || !asked && !v.paused {
		v.retrying, v.paused = false, false
	}
	repeat := (asked || v.confirming && v.paused) && v.retrying && now >= v.retryAt
	if !repeat && (v.paused || (c.route.Congested() || c.route.Draining()) && a.Numbered > 0) {
		return buf, false
	}
	from := a.Numbered
	if repeat {
		from, v.alibi.blind = 0, v.alibi.blind || v.alibi.missing > 0
		v.retrying, v.paused, v.repeatedAt = false, false, now
	}
	c.number(now)
	if from < a.Numbered {
		return c.sendWrites(now, buf, from), repeat
	}
	if (a.Session == 0 || v.confirming) && (repeat || !asked) {
		v.retrying = false
		v.bare.sent(now)
		return c.submit(now, buf, 0, 0), false
	}
	return buf, false
}

// hedge sends the writes that have just been repeated to one more edge, if the router names one.
// They count as copies like any others, so the word of one edge never proves that a write has not run.
func (c *Core) hedge(now time.Duration, e *Effects) {
	if path, ok := c.route.Hedge(); ok {
		c.visit.alibi.blind = true
		frames := c.sendWrites(now, e.Frames, 0)
		e.Sends[4], e.Frames = Send{path, frames[len(e.Frames):]}, frames
	}
}

func (c *Core) number(now time.Duration) {
	v, a := &c.visit, &c.state.Attempt
	for a.Numbered < min(int(a.Window), c.queue.len()) && v.bytes < maxBytesInFlight && !c.turnOver(now) && !v.confirming {
		if !c.stamp(now, &c.queue.at(a.Numbered).Write) {
			break
		}
		size := c.queue.at(a.Numbered).Size()
		if c.path.Datagram && !c.fitsDatagrams(size) {
			break
		}
		e := c.queue.at(a.Numbered)
		v.alibi.fresh, e.Offered = v.alibi.fresh && !e.Offered, true
		v.bytes += size
		a.Numbered++
		c.dirty = true
	}
}

// fitsDatagrams reports whether a write of this size may join those in flight.
func (c *Core) fitsDatagrams(size int) bool {
	room := c.route.Window() * (c.route.MaxFrame() - submitOverhead)
	return submitOverhead+size <= c.route.MaxRequest() && (c.state.Numbered == 0 || c.visit.bytes+size <= room)
}

func (c *Core) maxFrame() int {
	if c.path.Datagram {
		return c.route.MaxFrame()
	}
	return wire.MaxClientFrame
}

// sendWrites sends the numbered writes from index from through the last
// unanswered one, in as few frames as hold them. No frame begins with an answered
// write, which the cluster would log again.
func (c *Core) sendWrites(now time.Duration, buf []byte, from int) []byte {
	end := c.state.Numbered
	for c.queue.at(end-1).outcome.Status != 0 {
		end--
	}
	size, frames := submitOverhead, 0 // of the frame being filled, and how many went before it
	for i := from; i < end; i++ {
		e := c.queue.at(i)
		c.stamp(now, &e.Write) // without a reading, it keeps the deadline that it had
		if i > from && size+e.Size() > c.maxFrame() {
			frames += wire.PiecesOf(size, c.maxFrame())
			if c.path.Datagram && frames >= c.route.Window() && c.route.Window() < route.MaxDatagrams {
				end = i // the rest are overdue as soon as these are answered
				break
			}
			buf = c.submit(now, buf, from, i)
			from, size = i, submitOverhead
		}
		if i == from && e.outcome.Status != 0 {
			from++
			continue
		}
		size += e.Size()
		e.sent(now)
	}
	return c.submit(now, buf, from, end)
}

// submit appends one frame with the writes at indexes from to end, exclusive.
func (c *Core) submit(now time.Duration, buf []byte, from, end int) []byte {
	if end-from > 1 {
		return c.submitSeveral(now, buf, from, end)
	}
	return c.submitIn(make([]wire.Write, 1), now, buf, from, end)
}

// submitSeveral stands apart because its room takes a goroutine's stack from 4 to 8 KiB.
//
//go:noinline
func (c *Core) submitSeveral(now time.Duration, buf []byte, from, end int) []byte {
	return c.submitIn(make([]wire.Write, wire.MaxWindow), now, buf, from, end)
}

func (c *Core) submitIn(writes []wire.Write, now time.Duration, buf []byte, from, end int) []byte {
	for i := from; i < end; i++ {
		writes[i-from] = c.queue.at(i).Write.Write
	}
	s := &c.state
	m := wire.Submit{
		Session: s.Session, Nonce: s.Nonce, Since: s.Since, Window: s.Window, Tenure: c.visit.tenure, Finished: s.Finished,
		AsksTag: c.askingTag && c.visit.asksTag, Writes: writes[:end-from],
	}
	if end > from {
		m.First = s.Done + 1 + wire.RequestNum(from)
	}
	// A repeat does not count: its first copy may still be queued, and would then be the one to run.
	if !c.visit.used || end > from && c.queue.at(end-1).sends == 1 {
		c.visit.used, c.visit.usedAt = true, now
	}
	frames := c.sent(now, buf, m.Append(buf), end-from)
	c.visit.alibi.missing += int32(wire.PiecesOf(len(frames)-len(buf), c.maxFrame()))
	if whole := frames[len(buf):]; len(whole) > c.maxFrame() {
		pieces := wire.AppendPieces(frames, c.cfg.Random(), whole, c.maxFrame())[len(frames):]
		return append(buf, pieces...)
	}
	return frames
}

// sent notes the request by which frames is longer than buf, and returns frames.
func (c *Core) sent(now time.Duration, buf, frames []byte, writes int) []byte {
	c.route.Sent(now, len(frames)-len(buf), writes, c.visit.bytes)
	c.stats.FramesSent++
	return frames
}
