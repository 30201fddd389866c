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
// If the date was checked, it is empty, unless the name may have been revoked: it then has the time at which issuing began.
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

// OldCertificatesOf returns the name under which a name's certificates without Precedents are revoked, whatever their dates.
// Version 0.5.0 gave those any date that its clock showed. Today's issuers give Precedents to a revoked name's next certificate.
func OldCertificatesOf(name string) string {
	const suffix = " (its old certificates)"
	if len(name)+len(suffix) > MaxName {
		return fmt.Sprintf("%x%s", KeyOf(name), suffix)
	}
	return name + suffix
}

// OldCertificatesTime is the time of each such revocation. It is in the first second of 1970, so no name's own has it.
const OldCertificatesTime = 7_000_007

// IsRevokedAsOld reports whether the revocation of OldCertificatesOf a name covers a certificate.
// It spares the one that the name's own revocation keeps. timeOf returns the time of a name's revocation, or 0.
func IsRevokedAsOld(name string, issued uint64, p Precedents, revokedBefore uint64, timeOf func(name string) uint64) bool {
	return revokedBefore != 0 && p == "" && issued != revokedBefore && timeOf(OldCertificatesOf(name)) != 0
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
