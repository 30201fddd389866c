package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// The core holds up to coreWrites writes and about coreBytes, which is more
	// than it can have in flight. The rest are only in the file.
	coreWrites = 4 * wire.MaxWindow
	coreBytes  = 2 << 20
	// maxNewBytes of writes that are not yet in the file make publishing wait.
	maxNewBytes = 1 << 20
	// fullDiskPause is how often a full disk is tried again.
	fullDiskPause = time.Second
)

// A backlog is the writes of a client with a [FileOutbox]. Oldest first, they
// are in the core, then only in the file, and then new. A new write goes
// straight to the core if it may, so that one commit stores and numbers it.
//
// It is guarded by the client's lock, and only the pump changes what lies before the new writes.
type backlog struct {
	file      *FileOutbox
	recovered func(Write, Result, error)
	offset    uint64 // from a write's sequence number to its number in the file

	held      int      // bytes in the core
	next      uint64   // the sequence number of the oldest write that has not left the file
	leftOver  int      // writes in the file that an earlier client queued
	leftBytes int      // counted for those among the queued bytes
	waiters   []waiter // for the others in the file
	unsure    int      // of the oldest in the file: sent beside one that is now lost, so not to be sent again
	condemned int      // of the oldest in the file: lost, and never to be sent even if a later read succeeds
	blocked   bool     // the oldest write in the file is lost, and waits its turn to be reported

	fresh    []*call        // new
	content  []outbox.Write // of the same writes
	newBytes int

	adding     []outbox.Write // have room in the file, and are part of the next commit
	dropped    int            // lost writes that the next commit removes
	condemning bool           // no commit has recorded condemned yet
	full       error          // why the oldest new write has no room
	retryAt    time.Duration
}

// A waiter is all that is kept in memory of a write that is only in the file.
type waiter struct {
	done func(Result, error)
	call *call // in place of done, for Publish
	size int
}

func (b *backlog) filed() int { return b.leftOver + len(b.waiters) }

func (b *backlog) changed() bool {
	return b != nil && (len(b.adding) > 0 || b.dropped > 0 || b.condemning)
}

func (b *backlog) deadline() time.Duration {
	if b == nil || b.full == nil {
		return gateway.Never
	}
	return b.retryAt
}

func (b *backlog) push(k *call, w Write) {
	w.Payload, k.buf = k.write.Payload, nil // the commit may outlast the call
	b.fresh, b.content, b.newBytes = append(b.fresh, k), append(b.content, toStored(w)), b.newBytes+k.size
}

// loadBacklog returns the writes that may have been sent. It reads every write
// once, to find out at the start what is lost.
func (c *Client) loadBacklog(file *FileOutbox, recovered func(Write, Result, error)) ([]gateway.Write, error) {
	file.mu.Lock()
	log := file.log
	b := &backlog{file: file, recovered: recovered, offset: log.First() - 1, next: 1, leftOver: log.Len()}
	err := c.saved.decode(log.State())
	c.backlog, c.lastTag, b.condemned = b, log.LastTag(), min(c.saved.condemned, b.leftOver)
	file.mu.Unlock()
	if err != nil {
		return nil, err
	}
	c.queued, c.newest, c.stored = b.leftOver, uint64(b.leftOver), uint64(b.leftOver)
	c.loadTimetable(b.leftOver)
	session, lost := &c.saved.session, 0
	for i := range b.leftOver {
		w, err := b.read(uint64(i + 1))
		switch {
		case i < b.condemned:
			lost++
		case err == nil:
			b.leftBytes += w.size()
		case !errors.Is(err, ErrOutboxDamaged):
			return nil, err
		case i < session.Numbered:
			// No receipt can be checked without it.
			b.unsure, session.Attempt = min(session.Numbered, b.leftOver), gateway.Attempt{}
			c.saved.voucher = nil // its since may be below that attempt's session
			fallthrough
		default:
			lost++
		}
	}
	if lost > 0 && recovered == nil {
		return nil, fmt.Errorf("%w, and has lost %d of its %d writes; a client with Config.Recovered reports those and sends the rest", ErrOutboxDamaged, lost, b.leftOver)
	}
	c.queuedBytes = b.leftBytes
	writes := make([]gateway.Write, min(session.Numbered, b.leftOver))
	for i := range writes {
		w, err := b.read(b.next)
		if err != nil {
			return nil, err
		}
		writes[i] = c.takeFiled(w)
	}
	return writes, nil
}

