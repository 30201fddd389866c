package outbox

import (
	"fmt"
)

// A Write is what the outbox keeps of one write. In the queue it is:
//
//	| number 4 | body length 4 | seal 8 |
//	| tag 8 | topic length 2 | extra length 1 | topic | extra | payload | seal 8 |
//
// The number is the low half of the write's own. Both seals are salted with the
// outbox's salt and the position, so a write is valid only where it was put.
type Write struct {
	Tag     uint64
	Topic   string
	Extra   []byte // the client's own fields, at most 255 bytes
	Payload []byte
}

const (
	headSize   = 8 + sealSize
	bodyFields = 11
	// searchStep is how much is read at once while looking past damage.
	searchStep = 32 << 10
)

// A cursor is the position in the queue at which to look for a write. Its head
// is there unless it, or the head of an earlier one, is damaged.
type cursor struct{ number, position uint64 }

func (w *Write) bodySize() int {
	return bodyFields + len(w.Topic) + len(w.Extra) + len(w.Payload) + sealSize
}

func storedSize(writes []Write) (size int) {
	for i := range writes {
		size += headSize + writes[i].bodySize()
	}
	return size
}

func appendWrite(b []byte, w *Write, salt uint64, at cursor) []byte {
	head := len(b)
	b = seal(le.AppendUint32(le.AppendUint32(b, uint32(at.number)), uint32(w.bodySize())), head, salt+at.position)
	b = append(le.AppendUint16(le.AppendUint64(b, w.Tag), uint16(len(w.Topic))), byte(len(w.Extra)))
	return seal(append(append(append(b, w.Topic...), w.Extra...), w.Payload...), head+headSize, salt+at.position)
}

// Read returns the write with this number. It is quick when writes are read in
// order. If the write is lost the error is [ErrDamaged], and later ones can still be read.
func (l *Log) Read(number uint64) (Write, error) {
	if number-l.root.first >= uint64(l.root.count) {
		panic(fmt.Sprintf("read write %d of %d from %d", number, l.root.count, l.root.first))
	}
	if l.cursor.number > number || l.cursor.number <= l.root.first {
		l.cursor = cursor{l.root.first, l.root.start}
	}
	found, size, err := l.walk(l.cursor, number)
	if err != nil {
		return Write{}, err
	}
	if found.number != number {
		l.cursor = cursor{number + 1, found.position}
		return Write{}, ErrDamaged
	}
	body := make([]byte, size)
	if err := l.readQueue(body, found.position+headSize); err != nil {
		return Write{}, err
	}
	l.cursor = cursor{number + 1, found.position + headSize + size}
	body, ok := unseal(body, l.root.salt+found.position)
	if !ok {
		return Write{}, ErrDamaged
	}
	topic := bodyFields + int(le.Uint16(body[8:]))
	extra := topic + int(body[10])
	if extra > len(body) {
		return Write{}, ErrDamaged
	}
	return Write{le.Uint64(body), string(body[bodyFields:topic]), body[topic:extra], body[extra:]}, nil
}

// find returns a position before which lie only writes older than this one.
func (l *Log) find(number uint64) (uint64, error) {
	if number == l.root.first {
		return l.root.start, nil
	}
	for position := l.root.start; ; {
		found, size, err := l.nextHead(position)
		switch {
		case err != nil || found.number == number:
			return found.position, err
		case found.number > number:
			return position, nil // the write lies in the damage that begins here, which may yet pass
		}
		position = found.position + headSize + size
	}
}

// walk returns the first sound head whose number is at least the given one,
// with the size of its body; or else the end of the queue.
func (l *Log) walk(from cursor, number uint64) (found cursor, size uint64, err error) {
	for position := from.position; ; position = found.position + headSize + size {
		if found, size, err = l.nextHead(position); err != nil || found.number >= number {
			return found, size, err
		}
	}
}

// nextHead returns the first sound head at or after a position.
func (l *Log) nextHead(position uint64) (found cursor, size uint64, err error) {
	r, end := &l.root, l.root.end()
	parse := func(head []byte) bool {
		index := le.Uint32(head) - uint32(r.first)
		found, size = cursor{r.first + uint64(index), position}, uint64(le.Uint32(head[4:]))
		return index < r.count && size >= bodyFields+sealSize && position+headSize+size <= end
	}
	if position+headSize <= end {
		head := make([]byte, headSize)
		if err := l.readQueue(head, position); err != nil {
			return cursor{}, 0, err
		}
		if head, ok := unseal(head, r.salt+position); ok && parse(head) {
			return found, size, nil
		}
	}
	for position+headSize <= end {
		stretch := make([]byte, min(end-position, searchStep))
		if err := l.readQueue(stretch, position); err != nil {
			return cursor{}, 0, err
		}
		for ; len(stretch) >= headSize; stretch, position = stretch[1:], position+1 {
			if parse(stretch) && syndrome(stretch[:headSize], r.salt+position) == 0 {
				return found, size, nil
			}
		}
	}
	return cursor{r.first + uint64(r.count), end}, 0, nil
}
