// Package blocks makes objects of which any part can be read, checked and decrypted without the rest. It does no I/O.
package blocks

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/klauspost/compress/zstd"

	"corvale.example/harrowgate/internal/proto/wire"
)

// After a header of its writer's choice, an object is blocks, back to back:
//
//	| length 4 | packed |
//	packed: | compressed 1 | contents |
//
// The contents are compressed with Zstandard if that saves a tenth. If the object has a key,
// packed is encrypted with AES-256-GCM, and the block's offset is the nonce. Little-endian.
const (
	lengthSize = 4
	// MaxContents bounds one block's.
	MaxContents = 64 << 20
)

// The errors that say that an object is at fault, and not the way to it.
var (
	ErrMissing = errors.New("missing")
	ErrDamaged = errors.New("damaged")
)

// ErrWithheld says that a store which answers will not hand out one object. It may be intact, so nobody may skip it for that.
var ErrWithheld = errors.New("withheld")

var (
	le         = binary.LittleEndian
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxContents), zstd.WithDecoderConcurrency(0))
		return d
	})
)

// A Key encrypts one object, and is never used for another. The zero Key encrypts nothing.
type Key [32]byte

func (k Key) cipher() cipher.AEAD {
	if k == (Key{}) {
		return nil
	}
	block, _ := aes.NewCipher(k[:])
	box, _ := cipher.NewGCM(block)
	return box
}

func nonce(offset int) []byte { return le.AppendUint64(make([]byte, 4, 12), uint64(offset)) }

// An Object is the name of one, and its key. No name is ever given to other bytes.
type Object struct {
	Name string
	Key  Key
}

// A Ref is all that it takes to read one block, and to trust it.
type Ref struct {
	Object
	Offset, Length int
	Sum            [16]byte // the first half of the SHA-256 of those bytes
}

// End returns the offset after the block.
func (r Ref) End() int { return r.Offset + r.Length }

func sumOf(stored []byte) [16]byte {
	sum := sha256.Sum256(stored)
	return [16]byte(sum[:])
}

// LastRef returns that of the block which begins at an offset of a sound object, and ends with it.
func LastRef(o Object, stored []byte, offset int) Ref {
	return Ref{o, offset, len(stored) - offset, sumOf(stored[offset:])}
}

// Append encodes the Ref. It leaves out the name and the key if they are those of the Ref before it.
//
//	| 0: as before, 1: a name follows, 2: a name and a key | name length 1 | name | key 32 | offset | length | sum 16 |
//
// The offset and length are LEB128 varints.
func (r Ref) Append(b []byte, before Object) []byte {
	switch {
	case r.Object == before:
		b = append(b, 0)
	case r.Key == Key{}:
		b = wire.AppendText(append(b, 1), r.Name)
	default:
		b = append(wire.AppendText(append(b, 2), r.Name), r.Key[:]...)
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.Offset)), uint64(r.Length)), r.Sum[:]...)
}

// ReadRef is the reverse of Ref.Append. The caller checks the cursor.
func ReadRef(c *wire.Cursor, before Object) Ref {
	r := Ref{Object: before}
	if form := c.U8(); form > 0 {
		if r.Object = (Object{Name: string(c.Text())}); form > 1 {
			copy(r.Key[:], c.Bytes(len(r.Key)))
		}
	}
	r.Offset, r.Length, r.Sum = int(min(c.Varint(), 1<<31-1)), int(min(c.Varint(), 2*MaxContents)), c.ID()
	return r
}

// Open returns the contents of the block, given what the store has there. It may overwrite that, and the contents may lie in it.
func (r Ref) Open(stored []byte) ([]byte, error) {
	if len(stored) < lengthSize || sumOf(stored) != r.Sum {
		return nil, fmt.Errorf("%w: its %d bytes from offset %d have another checksum", ErrDamaged, r.Length, r.Offset)
	}
	return unpack(r.Key.cipher(), r.Offset, stored[lengthSize:])
}

func unpack(box cipher.AEAD, offset int, packed []byte) (contents []byte, err error) {
	if box != nil {
		packed, err = box.Open(packed[:0], nonce(offset), packed, nil)
	}
	switch {
	case err != nil:
	case len(packed) == 0:
		err = errors.New("it is empty")
	case packed[0] == 0:
		contents = packed[1:]
	default:
		contents, err = decompressor().DecodeAll(packed[1:], nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the block at offset %d: %w", ErrDamaged, offset, err)
	}
	return contents, nil
}

// Join returns the contents of all of an object's blocks, of which the first is at an offset, unless they are more than most bytes.
func Join(key Key, object []byte, offset, most int) ([]byte, error) {
	joined := make([]byte, 0, len(object))
	for contents, err := range Each(key, object, offset) {
		if err != nil {
			return nil, err
		} else if len(joined)+len(contents) > most {
			return nil, fmt.Errorf("%w: it is too large", ErrDamaged)
		}
		joined = append(joined, contents...)
	}
	return joined, nil
}

// Each gives the contents of each of those blocks, which last until the next. It goes on past one that it cannot open.
// Without a key, it may give changed contents.
func Each(key Key, object []byte, offset int) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		box, packed := key.cipher(), []byte(nil)
		for c := wire.NewCursor(object[offset:]); c.Len() > 0 && !c.Short(); {
			at := len(object) - c.Len()
			packed = append(packed[:0], c.Bytes(int(c.U32()))...)
			if !yield(unpack(box, at, packed)) {
				return
			}
		}
	}
}

// A Writer makes one object.
type Writer struct {
	Object
	box    cipher.AEAD
	stored []byte
}

// NewWriter returns one whose object begins with a header, to which it appends.
func NewWriter(o Object, header []byte) *Writer { return &Writer{o, o.Key.cipher(), header} }

// Add appends a block.
func (w *Writer) Add(contents []byte) Ref {
	offset := len(w.stored)
	start := offset + lengthSize
	w.stored = compressor().EncodeAll(contents, append(w.stored, 0, 0, 0, 0, 1))
	if len(w.stored)-start > len(contents)-len(contents)/10 {
		w.stored = append(append(w.stored[:start], 0), contents...)
	}
	if w.box != nil {
		w.stored = w.box.Seal(w.stored[:start], nonce(offset), w.stored[start:], nil)
	}
	le.PutUint32(w.stored[offset:], uint32(len(w.stored)-start))
	return LastRef(w.Object, w.stored, offset)
}

// Bytes returns the object so far.
func (w *Writer) Bytes() []byte { return w.stored }
