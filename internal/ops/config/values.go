package config

import (
	"encoding/hex"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// An ID identifies a cluster. It is written as 32 hexadecimal digits.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) error { return decodeHex(id[:], text) }

// A TicketKey seals TLS resumption tickets. All edges share one, so that a
// gateway resumes at any of them. It is as secret as an edge's private key.
type TicketKey [32]byte

// MarshalText implements [encoding.TextMarshaler].
func (k TicketKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *TicketKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

func decodeHex(dst, text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(dst) {
		return fmt.Errorf("want %d hexadecimal digits", 2*len(dst))
	}
	copy(dst, raw)
	return nil
}

// A Duration is written like "30s", "1h30m" or "7d". It is also a flag value.
type Duration struct{ time.Duration }

const day = 24 * time.Hour

func (d Duration) String() string {
	if d.Duration > 0 && d.Duration%day == 0 {
		return fmt.Sprintf("%dd", d.Duration/day)
	}
	return d.Duration.String()
}

// Set parses text.
func (d *Duration) Set(text string) error {
	hours, inDays := strings.CutSuffix(text, "d")
	unit := int64(1)
	if inDays {
		hours, unit = hours+"h", 24
	}
	value, err := time.ParseDuration(hours)
	if err != nil || value < 0 || int64(value) > math.MaxInt64/unit || inDays && strings.Trim(hours, "0123456789.") != "h" {
		return fmt.Errorf("%q is not a duration such as 30s, 12h or 7d", text)
	}
	d.Duration = value * time.Duration(unit)
	return nil
}

// Type names the value in a flag's help.
func (Duration) Type() string { return "duration" }

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// A Size is a number of bytes, written like "512MiB" or "2 TB". It is also a
// flag value.
type Size int64

// Binary sizes.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
)

var (
	sizePattern = regexp.MustCompile(`^([0-9]+(?:\.[0-9]+)?) ?([a-z]*)$`)
	sizeUnits   = map[string]Size{
		"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
		"kib": KiB, "mib": MiB, "gib": GiB, "tib": TiB,
	}
	binaryUnits = []string{"B", "KiB", "MiB", "GiB", "TiB"}
)

// String is exact: it uses the largest unit that divides s.
func (s Size) String() string {
	unit := 0
	for ; s != 0 && s%KiB == 0 && unit < len(binaryUnits)-1; unit++ {
		s /= KiB
	}
	return strconv.FormatInt(int64(s), 10) + binaryUnits[unit]
}

// Rounded is s to one decimal place, for people.
func (s Size) Rounded() string {
	value, unit := float64(s), 0
	for ; value >= 1024 && unit < len(binaryUnits)-1; unit++ {
		value /= 1024
	}
	return strconv.FormatFloat(math.Round(value*10)/10, 'f', -1, 64) + " " + binaryUnits[unit]
}

// Set parses text.
func (s *Size) Set(text string) error {
	if match := sizePattern.FindStringSubmatch(strings.ToLower(text)); match != nil {
		number, err := strconv.ParseFloat(match[1], 64)
		unit, known := sizeUnits[match[2]]
		if bytes := number * float64(unit); err == nil && known && bytes <= 1<<53 {
			*s = Size(bytes)
			return nil
		}
	}
	return fmt.Errorf("%q is not a size such as 512MiB or 200GB", text)
}

// Type names the value in a flag's help.
func (Size) Type() string { return "size" }

// MarshalText implements [encoding.TextMarshaler].
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }
