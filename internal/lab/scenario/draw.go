package scenario

import (
	"encoding/binary"
	"math"
	"sort"
)

// The tags that keep the kinds of draw apart.
const (
	tagDevice = 1 + iota
	tagTick
	tagWrite
	tagFiller
	tagEvent
	tagLink // and the next: one for each Direction
)

// ID names a device: a gateway, or a clone or throwaway client that shares its credential.
type ID uint64

// NewID is the id of gateway i of a group (variant 0), or of its copy made by event variant-1.
func NewID(group, variant, i int) ID { return ID(group)<<48 | ID(variant)<<32 | ID(i) }

// Group is the index of the device's group.
func (id ID) Group() int { return int(id >> 48) }

// Copy is 0 for a gateway, and one more than the event's index for a clone or throwaway client.
func (id ID) Copy() int { return int(id >> 32 & 0xffff) }

// Index is the gateway's number in its group.
func (id ID) Index() int { return int(uint32(id)) }

// Mix is the first output of SplitMix64 seeded with z.
func Mix(z uint64) uint64 {
	z += 0x9E3779B97F4A7C15
	z = (z ^ z>>30) * 0xBF58476D1CE4E5B9
	z = (z ^ z>>27) * 0x94D049BB133111EB
	return z ^ z>>31
}

// draws is H with all but its last argument fixed.
type draws uint64

func (s *Scenario) draws(tag uint64, id ID, x uint64) draws {
	return draws(Mix(Mix(Mix(Mix(s.Seed)^tag)^uint64(id)) ^ x))
}

func (d draws) hash(y uint64) uint64 { return Mix(uint64(d) ^ y) }

func (d draws) unit(y uint64) float64 { return float64(d.hash(y)>>11) / (1 << 53) }

// The conversions below stop the compiler from fusing a multiply and an add, which would
// round differently on different processors.

func (r Range) at(u float64) float64 { return r.Lo + float64(u*(r.Hi-r.Lo)) }

func (r Range) integerAt(u float64) int { return int(r.Lo) + int(u*(r.Hi-r.Lo+1)) }

func exponential(mean, u float64) float64 { return float64(-mean * math.Log(1-u)) }

func pick(totals []float64, u float64) int {
	x := u * totals[len(totals)-1]
	return sort.Search(len(totals)-1, func(i int) bool { return totals[i] > x })
}

// Payload returns the bytes of a device's write n. It reuses buf if that is large enough.
func (s *Scenario) Payload(buf []byte, id ID, n uint64) []byte {
	g, d := &s.Groups[id.Group()], s.draws(tagWrite, id, n)
	size := g.Payload[pick(g.payloadTotals, d.unit(1))].integerAt(d.unit(2))
	words := (size + 7) / 8
	if cap(buf) < words*8 {
		buf = make([]byte, words*8)
	}
	buf = buf[:words*8]
	binary.LittleEndian.PutUint64(buf, uint64(id))
	binary.LittleEndian.PutUint64(buf[8:], n)
	filler := s.draws(tagFiller, id, n)
	for j := range words - 2 {
		binary.LittleEndian.PutUint64(buf[IdentityBytes+8*j:], filler.hash(uint64(j)))
	}
	return buf[:size]
}

// Identify reads the device and the write number at the head of a payload.
func Identify(payload []byte) (id ID, n uint64, ok bool) {
	if len(payload) < IdentityBytes {
		return 0, 0, false
	}
	return ID(binary.LittleEndian.Uint64(payload)), binary.LittleEndian.Uint64(payload[8:]), true
}

// Direction is the way that a message travels.
type Direction int

// The two directions.
const (
	Request Direction = iota
	Reply
)

// Fate says what a device's link does with its message m in one direction: it arrives
// copies times (0, 1 or 2), each after its delay in seconds.
func (s *Scenario) Fate(id ID, dir Direction, m uint64) (delays [2]float64, copies int) {
	link, d := &s.Groups[id.Group()].Link, s.draws(tagLink+uint64(dir), id, m)
	delay := func(y uint64) float64 {
		t := link.RTT.at(d.unit(y)) / 2
		if d.unit(y+1) < link.LateChance {
			t += d.unit(y+2) * link.LateMost
		}
		return t
	}
	switch {
	case d.unit(0) < link.Loss[dir]:
		return delays, 0
	case d.unit(4) < link.Duplicate:
		return [2]float64{delay(1), delay(5)}, 2
	default:
		return [2]float64{delay(1)}, 1
	}
}

// RoundTrip is the time of a handshake's round trip that takes the place of request m.
func (s *Scenario) RoundTrip(id ID, m uint64) float64 {
	return s.Groups[id.Group()].Link.RTT.at(s.draws(tagLink, id, m).unit(1))
}
