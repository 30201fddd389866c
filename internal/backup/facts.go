package backup

import (
	"encoding/binary"
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

// Facts are what a group keeps beside its log. A restore takes the newest, whatever time it goes back to.
type Facts struct {
	Names   past.Names
	Revoked []wire.Revocation
}

const revocationSize = 24

var le = binary.LittleEndian

// | revocations 4 | (key 16 | issued before 8)... | the names, as in names.bin |
func (f Facts) bytes() []byte {
	b := le.AppendUint32(nil, uint32(len(f.Revoked)))
	return append(appendRevocations(b, f.Revoked), f.Names.Bytes()...)
}

func appendRevocations(b []byte, list []wire.Revocation) []byte {
	for _, r := range list {
		b = le.AppendUint64(append(b, r.Key[:]...), r.IssuedBefore)
	}
	return b
}

func parseFacts(b []byte) (f Facts, err error) {
	if len(b) < 4 || uint64(le.Uint32(b))*revocationSize > uint64(len(b)-4) {
		return f, errors.New("it is cut short")
	}
	end := 4 + int(le.Uint32(b))*revocationSize
	f.Revoked = parseRevocations(b[4:end])
	f.Names, err = past.ParseNames(b[end:])
	return f, err
}

func parseRevocations(b []byte) (list []wire.Revocation) {
	for r := range slices.Chunk(b[:len(b)-len(b)%revocationSize], revocationSize) {
		list = append(list, wire.Revocation{Key: wire.Key(r), IssuedBefore: le.Uint64(r[len(wire.Key{}):])})
	}
	return list
}
