package bucket

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An object is stored as
//
//	| sum 8 | "HGBK" | version 1 | flags 1 | body |
//
// The sum is XXH3-64 of all that follows it, seeded with that of the object's name. The body is the
// contents, compressed with Zstandard and then encrypted with age, each if its flag is set. Or it is in blocks:
//
//	| length 4 | their key, encrypted with age; empty unless that flag is set | the contents, as package blocks writes them |
const (
	magic      = "HGBK\x01"
	headerSize = 8 + len(magic) + 1

	isCompressed = 1
	isEncrypted  = 2
	isInBlocks   = 4

	// An object is compressed if that saves a tenth of a sample of this size.
	sampleSize = 128 << 10
)

// ErrLocked says that an object is encrypted, and that no key which was given opens it.
var ErrLocked = errors.New("the backup is encrypted, and needs the file with its secret key, as --key")

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxObject), zstd.WithDecoderConcurrency(0))
		return d
	})
)

// Seal returns what is stored for an object. It encrypts the contents if there are recipients.
func Seal(name string, contents []byte, recipients ...age.Recipient) ([]byte, error) {
	if len(contents) > MaxObject-MaxObject/16 {
		return nil, fmt.Errorf("%s would have %d bytes, which is too many", name, len(contents))
	}
	var flags byte
	start := max(0, len(contents)-sampleSize) / 2
	if sample := contents[start:min(len(contents), start+sampleSize)]; len(compressor().EncodeAll(sample, nil)) < len(sample)-len(sample)/10 {
		contents, flags = compressor().EncodeAll(contents, make([]byte, 0, len(contents))), isCompressed
	}
	stored := make([]byte, headerSize, headerSize+len(contents)+len(contents)/1024+4096)
	if len(recipients) == 0 {
		return finish(name, append(stored, contents...), flags), nil
	}
	stored, err := appendEncrypted(stored, contents, recipients)
	if err != nil {
		return nil, err
	}
	return finish(name, stored, flags|isEncrypted), nil
}

// BeginBlocks returns the writer of an object that will have about so many bytes. It draws a key if there are recipients.
// The name must be a new one, since a reader of ranges relies on the very bytes that are stored.
func BeginBlocks(name string, size int, recipients ...age.Recipient) (_ *blocks.Writer, err error) {
	o, header := blocks.Object{Name: name}, make([]byte, headerSize+4, size+size/256+4096)
	if len(recipients) > 0 {
		_, _ = rand.Read(o.Key[:])
		if header, err = appendEncrypted(header, o.Key[:], recipients); err != nil {
			return nil, err
		}
	}
	binary.LittleEndian.PutUint32(header[headerSize:], uint32(len(header)-headerSize-4))
	return blocks.NewWriter(o, header), nil
}

// SealBlocks is Seal for the result of BeginBlocks.
func SealBlocks(w *blocks.Writer) []byte {
	if w.Key == (blocks.Key{}) {
		return finish(w.Name, w.Bytes(), isInBlocks)
	}
	return finish(w.Name, w.Bytes(), isInBlocks|isEncrypted)
}

// finish fills in an object's header.
func finish(name string, stored []byte, flags byte) []byte {
	copy(stored[8:], append([]byte(magic), flags))
	binary.LittleEndian.PutUint64(stored, sum(name, stored))
	return stored
}

func sum(name string, stored []byte) uint64 { return xxh3.HashSeed(stored[8:], xxh3.HashString(name)) }

// Unseal is the reverse of Seal and of SealBlocks.
func Unseal(name string, stored []byte, keys ...age.Identity) (contents []byte, err error) {
	if !hasItsSum(name, stored) {
		return nil, ErrDamaged
	}
	flags, contents := stored[headerSize-1], stored[headerSize:]
	if string(stored[8:headerSize-1]) != magic || flags > isInBlocks|isEncrypted {
		return nil, errors.New("a later version of this program wrote it")
	}
	if flags&isInBlocks != 0 {
		return unsealBlocks(stored, keys)
	}
	if flags&isEncrypted != 0 {
		if contents, err = decrypt(contents, keys); err != nil {
			return nil, err
		}
	}
	if flags&isCompressed != 0 {
		if contents, err = decompressor().DecodeAll(contents, nil); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return contents, nil
}

func unsealBlocks(stored []byte, keys []age.Identity) ([]byte, error) {
	key, offset, err := findBlocks(stored, keys)
	if err != nil {
		return nil, err
	}
	return blocks.Join(key, stored, offset, MaxObject)
}

// Remains gives the blocks of an object that has the wrong sum, as blocks.Each does. The caller must check their contents.
func Remains(stored []byte, keys ...age.Identity) (iter.Seq2[[]byte, error], error) {
	if len(stored) < headerSize || stored[headerSize-1]&^isEncrypted != isInBlocks {
		return nil, ErrDamaged
	}
	key, offset, err := findBlocks(stored, keys)
	return blocks.Each(key, stored, offset), err
}

// findBlocks returns the key of an object's blocks, and the offset of the first.
func findBlocks(stored []byte, keys []age.Identity) (key blocks.Key, offset int, _ error) {
	c := wire.NewCursor(stored[headerSize:])
	wrapped := c.Bytes(int(c.U32()))
	if c.Short() {
		return key, 0, ErrDamaged
	}
	if stored[headerSize-1]&isEncrypted != 0 {
		plain, err := decrypt(wrapped, keys)
		if err != nil {
			return key, 0, err
		}
		copy(key[:], plain)
	}
	return key, len(stored) - c.Len(), nil
}

// SoleBlock returns what it takes to read an object that is one block, such as a volume's head.
func SoleBlock(name string, stored []byte, keys ...age.Identity) (blocks.Ref, error) {
	if !hasItsSum(name, stored) || stored[headerSize-1]&isInBlocks == 0 {
		return blocks.Ref{}, ErrDamaged
	}
	key, offset, err := findBlocks(stored, keys)
	return blocks.LastRef(blocks.Object{Name: name, Key: key}, stored, offset), err
}

func hasItsSum(name string, stored []byte) bool {
	return len(stored) >= headerSize && binary.LittleEndian.Uint64(stored) == sum(name, stored)
}

func appendEncrypted(b, plain []byte, recipients []age.Recipient) ([]byte, error) {
	out := bytes.NewBuffer(b)
	w, err := age.Encrypt(out, recipients...)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

func decrypt(encrypted []byte, keys []age.Identity) ([]byte, error) {
	r, err := age.Decrypt(bytes.NewReader(encrypted), keys...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); len(keys) == 0 {
		return nil, ErrLocked
	} else if wrong {
		return nil, fmt.Errorf("the key that was given is the wrong one: %w", ErrLocked)
	}
	plain := bytes.NewBuffer(make([]byte, 0, len(encrypted)+bytes.MinRead))
	if err == nil {
		_, err = plain.ReadFrom(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return plain.Bytes(), nil
}
