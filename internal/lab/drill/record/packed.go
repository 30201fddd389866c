package record

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/lab/scenario"
)

// The lists that have an element for each gateway are packed into one base64 string. As JSON
// objects, ten million would take gigabytes. Numbers are varints, except the 8-byte hashes.
// An id is given as its rise from the one before, modulo 2^64.

// A DeviceList is packed as
//
//	| count | (id | writes | replies 8 | marks | last commit | count | (from | count | outcome)...)... |
type DeviceList []Device

// A StoredList is packed as
//
//	| count | (id | replies 8 | Count | length | marks)... |
type StoredList []Stored

// outcomes gives each Outcome its number.
var outcomes = []Outcome{ReplyLost, Rejected, Unknown, Abandoned, Pending}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// MarshalJSON implements json.Marshaler.
func (list DeviceList) MarshalJSON() ([]byte, error) {
	b, last := appendNumbers(nil, uint64(len(list))), scenario.ID(0)
	for _, d := range list {
		b = binary.LittleEndian.AppendUint64(appendNumbers(b, uint64(d.ID-last), d.Writes), d.Replies)
		b, last = appendNumbers(b, d.Marks, d.LastCommit, uint64(len(d.Exceptions))), d.ID
		for _, e := range d.Exceptions {
			b = appendNumbers(b, e.From, e.Count, uint64(slices.Index(outcomes, e.Outcome)))
		}
	}
	return json.Marshal(b)
}

// UnmarshalJSON implements json.Unmarshaler.
func (list *DeviceList) UnmarshalJSON(text []byte) error {
	var id scenario.ID
	return unpack(text, (*[]Device)(list), func(u *unpacker) Device {
		id += scenario.ID(u.number())
		d := Device{ID: id, Writes: u.number(), Replies: u.hash(), Marks: u.number(), LastCommit: u.number()}
		for range u.atMost(len(u.rest) / 3) {
			d.Exceptions = append(d.Exceptions, Exception{From: u.number(), Count: u.number(), Outcome: outcomes[u.atMost(len(outcomes)-1)]})
		}
		return d
	})
}

// MarshalJSON implements json.Marshaler.
func (list StoredList) MarshalJSON() ([]byte, error) {
	b, last := appendNumbers(nil, uint64(len(list))), scenario.ID(0)
	for _, s := range list {
		b = binary.LittleEndian.AppendUint64(appendNumbers(b, uint64(s.ID-last)), s.Replies)
		b, last = append(appendNumbers(b, s.Count, uint64(len(s.Marks))), s.Marks...), s.ID
	}
	return json.Marshal(b)
}

// UnmarshalJSON implements json.Unmarshaler.
func (list *StoredList) UnmarshalJSON(text []byte) error {
	var id scenario.ID
	return unpack(text, (*[]Stored)(list), func(u *unpacker) Stored {
		id += scenario.ID(u.number())
		return Stored{ID: id, Replies: u.hash(), Count: u.number(), Marks: u.bytes(u.atMost(len(u.rest)))}
	})
}

// leastElement is the fewest bytes that an element of either list takes.
const leastElement = 11

// unpack reads a packed list, or the array of objects that format 1 has in its place.
func unpack[T any](text []byte, list *[]T, element func(*unpacker) T) error {
	if len(text) == 0 || text[0] != '"' {
		return json.Unmarshal(text, list)
	}
	var u unpacker
	if err := json.Unmarshal(text, &u.rest); err != nil {
		return err
	}
	*list = nil
	if count := u.atMost(len(u.rest) / leastElement); count > 0 {
		*list = make([]T, count)
	}
	for i := range *list {
		(*list)[i] = element(&u)
	}
	if u.damaged || len(u.rest) > 0 {
		return errors.New("a list of devices is damaged or cut short")
	}
	return nil
}

// An unpacker gives zeros once it has met damage.
type unpacker struct {
	rest    []byte
	damaged bool
}

func (u *unpacker) fail() { u.rest, u.damaged = nil, true }

func (u *unpacker) number() uint64 {
	n, size := binary.Uvarint(u.rest)
	if size <= 0 {
		u.fail()
		return 0
	}
	u.rest = u.rest[size:]
	return n
}

func (u *unpacker) atMost(limit int) int {
	n := u.number()
	if n > uint64(limit) {
		u.fail()
		return 0
	}
	return int(n)
}

func (u *unpacker) bytes(n int) (b []byte) {
	if n > len(u.rest) {
		u.fail()
	} else if n > 0 {
		b, u.rest = u.rest[:n:n], u.rest[n:]
	}
	return b
}

func (u *unpacker) hash() uint64 {
	var b [8]byte
	copy(b[:], u.bytes(len(b)))
	return binary.LittleEndian.Uint64(b[:])
}
