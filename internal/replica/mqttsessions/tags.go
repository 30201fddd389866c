package mqttsessions

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// tagWindow remembers which tagged messages a session has stored, from format 5 on. A tag tells a repeat
// from a new message whatever the client does with packet ids. A message is never taken for a repeat on
// the strength of a low tag alone, since a client may send its messages again in any order.
type tagWindow struct {
	recent []taggedMessage // the highest, in rising order; replaced and never changed, so a snapshot may share it
	floor  uint64          // the highest that has been dropped from those
}

type taggedMessage struct{ tag, checksum uint64 }

// A tagVerdict says what a message's tag shows it to be.
type tagVerdict uint8

const (
	tagNew      tagVerdict = iota + 1
	tagRepeat              // the same message has been stored
	tagUnusable            // another message has the tag, or it is too old to tell
)

func (t *tagWindow) search(tag uint64) (int, bool) {
	return slices.BinarySearchFunc(t.recent, tag, func(known taggedMessage, tag uint64) int { return cmp.Compare(known.tag, tag) })
}

// classify takes a message without a tag, which has 0, for new.
func (t *tagWindow) classify(m taggedMessage) tagVerdict {
	switch i, found := t.search(m.tag); {
	case found && t.recent[i] == m:
		return tagRepeat
	case found || m.tag != 0 && m.tag <= t.floor:
		return tagUnusable
	}
	return tagNew
}

// add notes that a new message has been stored.
func (t *tagWindow) add(m taggedMessage) {
	if m.tag == 0 {
		return
	}
	i, _ := t.search(m.tag)
	t.recent = slices.Concat(t.recent[:i], []taggedMessage{m}, t.recent[i:])
	if len(t.recent) > wire.MaxMQTTTags {
		t.floor, t.recent = t.recent[0].tag, t.recent[1:]
	}
}

// | floor | count | (tag | checksum 8)... |
func (t *tagWindow) encode(e *flat.Encoder) {
	e.Uints(t.floor, uint64(len(t.recent)))
	for _, m := range t.recent {
		e.Uint(m.tag)
		e.Word(m.checksum)
	}
}

func (t *tagWindow) decode(d *flat.Decoder) {
	t.floor = d.Uint()
	for range d.List("an MQTT session's tags", wire.MaxMQTTTags) {
		t.recent = append(t.recent, taggedMessage{d.Uint(), d.Word()})
	}
}
