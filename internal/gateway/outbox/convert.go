package outbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// convertStep is how many bytes of writes a conversion holds in memory.
const convertStep = 256 << 10

// convert copies an outbox of version 1 into an empty Log. That is a bbolt
// database with two buckets, in which every value ends with its CRC-32C:
//
//	harrowgate  "version" -> | version 1 |
//	            "state"   -> | last tag 8 | session state |
//	writes      big-endian sequence 8 -> | tag 8 | topic length 2 | topic | payload |
func convert(old File, to *Log) error {
	db, top, err := openBolt(old)
	if err != nil || db == nil {
		return err
	}
	buckets, err := readBucket(db, top)
	if err != nil {
		return err
	}
	if buckets["harrowgate"] == nil {
		return fmt.Errorf("%w, or is not a Harrowgate outbox", ErrDamaged)
	}
	values, err := readBucket(db, buckets["harrowgate"])
	if err != nil {
		return err
	}
	v, versionErr := checkValue(values["version"], 1)
	state, stateErr := checkValue(values["state"], 8)
	if errors.Join(versionErr, stateErr) != nil || v[0] != 1 {
		return ErrDamaged
	}
	if err := convertWrites(db, buckets["writes"], to); err != nil {
		return err
	}
	to.root.lastTag = le.Uint64(state)
	return to.Commit(Change{State: state[8:]}, nil)
}

// convertWrites requires the keys to run without a gap up to the bucket's sequence.
func convertWrites(db *bolt, bucket []byte, to *Log) error {
	var batch []Write
	var last uint64
	var size int
	err := db.each(bucket, func(key, value []byte) error {
		value, err := checkValue(value, 10)
		if err != nil || len(key) != 8 || last != 0 && binary.BigEndian.Uint64(key) != last+1 {
			return ErrDamaged
		}
		topic := 10 + int(le.Uint16(value[8:]))
		last = binary.BigEndian.Uint64(key)
		if topic > len(value) {
			return ErrDamaged
		}
		batch = append(batch, Write{Tag: le.Uint64(value), Topic: string(value[10:topic]), Payload: value[topic:]})
		size += len(value)
		if size >= convertStep {
			err, batch, size = to.Commit(Change{Add: batch}, nil), nil, 0
		}
		return err
	})
	if err != nil {
		return err
	}
	if last != 0 && last != le.Uint64(bucket[8:]) {
		return ErrDamaged
	}
	return to.Commit(Change{Add: batch}, nil)
}

func readBucket(db *bolt, bucket []byte) (map[string][]byte, error) {
	values := map[string][]byte{}
	return values, db.each(bucket, func(key, value []byte) error {
		values[string(key)] = value
		return nil
	})
}

// checkValue checks and strips the checksum of a value that holds least bytes or more.
func checkValue(b []byte, least int) ([]byte, error) {
	n := len(b) - crc32.Size
	if n < least || crc32.Checksum(b[:n], crc32.MakeTable(crc32.Castagnoli)) != le.Uint32(b[n:]) {
		return nil, ErrDamaged
	}
	return b[:n], nil
}
