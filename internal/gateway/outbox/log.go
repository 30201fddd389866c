// Package outbox keeps a gateway's unfinished writes and its session state in
// one file, through power cuts, damage and a full disk.
//
//	| root 4096 | root 4096 | data ... |
//
// The writes are a queue of bytes. A root holds the session state, the newest
// 2 KiB or so of the queue, and the places in the data area that hold the rest.
// A commit writes its data and one root, syncs, and then does the same with the
// other root. So a power cut tears at most one root, and once Commit has
// returned, damage to either cannot bring an older state back.
//
// Roots are rewritten in place, so removing writes needs no free space.
package outbox

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"
)

// ErrDamaged reports stored bytes that fail their checksum or are missing.
var ErrDamaged = errors.New("the file is damaged")

// File is what a Log needs of its file. It is not vfs.File, because clients
// build on systems where package vfs does not.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// A Log is an open outbox. Its writes are numbered from 0 in the order in which
// they were ever added. It is not safe for concurrent use.
type Log struct {
	file   File
	size   int64 // of the file
	root   root
	older  int    // the root to write first: the other is up to date
	cursor cursor // just after the write that was last read
	broken error  // why a commit was left half done
	// badPages stayed unreadable when the file was loaded, and have not been written since.
	badPages map[int64]bool
}

// A Change is one atomic step: append Add, drop the oldest Remove writes, and
// replace the state.
type Change struct {
	Add    []Write
	Remove int
	State  []byte
	// Revocable says that no harm comes if damage later undoes the change. It
	// is then written to one root, unless it adds writes.
	Revocable bool
}

// Format makes an empty outbox in an empty file. Every outbox has its own
// random salt, which keeps other bytes from passing as its writes.
func Format(file File, salt uint64) (*Log, error) {
	l := &Log{file: file, root: root{salt: salt}}
	if err := l.grow(leastSize); err != nil {
		return nil, err
	}
	return l, l.Commit(Change{}, nil)
}

// Load reads the roots of an outbox, and mends one that is torn or damaged. If
// neither can be read it changes nothing. It takes [badPageTime] if a page of writes is unreadable.
func Load(file File) (*Log, error) {
	// What a killed process left unsynced must not be acted on and then lost.
	if err := file.Sync(); err != nil {
		return nil, err
	}
	l := &Log{file: file}
	var err error
	if l.size, err = file.Size(); err != nil {
		return nil, err
	}
	stored := make([]byte, dataStart)
	unread, err := l.readPages(stored, 0)
	if err != nil {
		return nil, err
	}
	if err := l.chooseRoot(slices.Clone(stored)); errors.Is(err, ErrDamaged) && len(unread) > 0 {
		return nil, unreadable(unread[0])
	} else if err != nil {
		return nil, err
	}
	page := l.root.encode()
	for _, i := range []int{l.older, 1 - l.older} {
		if !bytes.Equal(stored[i*rootSize:][:rootSize], page) || l.size < int64(i+1)*rootSize {
			if err := l.writeRoot(i, page); err != nil {
				return nil, err
			}
		}
	}
	if err := l.findBadPages(); err != nil {
		return nil, err
	}
	return l, nil
}

// chooseRoot takes the newer root, unless it is from a commit whose data did
// not all reach the disk.
func (l *Log) chooseRoot(stored []byte) error {
	var roots [2]root
	var errs [2]error
	for i := range roots {
		roots[i], errs[i] = decodeRoot(stored[i*rootSize:][:rootSize])
		if errs[i] != nil && !errors.Is(errs[i], ErrDamaged) {
			return errs[i]
		}
	}
	if errs[0] != nil && errs[1] != nil {
		return fmt.Errorf("%w, or is not a Harrowgate outbox: neither copy of its state can be read from its %d bytes", ErrDamaged, l.size)
	}
	newer := 0
	if errs[0] != nil || errs[1] == nil && roots[1].generation > roots[0].generation {
		newer = 1
	}
	l.root, l.older = roots[newer], 1-newer
	if errs[l.older] != nil || roots[0].generation == roots[1].generation {
		return nil
	}
	moved := make([]byte, l.root.moved)
	err := l.readQueue(moved, l.root.tailStart()-uint64(len(moved)))
	if err != nil && !errors.Is(err, syscall.EIO) {
		return err
	}
	// A commit that moved data and wrote only one root has not returned, so it may be undone.
	if err != nil || checksum(0, moved) != l.root.movedSum {
		l.root, l.older = roots[l.older], newer
	}
	return nil
}

// State returns the state of the last commit.
func (l *Log) State() []byte { return slices.Clone(l.root.state) }

// LastTag returns the tag of the newest write ever added that had one.
func (l *Log) LastTag() uint64 { return l.root.lastTag }

// First returns the number of the oldest write.
func (l *Log) First() uint64 { return l.root.first }

// Len returns how many writes the outbox holds.
func (l *Log) Len() int { return int(l.root.count) }

