package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// An outbox file is a bbolt database with two buckets. Integers in values are
// little-endian, and every value ends with the CRC-32C of the bytes before it.
//
//	harrowgate  "version" -> | version 1 |
//	            "state"   -> | last tag 8 | session state |
//	writes      big-endian sequence 8 -> | tag 8 | topic length 2 | topic | payload |
const outboxVersion = 1

// outboxLockWait is how long OpenOutbox waits for another process to let go.
const outboxLockWait = time.Second

var (
	metaBucket   = []byte("harrowgate")
	writesBucket = []byte("writes")
	versionKey   = []byte("version")
	stateKey     = []byte("state")
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)

	errOutboxBlank   = errors.New("the database is blank")
	errOutboxDamaged = errors.New("the file is damaged")
)

// A FileOutbox is a durable [Outbox] in one file.
type FileOutbox struct {
	db *bolt.DB
}

// OpenOutbox opens the outbox at path, and makes it if there is no such file.
// Close it after the client that uses it.
func OpenOutbox(path string) (*FileOutbox, error) {
	var o FileOutbox
	err := guarded(func() (err error) {
		o.db, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: outboxLockWait, FreelistType: bolt.FreelistMapType})
		if err != nil {
			return err
		}
		if err := o.db.View(checkOutbox); !errors.Is(err, errOutboxBlank) {
			return err
		}
		return errors.Join(o.db.Update(formatOutbox), syncDir(filepath.Dir(path)))
	})
	switch {
	case err == nil:
		return &o, nil
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, fmt.Errorf("outbox %s is in use by another client", path)
	case o.db != nil:
		err = errors.Join(err, o.db.Close())
	}
	return nil, fmt.Errorf("open outbox %s: %w", path, err)
}

// guarded turns bbolt's ways of meeting a damaged page, a panic or a fault in
// its memory map, into an error.
func guarded(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errOutboxDamaged, cause)
		}
	}()
	return read()
}

func formatOutbox(tx *bolt.Tx) error {
	if _, err := tx.CreateBucket(writesBucket); err != nil {
		return err
	}
	meta, err := tx.CreateBucket(metaBucket)
	if err != nil {
		return err
	}
	return errors.Join(meta.Put(versionKey, seal([]byte{outboxVersion})), meta.Put(stateKey, seal(make([]byte, 8))))
}

func checkOutbox(tx *bolt.Tx) error {
	if name, _ := tx.Cursor().First(); name == nil {
		return errOutboxBlank
	}
	meta := tx.Bucket(metaBucket)
	if meta == nil {
		return errors.New("the file is not a Harrowgate outbox")
	}
	version, err := unseal(meta.Get(versionKey), 1)
	if err != nil {
		return err
	}
	if version[0] != outboxVersion {
		return fmt.Errorf("outbox format version %d is unknown; this program reads version %d", version[0], outboxVersion)
	}
	if tx.Bucket(writesBucket) == nil {
		return errOutboxDamaged
	}
	return nil
}

// syncDir makes a new file's name durable, which bbolt does not.
func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Load implements [Outbox].
func (o *FileOutbox) Load() (Snapshot, error) {
	var s Snapshot
	load := func(tx *bolt.Tx) error {
		state, err := unseal(tx.Bucket(metaBucket).Get(stateKey), 8)
		if err != nil {
			return err
		}
		s.LastTag, s.State = binary.LittleEndian.Uint64(state), slices.Clone(state[8:])
		return tx.Bucket(writesBucket).ForEach(func(_, value []byte) error {
			w, err := decodeStoredWrite(value)
			s.Writes = append(s.Writes, w)
			return err
		})
	}
	if err := guarded(func() error { return o.db.View(load) }); err != nil {
		return Snapshot{}, fmt.Errorf("read outbox %s: %w", o.db.Path(), err)
	}
	return s, nil
}

// Commit implements [Outbox].
func (o *FileOutbox) Commit(c Change) error {
	err := o.db.Update(func(tx *bolt.Tx) error {
		meta, writes := tx.Bucket(metaBucket), tx.Bucket(writesBucket)
		if err := errors.Join(addWrites(writes, c.Add), removeOldest(writes, c.Remove)); err != nil {
			return err
		}
		lastTag := slices.Clone(meta.Get(stateKey)[:8])
		if len(c.Add) > 0 {
			binary.LittleEndian.PutUint64(lastTag, c.Add[len(c.Add)-1].Tag)
		}
		return meta.Put(stateKey, seal(append(lastTag, c.State...)))
	})
	if err != nil {
		return fmt.Errorf("write outbox %s: %w", o.db.Path(), err)
	}
	return nil
}

// Close releases the file.
func (o *FileOutbox) Close() error { return o.db.Close() }

func addWrites(b *bolt.Bucket, writes []Write) error {
	b.FillPercent = 1 // keys only ever ascend
	for _, w := range writes {
		seq, err := b.NextSequence()
		if err != nil {
			return err
		}
		if err := b.Put(binary.BigEndian.AppendUint64(nil, seq), encodeStoredWrite(w)); err != nil {
			return err
		}
	}
	return nil
}

func removeOldest(b *bolt.Bucket, n int) error {
	if n == 0 {
		return nil
	}
	first, _ := b.Cursor().First()
	if len(first) != 8 {
		return errOutboxDamaged
	}
	seq := binary.BigEndian.Uint64(first)
	for i := range uint64(n) {
		if err := b.Delete(binary.BigEndian.AppendUint64(nil, seq+i)); err != nil {
			return err
		}
	}
	return nil
}

func encodeStoredWrite(w Write) []byte {
	b := make([]byte, 0, 10+len(w.Topic)+len(w.Payload)+crc32.Size)
	b = binary.LittleEndian.AppendUint64(b, w.Tag)
	b = binary.LittleEndian.AppendUint16(b, uint16(len(w.Topic)))
	return seal(append(append(b, w.Topic...), w.Payload...))
}

func decodeStoredWrite(value []byte) (Write, error) {
	b, err := unseal(value, 10)
	if err != nil {
		return Write{}, err
	}
	end := 10 + int(binary.LittleEndian.Uint16(b[8:]))
	if end > len(b) {
		return Write{}, errOutboxDamaged
	}
	return Write{Tag: binary.LittleEndian.Uint64(b), Topic: string(b[10:end]), Payload: slices.Clone(b[end:])}, nil
}

// seal appends a checksum: bbolt has none for its data pages.
func seal(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// unseal checks and strips the checksum of a value that holds least bytes or more.
func unseal(b []byte, least int) ([]byte, error) {
	n := len(b) - crc32.Size
	if n < least || crc32.Checksum(b[:n], castagnoli) != binary.LittleEndian.Uint32(b[n:]) {
		return nil, errOutboxDamaged
	}
	return b[:n], nil
}
