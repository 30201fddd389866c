package wire

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
)

// TypeAbridgedAnswers is an Answers frame in fewer bytes, for an edge that speaks format 3.
//
// The answers to one batch are nearly alike, so each is given as its difference from the last
// one of the same length, or from zeros. The coding knows nothing of what an answer holds.
//
//	| id 8 | answers |
//	answer:  | length, a varint; 0 for none | for each 64 bytes: a block |
//	block:   | mask 1: bit i, the block's word i differs | for each such word of 8 bytes: a change |
//	change:  | mask 1: bit i, the word's byte i differs | those bytes, XOR the earlier ones |
//
// An answer's length and bytes are those of its frame after the frame's own four bytes of length.
const TypeAbridgedAnswers Type = 70

const (
	wordSize  = 8
	blockSize = 8 * wordSize
	// An answer is compared with one of the last modelCount lengths.
	modelCount = 8
	// maxAbridged bounds what one frame may expand to. It is the bound of an Answers frame.
	maxAbridged = MaxFrame
)

// An Abridger turns Answers frames into AbridgedAnswers, or back. It keeps only scratch
// space between calls, and the zero value is ready.
type Abridger struct {
	models [modelCount]model
	next   int // the model to be replaced
}

// A model is the last answer of some length, with zeros up to a whole word.
type model struct {
	length int
	bytes  []byte
}

func (a *Abridger) reset() {
	for i := range a.models {
		a.models[i].length = 0
	}
	a.next = 0
}

func (a *Abridger) modelOf(length int) []byte {
	for i := range a.models {
		if a.models[i].length == length {
			return a.models[i].bytes
		}
	}
	m, size := &a.models[a.next], (length+wordSize-1)&^(wordSize-1)
	a.next = (a.next + 1) % modelCount
	m.length, m.bytes = length, slices.Grow(m.bytes[:0], size)[:size]
	clear(m.bytes)
	return m.bytes
}

// Abridge appends the AbridgedAnswers frame for m, whose frames must be sound.
func (a *Abridger) Abridge(b []byte, m *Answers) []byte {
	a.reset()
	out := le.AppendUint64(Begin(b, TypeAbridgedAnswers), m.ID)
	for frames := m.Frames; len(frames) > 0; {
		length := int(le.Uint32(frames))
		answer := frames[4 : 4+length]
		if frames, out = frames[4+length:], binary.AppendUvarint(out, uint64(length)); length > 0 {
			out = appendChanges(out, a.modelOf(length), answer)
		}
	}
	return End(out, len(b))
}

// appendChanges also makes the model equal to the answer.
func appendChanges(b, model, answer []byte) []byte {
	mask := 0 // where the present block's is
	for at := 0; at < len(answer); at += wordSize {
		if at%blockSize == 0 {
			mask, b = len(b), append(b, 0)
		}
		var word uint64
		if len(answer)-at >= wordSize {
			word = le.Uint64(answer[at:])
		} else {
			var last [wordSize]byte
			copy(last[:], answer[at:])
			word = le.Uint64(last[:])
		}
		change := word ^ le.Uint64(model[at:])
		if change == 0 {
			continue
		}
		le.PutUint64(model[at:], word)
		b[mask] |= 1 << (at % blockSize / wordSize)
		differing := len(b)
		for b = append(b, 0); change != 0; {
			i := bits.TrailingZeros64(change) / 8
			b = append(b, byte(change>>(8*i)))
			b[differing] |= 1 << i
			change &^= 0xff << (8 * i)
		}
	}
	return b
}

// Expand reads the body of an AbridgedAnswers frame. It reuses the memory of m.Frames.
func (a *Abridger) Expand(m *Answers, body []byte) error {
	a.reset()
	c := NewCursor(body)
	m.ID, m.Frames = c.U64(), m.Frames[:0]
	for c.Len() > 0 {
		length := c.Varint()
		if length > maxAbridged || len(m.Frames)+int(length) > maxAbridged {
			return fmt.Errorf("%w: abridged answers of over %d bytes", ErrTooLarge, maxAbridged)
		}
		if m.Frames = le.AppendUint32(m.Frames, uint32(length)); length == 0 {
			continue
		}
		model := a.modelOf(int(length))
		for block := 0; block < len(model); block += blockSize {
			for words := c.U8(); words != 0; words &= words - 1 {
				at := block + wordSize*bits.TrailingZeros8(words)
				if at >= len(model) {
					return fmt.Errorf("%w: an abridged answer changes bytes beyond its end", ErrMalformed)
				}
				for differing := c.U8(); differing != 0; differing &= differing - 1 {
					model[at+bits.TrailingZeros8(differing)] ^= c.U8()
				}
			}
		}
		m.Frames = append(m.Frames, model[:length]...)
	}
	return c.Finish("abridged answers")
}