// Bytes returns about how much room its writes take.
func (l *Log) Bytes() int { return int(l.root.end() - l.root.start) }

// Close releases the file.
func (l *Log) Close() error { return l.file.Close() }

// Commit makes a change durable. If its writes do not fit, it changes nothing
// and returns the error of [Log.Reserve]. When the file fails, Commit tries again
// for as long as retry, which may be nil, returns true; after that the Log must
// be opened anew.
func (l *Log) Commit(c Change, retry func(error) bool) error {
	switch {
	case l.broken != nil:
		return l.broken
	case len(c.State) > MaxState:
		return fmt.Errorf("a state of %d bytes, and the limit is %d", len(c.State), MaxState)
	case c.Remove < 0 || c.Remove > l.Len()+len(c.Add):
		return fmt.Errorf("cannot remove %d of %d writes", c.Remove, l.Len()+len(c.Add))
	}
	if _, err := l.Reserve(c.Add); err != nil {
		return err
	}
	next, moved, places, err := l.nextRoot(c)
	if err != nil {
		return err
	}
	page := next.encode()
	steps := []func() error{
		func() error {
			err := l.writeData(moved, places)
			if errors.Is(err, syscall.EIO) && l.mendPages(places) == nil {
				err = l.writeData(moved, places)
			}
			if err != nil {
				return err
			}
			return l.writeRoot(l.older, page)
		},
		func() error { return l.writeRoot(1-l.older, page) },
	}
	shrink := len(next.extents) == 0 && l.size > leastSize
	if c.Revocable && len(c.Add) == 0 && !shrink {
		steps = steps[:1]
	}
	for _, step := range steps {
		for err := step(); err != nil; err = step() {
			if retry == nil || !retry(err) {
				l.broken = err
				return err
			}
		}
	}
	l.root, l.older = next, 1-l.older
	if shrink && l.file.Truncate(leastSize) == nil {
		l.size = leastSize
	}
	return nil
}

// nextRoot returns the root after a change, and the bytes that must be moved
// to the data area with the places for them. Those places are free in the
// current root, which a power cut may bring back.
func (l *Log) nextRoot(c Change) (next root, moved []byte, places []extent, err error) {
	next = l.root
	next.generation, next.state, next.moved, next.movedSum = next.generation+1, slices.Clone(c.State), 0, 0
	next.tail = slices.Grow(slices.Clone(next.tail), storedSize(c.Add))
	stay := l.root.end() // where the oldest write that stays begins
	if c.Remove < l.Len() {
		if stay, err = l.find(next.first + uint64(c.Remove)); err != nil {
			return root{}, nil, nil, err
		}
	}
	for i := range c.Add {
		next.tail = appendWrite(next.tail, &c.Add[i], next.salt, cursor{next.first + uint64(next.count), next.end()})
		next.count, next.lastTag = next.count+1, cmp.Or(c.Add[i].Tag, next.lastTag)
		if int(next.count) == c.Remove {
			stay = next.end()
		}
	}
	next.first, next.count = next.first+uint64(c.Remove), next.count-uint32(c.Remove)
	if dropped := int64(stay - next.tailStart()); dropped > 0 {
		next.tail = next.tail[dropped:]
	}
	keep := int64(l.root.tailStart() - min(stay, l.root.tailStart())) // of the bytes in the data area
	if len(next.tail) > maxTail {
		moved, next.tail = next.tail, nil
		next.extents, _ = place(next.extents, len(moved), l.size)
		next.moved, next.movedSum = uint32(len(moved)), checksum(0, moved)
		places, keep = lastBytes(next.extents, int64(len(moved))), keep+int64(len(moved))
	}
	next.start, next.extents = stay, lastBytes(next.extents, keep)
	return next, moved, places, nil
}

func (l *Log) writeData(data []byte, places []extent) error {
	for _, e := range places {
		if _, err := l.file.WriteAt(data[:e.size], e.at); err != nil {
			return err
		}
		data = data[e.size:]
		maps.DeleteFunc(l.badPages, func(page int64, _ bool) bool { return e.at < (page+1)*pageSize && page*pageSize < e.at+e.size })
	}
	return nil
}

func (l *Log) writeRoot(i int, page []byte) error {
	if _, err := l.file.WriteAt(page, int64(i)*rootSize); err != nil {
		return err
	}
	return l.file.Sync()
}

// readQueue reads the queue's bytes from a position, which the root must hold.
func (l *Log) readQueue(b []byte, position uint64) error {
	skip := int64(position - l.root.start)
	for _, e := range l.root.extents {
		if n := min(e.size-skip, int64(len(b))); n > 0 {
			if err := l.readFile(b[:n], e.at+skip); err != nil {
				return err
			}
			b = b[n:]
		}
		skip = max(skip-e.size, 0)
	}
	copy(b, l.root.tail[skip:])
	return nil
}

// Full reports whether an error comes from a lack of space, which may pass.
func Full(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