// read needs no lock of the client's.
func (b *backlog) read(seq uint64) (Write, error) {
	b.file.mu.Lock()
	defer b.file.mu.Unlock()
	w, err := b.file.log.Read(seq + b.offset)
	return fromStored(w), err
}

// takeFiled makes a call of the oldest write in the file, whose content is w.
func (c *Client) takeFiled(w Write) gateway.Write {
	b := c.backlog
	var k *call
	leftOver := b.leftOver > 0
	if leftOver {
		k = &call{done: recoveredCallback(b.recovered, w), size: w.size()}
		b.leftOver--
		if b.leftOver == 0 {
			k.size = b.leftBytes // with those of any write that was lost since it was counted
		}
		b.leftBytes -= k.size
	} else {
		k = b.waiters[0].call
		if k == nil {
			k = &call{done: b.waiters[0].done, size: b.waiters[0].size}
		}
		b.waiters[0], b.waiters = (waiter{}), b.waiters[1:]
		if len(b.waiters) == 0 {
			b.waiters = nil
		}
	}
	k.write, k.seq = w.onWire([]byte(w.Topic), w.Payload), b.next
	b.next, b.held = b.next+1, b.held+k.size
	write := c.forCore(k, w.Deadline, w.Expires)
	write.Offered = leftOver
	return write
}

// feed moves writes on: from the file to the core, and from the new ones to the
// next commit. It reports whether step must begin again.
func (c *Client) feed() (again bool) {
	b := c.backlog
	for b.filed() > 0 && b.next <= c.stored && c.coreHasRoom() && !b.condemning && (!b.blocked || c.core.Pending() == 0) {
		c.feedFiled()
		if c.saveFailed || c.core.HasFinished() {
			return true
		}
	}
	if len(b.fresh) > 0 && len(b.adding) == 0 && (b.full == nil || c.now() >= b.retryAt || c.cause != nil) {
		c.feedFresh()
	}
	return c.saveFailed || c.core.HasFinished()
}

func (c *Client) coreHasRoom() bool {
	return c.core.Pending() < coreWrites && c.backlog.held < coreBytes
}

// feedFiled gives the core the oldest write in the file, or reports it as lost.
func (c *Client) feedFiled() {
	b := c.backlog
	if b.condemned > 0 {
		b.condemned--
		c.dropFiled(Write{}, &Error{Outcome: DidNotRun, Err: b.file.explain("read", ErrOutboxDamaged)})
		return
	}
	c.mu.Unlock()
	w, err := b.read(b.next)
	c.mu.Lock()
	lost := errors.Is(err, ErrOutboxDamaged)
	b.blocked = lost && c.core.Pending() > 0
	switch {
	case err != nil && (!lost || b.leftOver > 0 && b.recovered == nil):
		c.outboxFailed(b.file.explain("read", err))
	case b.blocked:
	case b.unsure > 0:
		b.unsure--
		c.dropFiled(w, &Error{Outcome: MayHaveRun, Err: b.file.explain("read", ErrOutboxDamaged)})
	case lost:
		c.condemn()
	default:
		c.core.Add(c.takeFiled(w))
	}
}

// condemn has the next commit record the lost writes at the head of the file. They are
// reported only then: damage can come and go, and the next client might otherwise send them.
func (c *Client) condemn() {
	b, last, lost := c.backlog, c.stored, uint64(1)
	c.mu.Unlock()
	for ; b.next+lost <= last; lost++ {
		if _, err := b.read(b.next + lost); !errors.Is(err, ErrOutboxDamaged) {
			break
		}
	}
	c.mu.Lock()
	b.condemned, b.condemning = int(lost), true
}

