package wire

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// MaxShares bounds the shares of one prefix.
const MaxShares = 256

// A Share is one of Count equal ranges of the hashes of credentials' names. All that one
// gateway writes lies in one share, and so keeps its order. The zero Share is no division at all.
type Share struct{ Index, Count uint16 }

// ParseShare reads "I/N", where I counts from 0.
func ParseShare(text string) (Share, error) {
	before, after, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(before, 10, 16)
	count, countErr := strconv.ParseUint(after, 10, 16)
	share := Share{uint16(index), uint16(count)}
	if indexErr != nil || countErr != nil || !share.Valid() {
		return Share{}, fmt.Errorf("%.40q is not a share: write I/N, with I from 0 to N-1 and N at most %d", text, MaxShares)
	}
	return share, nil
}

// Valid reports whether s is one of a number of shares.
func (s Share) Valid() bool { return s.Index < s.Count && s.Count <= MaxShares }

// String returns what ParseShare reads, and "" for the zero Share.
func (s Share) String() string {
	if s.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.Index, s.Count)
}

// Has reports whether a credential's records are in the share. It must never change,
// or a position would have passed records that it had left to another.
func (s Share) Has(credential []byte) bool {
	return s.Count <= 1 || ShareOf(credential, s.Count) == s.Index
}

// ShareOf returns the index of the share, of so many, that has a credential's records.
func ShareOf(credential []byte, count uint16) uint16 {
	return uint16(xxh3.Hash(credential) >> 32 * uint64(count) >> 32)
}

// A ShareMark is enough of a credential's name to rule out all but one or two shares, of any number.
type ShareMark uint16

// ShareMarkOf returns a credential's.
func ShareMarkOf(credential []byte) ShareMark { return ShareMark(xxh3.Hash(credential) >> 48) }

// MayHave reports whether Has can be true of a credential with this mark.
func (s Share) MayHave(mark ShareMark) bool {
	lowest, count := uint64(mark)<<16, uint64(s.Count)
	return s.Count <= 1 || uint16(lowest*count>>32) == s.Index || uint16((lowest|0xffff)*count>>32) == s.Index
}

// A Claim is the share that a Fetch or a Position is about. It comes last in its frame,
// and only if its Count is not 0.
//
//	| index 2 | count 2 | holder 8 |
type Claim struct {
	Share Share
	// Holder is a random number, or one from NewHolder, that names one reader of a named share. An open makes that
	// reader the share's only one. It is 0 in a Fetch that has no name, which is never fenced.
	Holder uint64
}

// Nobody holds the first share of a name that a salvage or an operator has made, until a worker opens it.
const Nobody = 1

// NewHolder returns a Holder whose upper half says when its reader began.
func NewHolder(unixMillis int64, random uint32) uint64 {
	return uint64(unixMillis)<<32 | uint64(random) | 1
}

// Precedes reports whether the claim's reader began before another. Groups can so agree which of two
// readers stays. The times in holders wrap, so the order holds for 24 days.
func (m *Claim) Precedes(holder uint64) bool { return holder != 0 && int64(holder-m.Holder) > 0 }

// Outbid makes the claim's reader one that began just after another. It keeps its own random half.
func (m *Claim) Outbid(holder uint64) { m.Holder = (holder>>32+1)<<32 | m.Holder&math.MaxUint32 }

func (m *Claim) append(b []byte) []byte {
	if m.Share.Count == 0 {
		return b
	}
	return le.AppendUint64(le.AppendUint16(le.AppendUint16(b, m.Share.Index), m.Share.Count), m.Holder)
}

const claimSize = 12

// claim reads what Claim.append wrote. It leaves any other bytes for Finish to refuse.
func (c *Cursor) claim() Claim {
	if c.Len() != claimSize {
		return Claim{}
	}
	share := Share{le.Uint16(c.b), le.Uint16(c.b[2:])}
	if !share.Valid() {
		return Claim{}
	}
	c.U32()
	return Claim{share, c.U64()}
}
