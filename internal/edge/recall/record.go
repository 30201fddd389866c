package recall

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"slices"
)

// A record is one entry of the file. It replaces any earlier one with the same key, which is from its version through its length.
//
//	| crc32c 4 | until 4 | version 1 | run 4 | edge 16+2 | client 16+2 | length 1 | dismissal |
//
// Little-endian. The checksum covers all that follows it. until is in the cluster's Unix seconds, and 0 for a listener that has gone.
// A dismissal's until is odd if it is Listener.Rivalled. Such a record leaves the one before it standing, up to maxRivals in a row.
type record []byte

const (
	version   = 1
	maxRivals = 32

	untilAt, versionAt, runAt = 4, 8, 9
	edgeAt, clientAt          = 13, 31
	lengthAt, dismissalAt     = 49, 50
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// appendRecord takes a Dismissal of under 256 bytes.
func appendRecord(b []byte, run, until uint32, l Listener) []byte {
	if len(l.Dismissal) > 0 && l.Rivalled != (until%2 == 1) {
		until++
	}
	out := le.AppendUint32(append(le.AppendUint32(le.AppendUint32(b, 0), until), version), run)
	for _, a := range [...]netip.AddrPort{l.Edge, l.Client} {
		ip := a.Addr().As16()
		out = le.AppendUint16(append(out, ip[:]...), a.Port())
	}
	out = append(append(out, byte(len(l.Dismissal))), l.Dismissal...)
	le.PutUint32(out[len(b):], crc32.Checksum(out[len(b)+untilAt:], castagnoli))
	return out
}

// records returns those of a file. It searches on after damage, since a power cut may tear a write that later runs append to.
func records(data []byte) (all []record) {
	for len(data) >= dismissalAt {
		size := dismissalAt + int(data[lengthAt])
		if data[versionAt] != version || size > len(data) || le.Uint32(data) != crc32.Checksum(data[untilAt:size], castagnoli) {
			data = data[1:]
			continue
		}
		all, data = append(all, data[:size]), data[size:]
	}
	return all
}

// standing returns the newest records of the listeners that still wait at a date, oldest first, within so many bytes.
func standing(all []record, date uint32, room int) (kept []record) {
	met := make(map[[dismissalAt - versionAt]byte]int) // how many of each key, or over maxRivals once the rest are replaced
	for _, r := range slices.Backward(all) {
		key := [dismissalAt - versionAt]byte(r[versionAt:])
		if met[key] > maxRivals {
			continue
		}
		if met[key]++; !r.rivalled() {
			met[key] = maxRivals + 1
		}
		if le.Uint32(r[untilAt:]) > date && len(r) <= room {
			kept, room = append(kept, r), room-len(r)
		}
	}
	slices.Reverse(kept)
	return kept
}

func (r record) run() uint32 { return le.Uint32(r[runAt:]) }

func (r record) rivalled() bool { return r[lengthAt] > 0 && r[untilAt]%2 == 1 }

func (r record) listener() Listener {
	address := func(b []byte) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte(b)).Unmap(), le.Uint16(b[16:]))
	}
	return Listener{Ends{address(r[edgeAt:]), address(r[clientAt:])}, r[dismissalAt:], r.rivalled()}
}
