package client

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/gateway/outbox"
)

// A FileOutbox is a durable [Outbox] in one file. A client reads it as it goes,
// so a backlog is not held in memory, and waits while the disk is full.
//
// A type that wraps it is an ordinary Outbox to a client, and has none of that. To
// store something of your own in step with the outbox, set AroundCommit instead.
type FileOutbox struct {
	// AroundCommit, if set before a client uses the outbox, is called for each change, with
	// the number of writes that it adds. It must call commit once, unless it fails first.
	// If it fails first for a full disk, a client waits and calls it again.
	AroundCommit func(adds int, commit func() error) error

	path string
	mu   sync.Mutex
	log  *outbox.Log
}

// OpenOutbox opens the outbox at path, and makes it if there is no such file.
// Close it after the client that uses it.
func OpenOutbox(path string) (*FileOutbox, error) {
	log, err := outbox.Open(path)
	switch {
	case errors.Is(err, outbox.ErrInUse):
		return nil, fmt.Errorf("outbox %s is in use by another client", path)
	case errors.Is(err, ErrOutboxDamaged):
		return nil, fmt.Errorf("open outbox %s: %w; to start anew, find out which writes arrived and then move the file away", path, err)
	case err != nil:
		return nil, fmt.Errorf("open outbox %s: %w", path, err)
	}
	return &FileOutbox{path: path, log: log}, nil
}

// Load implements [Outbox]. It fails if any write has been lost.
func (o *FileOutbox) Load() (s Snapshot, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s.State, s.LastTag = o.log.State(), o.log.LastTag()
	for w, err := range o.writes {
		if err != nil {
			return Snapshot{}, err
		}
		s.Writes = append(s.Writes, w)
	}
	return s, nil
}

// Writes yields the unfinished writes one at a time, oldest first, and an error for each
// that cannot be read. The outbox is locked meanwhile.
func (o *FileOutbox) Writes() iter.Seq2[Write, error] {
	return func(yield func(Write, error) bool) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.writes(yield)
	}
}

func (o *FileOutbox) writes(yield func(Write, error) bool) {
	for i := range uint64(o.log.Len()) {
		w, err := o.log.Read(o.log.First() + i)
		if !yield(fromStored(w), o.explain("read", err)) {
			return
		}
	}
}

// Commit implements [Outbox].
func (o *FileOutbox) Commit(c Change) error {
	change := outbox.Change{Remove: c.Remove, State: c.State}
	for _, w := range c.Add {
		if len(w.Topic) > MaxTopic {
			return o.explain("write", fmt.Errorf("%w: a topic of %d bytes", ErrInvalid, len(w.Topic)))
		}
		if size := headersSize(w.Headers); size > MaxHeaders {
			return o.explain("write", fmt.Errorf("%w: headers of %d bytes", ErrInvalid, size))
		}
		change.Add = append(change.Add, toStored(w))
	}
	return o.explain("write", o.commit(change, nil))
}

// commit calls retry, unless it is nil, to decide whether a failure is tried again.
func (o *FileOutbox) commit(change outbox.Change, retry func(error) bool) error {
	tried := false
	commit := func() error {
		o.mu.Lock()
		defer o.mu.Unlock()
		tried = true
		return o.log.Commit(change, retry)
	}
	if o.AroundCommit == nil {
		return commit()
	}
	for {
		err := o.AroundCommit(len(change.Add), commit)
		if err == nil || tried || retry == nil || !retry(err) {
			return err
		}
	}
}

// Close releases the file.
func (o *FileOutbox) Close() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.log.Close()
}

func (o *FileOutbox) explain(verb string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s outbox %s: %w", verb, o.path, err)
}

// An extra is what a stored write has beside its tag, topic and payload. Times are in Unix milliseconds, and 0 is none.
//
//	| [deadline 8] |
//	| 0 8 | deadline 8 | expiry 8 | length of the headers 2 |
//
// The second is for a write with an expiry or headers, which then precede its payload. A client
// of an earlier version takes the 0 for a deadline that has passed, and so never lets the write run without them.
type extra struct {
	deadline, expires time.Time
	headers           int
}

const longExtra = 26

func (x extra) encode() []byte {
	le := binary.LittleEndian
	millis := func(t time.Time) uint64 {
		if t.IsZero() {
			return 0
		}
		return uint64(cmp.Or(t.UnixMilli(), -1))
	}
	switch {
	case !x.expires.IsZero() || x.headers > 0:
		return le.AppendUint16(le.AppendUint64(le.AppendUint64(make([]byte, 8, longExtra), millis(x.deadline)), millis(x.expires)), uint16(x.headers))
	case !x.deadline.IsZero():
		return le.AppendUint64(nil, millis(x.deadline))
	}
	return nil
}

func decodeExtra(b []byte) (x extra) {
	le := binary.LittleEndian
	timeAt := func(offset int) (t time.Time) {
		if millis := int64(le.Uint64(b[offset:])); millis != 0 {
			t = time.UnixMilli(millis)
		}
		return t
	}
	switch {
	case len(b) >= longExtra:
		return extra{deadline: timeAt(8), expires: timeAt(16), headers: int(le.Uint16(b[24:]))}
	case len(b) >= 8:
		return extra{deadline: time.UnixMilli(int64(le.Uint64(b)))}
	}
	return x
}

func toStored(w Write) outbox.Write {
	x := extra{deadline: w.Deadline, expires: w.Expires, headers: headersSize(w.Headers)}
	if x.headers > 0 {
		w.Payload = append(encodeHeaders(make([]byte, 0, x.headers+len(w.Payload)), w.Headers), w.Payload...)
	}
	return outbox.Write{Tag: w.Tag, Topic: w.Topic, Extra: x.encode(), Payload: w.Payload}
}

func fromStored(w outbox.Write) Write {
	x := decodeExtra(w.Extra)
	split := min(x.headers, len(w.Payload))
	return Write{
		Tag: w.Tag, Topic: w.Topic, Payload: w.Payload[split:], Deadline: x.deadline, Expires: x.expires, Headers: decodeHeaders(w.Payload[:split]),
	}
}
