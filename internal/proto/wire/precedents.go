package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// MaxPrecedents bounds the dates in a Precedents, apart from the revocation's.
const MaxPrecedents = 8

// Precedents is what a certificate's issuer knew of its name, if that issuer could not check its clock against the cluster's.
// The certificate's date may then be too late, so it outlives only the revocations that are listed here.
// It is empty for a certificate whose date was checked.
//
//	| the time of the name's last revocation, or 0 | the date of a later certificate or pending revocation... |, as varints
type Precedents string

// NewPrecedents keeps the newest of some dates that follow a revocation.
func NewPrecedents(revokedBefore uint64, dates ...uint64) Precedents {
	dates = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(dates))), func(date uint64) bool { return date <= revokedBefore })
	b := binary.AppendUvarint(nil, revokedBefore)
	for _, date := range dates[max(len(dates)-MaxPrecedents, 0):] {
		b = binary.AppendUvarint(b, date)
	}
	return Precedents(b)
}

func (p Precedents) appendTimes(times []uint64) []uint64 {
	for c := NewCursor([]byte(p)); c.Len() > 0 && !c.Short(); {
		times = append(times, c.Varint())
	}
	return times
}

// IsRevoked reports whether a name's revocation, whose time is 0 if there is none, covers one of its certificates.
// A revocation that keeps a certificate has that one's date as its time.
func IsRevoked(issued uint64, p Precedents, revokedBefore uint64) bool {
	if p == "" || revokedBefore == 0 || issued <= revokedBefore {
		return issued < revokedBefore
	}
	known := p.appendTimes(make([]uint64, 0, 1+MaxPrecedents))
	return known[0] < revokedBefore && !slices.Contains(known, revokedBefore)
}

// String joins the times with dots.
func (p Precedents) String() string {
	var texts []string
	for _, time := range p.appendTimes(nil) {
		texts = append(texts, strconv.FormatUint(time, 10))
	}
	return strings.Join(texts, ".")
}

// MarshalText returns what String does.
func (p Precedents) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads that, unless it is empty.
func (p *Precedents) UnmarshalText(text []byte) error {
	var times []uint64
	for digits := range strings.SplitSeq(string(text), ".") {
		time, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			return fmt.Errorf("%q is no list of times", text)
		}
		times = append(times, time)
	}
	*p = NewPrecedents(times[0], times[1:]...)
	return nil
}
