package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"go.etcd.io/bbolt"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// The register says what was issued. This file says what has become of that in the field, as the signer hears it
// from the edges. Each use opens and closes it, so that the signer and an operator's commands can take turns.
const (
	sightingsFile     = "seen.db"
	sightingsPatience = time.Minute
)

// Both are keyed by grantKey. The devices are a second copy: see BindDevices.
var sightingsBucket, devicesBucket = []byte("seen"), []byte("devices")

// A Sighting is the newest of a grant's certificates with which a client has connected.
type Sighting struct {
	Renewed   uint64  `json:"renewed,omitempty"` // see pki.Edition
	Expires   int64   `json:"expires"`           // Unix seconds
	Authority pki.Pin `json:"authority"`
}

func grantKey(g *Grant) []byte { return binary.BigEndian.AppendUint64([]byte(g.Name+"\t"), g.Issued) }

func (folder Folder) useSightings(writes bool, use func(*bbolt.Tx) error) error {
	return useDatabase(folder.file(sightingsFile), "delete it, and it fills again as clients connect", writes, use)
}

// useDatabase runs one transaction. It skips one that only reads, if there is no such file.
func useDatabase(path, ifDamaged string, writes bool, use func(*bbolt.Tx) error) (err error) {
	defer func() {
		if damage := recover(); damage != nil { // which is how bbolt reports it
			err = fmt.Errorf("it is damaged: %v", damage)
		}
		if err != nil {
			err = fmt.Errorf("%s: %w; if the file is damaged, %s", path, err, ifDamaged)
		}
	}()
	// It is empty for a moment while the signer makes it.
	if info, err := os.Stat(path); !writes && (errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0) {
		return nil
	}
	db, err := bbolt.Open(path, config.FileMode, &bbolt.Options{ReadOnly: !writes, Timeout: sightingsPatience})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if writes {
		config.Adopt(path)
		return db.Update(use)
	}
	return db.View(use)
}

func (folder Folder) updateSightings(bucket []byte, update func(*bbolt.Bucket) error) error {
	return folder.useSightings(true, func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(bucket)
		if err != nil {
			return err
		}
		return update(b)
	})
}

// addSightings fills in what has become of each grant.
func (folder Folder) addSightings(lists ...[]Grant) error {
	err := folder.useSightings(false, func(tx *bbolt.Tx) (err error) {
		b := tx.Bucket(sightingsBucket)
		for _, grants := range lists {
			for i := 0; i < len(grants) && b != nil && err == nil; i++ {
				if text := b.Get(grantKey(&grants[i])); text != nil {
					err = json.Unmarshal(text, &grants[i].Seen)
				}
			}
		}
		markClaimed(tx, lists)
		return err
	})
	return cmp.Or(err, folder.addSigned(lists))
}

// RecordSightings stores the Seen of each grant, unless a later renewal has been seen.
func (folder Folder) RecordSightings(grants []Grant) error {
	return folder.updateSightings(sightingsBucket, func(b *bbolt.Bucket) error {
		for _, g := range grants {
			var known Sighting
			if json.Unmarshal(b.Get(grantKey(&g)), &known) == nil && known.Renewed >= g.Seen.Renewed {
				continue
			}
			text, _ := json.Marshal(g.Seen)
			if err := b.Put(grantKey(&g), text); err != nil {
				return err
			}
		}
		return nil
	})
}

func (folder Folder) copySightings(successor Folder) error {
	return folder.useSightings(false, func(tx *bbolt.Tx) error { return tx.CopyFile(successor.file(sightingsFile), config.FileMode) })
}

// scanInParts reads a bucket. After each part of so many keys it closes the file, so that others get a turn, and calls flush.
func scanInParts(use func(writes bool, _ func(*bbolt.Tx) error) error, bucket []byte, keys int, read func(key, value []byte) error, flush func() error) error {
	for next := []byte{}; next != nil; {
		from, count := next, 0
		next = nil
		err := use(false, func(tx *bbolt.Tx) error {
			b := tx.Bucket(bucket)
			if b == nil {
				return nil
			}
			cursor := b.Cursor()
			key, value := cursor.Seek(from)
			for ; key != nil && count < keys; count++ {
				if err := read(key, value); err != nil {
					return err
				}
				key, value = cursor.Next()
			}
			next = bytes.Clone(key)
			return nil
		})
		if err == nil && count > 0 {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