func (c *Client) dropFiled(w Write, err error) {
	c.fail(c.takeFiled(w).Ref.(*call), err)
	c.backlog.dropped++
}

// fail reports a write that the core does not hold, after all those before it.
func (c *Client) fail(k *call, err error) {
	seq := k.seq
	k.err = err
	c.report([]gateway.Finished{{Write: gateway.Write{Ref: k}}})
	c.reported = seq
	c.changed.broadcast()
}

// feedFresh finds room in the file for as many new writes as it can.
func (c *Client) feedFresh() {
	b, content := c.backlog, c.backlog.content
	c.mu.Unlock()
	b.file.mu.Lock()
	fit, err := b.file.log.Reserve(content)
	b.file.mu.Unlock()
	c.mu.Lock()
	if err != nil && !outbox.Full(err) {
		c.outboxFailed(b.file.explain("write", err))
		return
	}
	b.full, b.retryAt = b.file.explain("write", err), c.now()+fullDiskPause
	for i, k := range b.fresh[:fit] {
		b.newBytes -= k.size
		switch {
		case b.filed() == 0 && c.coreHasRoom():
			extra := decodeExtra(content[i].Extra)
			c.core.Add(c.forCore(k, extra.deadline, extra.expires))
			b.next, b.held = b.next+1, b.held+k.size
		case k.done == nil:
			k.write = wire.Write{}
			b.waiters = append(b.waiters, waiter{call: k})
		default:
			b.waiters = append(b.waiters, waiter{done: k.done, size: k.size})
			k.release()
		}
	}
	b.adding = content[:fit]
	b.fresh, b.content = append([]*call(nil), b.fresh[fit:]...), append([]outbox.Write(nil), b.content[fit:]...)
	c.changed.broadcast()
}

// saveBacklog commits. A file system that copies on write may need room even to
// remove a write, and then the commit waits for that room.
func (c *Client) saveBacklog(remove int, revocable bool) error {
	b := c.backlog
	c.saved.condemned = b.condemned
	change := outbox.Change{Add: b.adding, Remove: remove + b.dropped, State: c.saved.encode(), Revocable: revocable && !b.condemning}
	b.adding, b.dropped, b.condemning = nil, 0, false
	full := b.full
	c.mu.Unlock()
	err := b.file.commit(change, c.awaitRoom)
	c.mu.Lock()
	b.full = full
	if change.Remove > 0 {
		b.retryAt = 0
	}
	if n := len(change.Add); n > 0 && err == nil {
		for _, w := range change.Add {
			c.lastTag = cmp.Or(w.Tag, c.lastTag)
		}
		c.storedThrough(c.stored + uint64(n))
	}
	return b.file.explain("write", err)
}

// awaitRoom is called without the lock.
func (c *Client) awaitRoom(err error) (retry bool) {
	if !outbox.Full(err) {
		return false
	}
	c.mu.Lock()
	c.backlog.full, retry = c.backlog.file.explain("write", err), c.cause == nil
	c.mu.Unlock()
	if retry {
		time.Sleep(fullDiskPause)
	}
	return retry
}

// abandonBacklog reports the writes that a stopping client's core does not hold.
func (c *Client) abandonBacklog() {
	b := c.backlog
	quiet := c.killed && !c.saveFailed // the next client reports what is in the file
	for b.filed() > 0 {
		var w Write
		if b.leftOver > 0 && !quiet && b.recovered != nil {
			c.mu.Unlock()
			w, _ = b.read(b.next) // the next client reports a loss
			c.mu.Lock()
		}
		if k := c.takeFiled(w).Ref.(*call); !quiet || k.done == nil {
			c.fail(k, &Error{Outcome: MayHaveRun, Err: c.cause})
		}
	}
	for _, k := range b.fresh {
		c.fail(k, &Error{Outcome: DidNotRun, Err: explain(c.cause, b.full)})
	}
	b.fresh, b.content = nil, nil
}
