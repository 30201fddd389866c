//go:build !purego

package gcm128

import (
	"crypto/cipher"
	"crypto/fips140"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sys/cpu"
)

const (
	blockSize = 16
	nonceSize = 12
	// encryptBlocks takes groupSize bytes at a time.
	groupSize = 4 * blockSize
)

var (
	hasInstructions = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ && cpu.X86.HasSSSE3
	errForged       = errors.New("gcm128: the message is not authentic")
	be              = binary.BigEndian
)

// Once returns a cipher that may go on referring to the key.
func Once(key *[KeySize]byte) cipher.AEAD {
	if !hasInstructions || fips140.Enabled() {
		return Expanded(key[:])
	}
	return (*bareKey)(key)
}

type bareKey [KeySize]byte

func (*bareKey) NonceSize() int { return nonceSize }
func (*bareKey) Overhead() int  { return blockSize }

func (k *bareKey) Seal(dst, nonce, plain, extra []byte) []byte {
	var m message
	m.begin(k, nonce)
	out := slices.Grow(dst, len(plain)+blockSize)[:len(dst)+len(plain)]
	m.crypt(out[len(dst):], plain)
	tag := m.tag(extra, out[len(dst):])
	return append(out, tag[:]...)
}

func (k *bareKey) Open(dst, nonce, sealed, extra []byte) ([]byte, error) {
	size := len(sealed) - blockSize
	if size < 0 {
		return nil, errForged
	}
	var m message
	m.begin(k, nonce)
	if tag := m.tag(extra, sealed[:size]); subtle.ConstantTimeCompare(tag[:], sealed[size:]) == 0 {
		return nil, errForged
	}
	out := slices.Grow(dst, size)[:len(dst)+size]
	m.crypt(out[len(dst):], sealed[:size])
	return out, nil
}

type (
	roundKeys [11][blockSize]byte
	// An element is a block of GHASH with its bytes reversed, low half first. In that form GHASH
	// is POLYVAL under the hash key times x: see RFC 8452, appendix A.
	element [2]uint64
)

// A message is the state of one Seal or Open.
type message struct {
	rounds  roundKeys
	nonce   [nonceSize]byte
	hashKey element
	tagMask [blockSize]byte
}

func (m *message) begin(k *bareKey, nonce []byte) {
	if len(nonce) != nonceSize {
		panic("gcm128: a nonce has 12 bytes")
	}
	expandKey(&m.rounds, k)
	m.nonce = [nonceSize]byte(nonce)
	var blocks [groupSize]byte // the block of zeros gives the hash key
	m.putCounter(blocks[blockSize:], 1)
	encryptBlocks(&m.rounds, blocks[:])
	high, low := be.Uint64(blocks[:]), be.Uint64(blocks[8:])
	carry := -(high >> 63)
	m.hashKey = element{low<<1 ^ carry&1, high<<1 ^ low>>63 ^ carry&(0xc2<<56)}
	m.tagMask = [blockSize]byte(blocks[blockSize:])
}

func (m *message) putCounter(block []byte, counter uint32) {
	*(*[nonceSize]byte)(block) = m.nonce
	be.PutUint32(block[nonceSize:], counter)
}

// crypt encrypts or decrypts. dst and src are the same bytes, or do not overlap.
func (m *message) crypt(dst, src []byte) {
	var stream [4 * groupSize]byte
	for counter := uint32(2); len(src) > 0; {
		size := min(len(stream), (len(src)+groupSize-1)/groupSize*groupSize)
		for at := 0; at < size; at, counter = at+blockSize, counter+1 {
			m.putCounter(stream[at:], counter)
		}
		encryptBlocks(&m.rounds, stream[:size])
		done := subtle.XORBytes(dst, src, stream[:size])
		dst, src = dst[done:], src[done:]
	}
}

func (m *message) tag(extra, encrypted []byte) (tag [blockSize]byte) {
	var sum element
	for _, data := range [...][]byte{extra, encrypted} {
		whole := len(data) / blockSize * blockSize
		hashBlocks(&sum, &m.hashKey, data[:whole])
		var padded [blockSize]byte
		if copy(padded[:], data[whole:]) > 0 {
			hashBlocks(&sum, &m.hashKey, padded[:])
		}
	}
	be.PutUint64(tag[:], 8*uint64(len(extra)))
	be.PutUint64(tag[8:], 8*uint64(len(encrypted)))
	hashBlocks(&sum, &m.hashKey, tag[:])
	be.PutUint64(tag[:], sum[1]^be.Uint64(m.tagMask[:]))
	be.PutUint64(tag[8:], sum[0]^be.Uint64(m.tagMask[8:]))
	return tag
}

//go:noescape
func expandKey(rounds *roundKeys, key *bareKey)

// encryptBlocks encrypts each block in place. Their size is a multiple of groupSize.
//
//go:noescape
func encryptBlocks(rounds *roundKeys, blocks []byte)

// hashBlocks adds whole blocks to a GHASH.
//
//go:noescape
func hashBlocks(sum, key *element, blocks []byte)
