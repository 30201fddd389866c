package bucket

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
)

// An object is stored as
//
//	| sum 8 | "HGBK" | version 1 | flags 1 | body |
//
// The sum is XXH3-64 of all that follows it, seeded with that of the object's name. The body is the
// contents, compressed with Zstandard and then encrypted with age, each if its flag is set.
const (
	magic      = "HGBK\x01"
	headerSize = 8 + len(magic) + 1

	isCompressed = 1
	isEncrypted  = 2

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
	out := bytes.NewBuffer(make([]byte, headerSize, headerSize+len(contents)+len(contents)/1024+4096))
	if len(recipients) == 0 {
		out.Write(contents)
	} else {
		w, err := age.Encrypt(out, recipients...)
		if err != nil {
			return nil, err
		}
		_, err = w.Write(contents)
		if err = errors.Join(err, w.Close()); err != nil {
			return nil, err
		}
		flags |= isEncrypted
	}
	stored := out.Bytes()
	copy(stored[8:], append([]byte(magic), flags))
	binary.LittleEndian.PutUint64(stored, sum(name, stored))
	return stored, nil
}

func sum(name string, stored []byte) uint64 { return xxh3.HashSeed(stored[8:], xxh3.HashString(name)) }

// Unseal is the reverse of Seal.
func Unseal(name string, stored []byte, keys ...age.Identity) (contents []byte, err error) {
	if len(stored) < headerSize || binary.LittleEndian.Uint64(stored) != sum(name, stored) {
		return nil, ErrDamaged
	}
	flags, contents := stored[headerSize-1], stored[headerSize:]
	if string(stored[8:headerSize-1]) != magic || flags > isCompressed|isEncrypted {
		return nil, errors.New("a later version of this program wrote it")
	}
	if flags&isEncrypted != 0 {
		r, err := age.Decrypt(bytes.NewReader(contents), keys...)
		if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); len(keys) == 0 {
			return nil, ErrLocked
		} else if wrong {
			return nil, fmt.Errorf("the key that was given is the wrong one: %w", ErrLocked)
		}
		plain := bytes.NewBuffer(make([]byte, 0, len(contents)+bytes.MinRead))
		if err == nil {
			_, err = plain.ReadFrom(r)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		contents = plain.Bytes()
	}
	if flags&isCompressed != 0 {
		if contents, err = decompressor().DecodeAll(contents, nil); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return contents, nil
}
