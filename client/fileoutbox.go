package client

import (
	"errors"
	"fmt"
	"iter"
	"sync"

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

func toStored(w Write) outbox.Write {
	return outbox.Write{Tag: w.Tag, Topic: w.Topic, Extra: appendDeadline(nil, w.Deadline), Payload: w.Payload}
}

func fromStored(w outbox.Write) Write {
	return Write{Tag: w.Tag, Topic: w.Topic, Payload: w.Payload, Deadline: storedDeadline(w.Extra)}
}
